package throng.checker.promise;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.TimeInterval;
import throng.checker.scan.StoredObjects;
import throng.model.EpochCoverage;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.protocol.EpochSummary;

/**
 * Checks that coverage is unknown only when it may be (P3): for a carry and two epochs after a
 * fault beyond the budget, or an overload. That time starts when every node is ready and the feeds
 * are back, and after a lost ledger when the count first is.
 */
final class UnknownCoverageCheck {
  private static final int EPOCHS_AFTER_CARRY = 2;
  private static final double SHARE_BACK = 0.99;
  private static final long LONGEST_WAIT_MILLIS = 3_600_000;

  private final StoredObjects history;
  private final FaultTimes times;
  private final Findings findings;
  private final Epochs epochs;

  UnknownCoverageCheck(StoredObjects history, FaultTimes times, Findings findings) {
    this.history = history;
    this.times = times;
    this.findings = findings;
    epochs = history.parameters().epochs();
  }

  /**
   * Takes a run's epochs in order.
   *
   * @param overloaded those that were overloaded without shedding
   * @param troubled those in which some feed did not get its reports through
   */
  void check(Iterable<Long> run, Set<Long> overloaded, Set<Long> troubled) {
    long allowed =
        EPOCHS_AFTER_CARRY
            + LongMath.divide(
                history.parameters().carryMillis(), epochs.lengthMillis(), RoundingMode.UP);
    long lastCause = Epochs.NONE;
    long ledgerLostIn = Epochs.NONE;
    double lastKnownPhones = 0;
    List<Long> wrong = new ArrayList<>();
    for (long epoch : run) {
      boolean feedsAway = troubled.contains(epoch) || !history.isStored(epoch);
      if (meets(times.inForce(), epoch)
          || (feedsAway && sealedWithin(times.beyondBudget(), epoch))
          || overloaded.contains(epoch)) {
        lastCause = epoch;
      }
      ledgerLostIn = meets(times.ledgerLost(), epoch) ? epoch : ledgerLostIn;
      EpochSummary manifest = history.manifest(epoch);
      if (manifest == null
          || manifest.gap()
          || !(manifest.totals() instanceof EpochTotals.V2 totals)) {
        continue;
      }
      EpochCoverage coverage = totals.coverage();
      // Shedding may outlast its overload, but is no cause by itself.
      if (coverage.admitted() < EpochCoverage.WHOLE && lastCause >= epoch - allowed) {
        lastCause = epoch;
      }
      if (coverage.reached() > 0) {
        long missing = coverage.districts().stream().mapToLong(each -> each.missing()).sum();
        lastKnownPhones =
            (double) (history.weight(epoch) + missing) * EpochCoverage.WHOLE / coverage.admitted();
        ledgerLostIn = Epochs.NONE;
        continue;
      }
      if (ledgerLostIn >= epoch - LONGEST_WAIT_MILLIS / epochs.lengthMillis()
          && history.weight(epoch) <= SHARE_BACK * lastKnownPhones) {
        lastCause = epoch;
      } else {
        ledgerLostIn = Epochs.NONE;
      }
      findings.count("coverages_unknown", 1);
      if (lastCause < epoch - allowed) {
        wrong.add(epoch);
      } else {
        findings.highest("most_epochs_unknown_after_a_cause", epoch - lastCause);
      }
    }
    if (!wrong.isEmpty()) {
      findings.add(Promise.P3, "coverage is unknown in epochs %s, with no cause so recent", wrong);
    }
  }

  /** An epoch that is sealed later may have been troubled by the next round. */
  private boolean sealedWithin(List<TimeInterval> intervals, long epoch) {
    long sealed = epochs.endMillis(epoch + 1);
    return TimeInterval.anyOverlaps(intervals, sealed, sealed);
  }

  /** Whether a time met an epoch, or the next, in which it is sealed. */
  private boolean meets(List<TimeInterval> intervals, long epoch) {
    return TimeInterval.anyOverlaps(
        intervals, epochs.startMillis(epoch), epochs.endMillis(epoch + 1));
  }
}
