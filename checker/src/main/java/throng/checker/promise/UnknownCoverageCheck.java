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
 * fault beyond the budget, or an overload. After a lost ledger that time starts when the count is
 * back.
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

  /** Takes a run's epochs in order, and those of them that were overloaded without shedding. */
  void check(Iterable<Long> run, Set<Long> overloaded) {
    long allowed =
        EPOCHS_AFTER_CARRY
            + LongMath.divide(
                history.parameters().carryMillis(), epochs.lengthMillis(), RoundingMode.UP);
    long lastCause = Epochs.NONE;
    long ledgerLostIn = Epochs.NONE;
    double lastKnownPhones = 0;
    List<Long> wrong = new ArrayList<>();
    for (long epoch : run) {
      lastCause =
          meets(times.beyondBudget(), epoch) || overloaded.contains(epoch) ? epoch : lastCause;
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
      }
      findings.count("coverages_unknown", 1);
      if (lastCause < epoch - allowed) {
        wrong.add(epoch);
      }
    }
    if (!wrong.isEmpty()) {
      findings.add(Promise.P3, "coverage is unknown in epochs %s, with no cause so recent", wrong);
    }
  }

  /** Whether a time met an epoch, or the next, in which it is sealed. */
  private boolean meets(List<TimeInterval> intervals, long epoch) {
    return TimeInterval.anyOverlaps(
        intervals, epochs.startMillis(epoch), epochs.endMillis(epoch + 1));
  }
}
