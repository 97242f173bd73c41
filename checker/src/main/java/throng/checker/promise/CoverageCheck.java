package throng.checker.promise;

import java.util.BitSet;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.evidence.Reports.Fate;
import throng.checker.evidence.TimeInterval;
import throng.client.Verdict;
import throng.model.Block;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rest;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * Checks that each epoch's coverage is the share of its reports that got through (P3). No fault
 * excuses one that is too high.
 */
public final class CoverageCheck {
  private static final Set<Verdict> MISSED =
      EnumSet.of(Verdict.LATE, Verdict.OVERLOADED, Verdict.UNAVAILABLE);

  /** Coverage comes in 128ths, is a guess for JSON, and can't show what a feed was given late. */
  private static final double DOUBT = 0.02;

  private final Grid grid;
  private final Epochs epochs;
  private final Reports reports;
  private final List<TimeInterval> beyondBudget;
  private final List<TimeInterval> cutOff;
  private final Findings findings;

  /**
   * A check of every epoch in which reports were sent.
   *
   * @param beyondBudget when an epoch that missed nothing may have a coverage just under 1
   * @param cutOff when the proxies may have had to guess what a feed sent, and may guess too much
   */
  public CoverageCheck(
      Parameters parameters,
      Reports reports,
      List<TimeInterval> beyondBudget,
      List<TimeInterval> cutOff,
      Findings findings) {
    this.grid = parameters.grid();
    this.epochs = parameters.epochs();
    this.reports = reports;
    this.beyondBudget = beyondBudget;
    this.cutOff = cutOff;
    this.findings = findings;
  }

  public void check(Collection<StoredEpoch> stored) {
    stored.parallelStream()
        .filter(epoch -> !epoch.summary().gap())
        .filter(epoch -> !reports.sheets(epoch.summary().epoch()).isEmpty())
        .forEach(this::check);
  }

  private void check(StoredEpoch stored) {
    long epoch = stored.summary().epoch();
    double coverage = stored.summary().coverage();
    Losses losses = new Losses(stored);
    reports.forEach(epoch, losses);
    findings.count("epochs_short_of_coverage", coverage < 1 ? 1 : 0);
    boolean tooHigh = losses.fewest() > (1 - coverage + DOUBT) * losses.sent;
    boolean tooLow = losses.most() < (1 - coverage - DOUBT) * losses.sent;
    boolean notWhole = coverage < 1 && losses.most() == 0 && !during(beyondBudget, epoch);
    if (tooLow && during(cutOff, epoch)) {
      findings.count("epochs_understated_while_cut_off", 1);
    } else if (tooHigh || tooLow || notWhole) {
      findings.add(
          Promise.P3,
          "epoch %d missed %d to %d of %d reports, and its coverage is %.3f",
          epoch,
          losses.fewest(),
          losses.most(),
          losses.sent,
          coverage);
    }
  }

  /** Whether a spell met an epoch, or the next, in which it is sealed. */
  private boolean during(List<TimeInterval> intervals, long epoch) {
    return intervals.stream()
        .anyMatch(
            interval -> interval.overlaps(epochs.startMillis(epoch), epochs.endMillis(epoch + 1)));
  }

  /** Bounds on how many reports an epoch lacks. */
  private final class Losses implements Reports.Visitor {
    private final BitSet releasedTiles = new BitSet();
    private long sent;

    /** Reports of any feed that were refused by a fault, or have no verdict to say otherwise. */
    private long doubtful;

    /** Well-behaved feeds' reports that were refused by a fault. */
    private long refused;

    /** Their reports of no known fate, which would have been counted if they had been tallied. */
    private long hidden;

    /** Stored users whom no verdict accounts for. */
    private long unclaimed;

    Losses(StoredEpoch stored) {
      Rest rest = ((EpochTotals.V1) stored.summary().totals()).rest();
      unclaimed = rest == null ? 0 : rest.weight();
      for (Block block : stored.blocks()) {
        for (int i = 0; i < block.objects().size(); i++) {
          releasedTiles.set(grid.tile(block.objects().region(i)));
          unclaimed += block.objects().weight(i);
        }
      }
    }

    @Override
    public void visit(ReportSheet sheet, int phone, Fate fate) {
      Verdict verdict = sheet.verdict(phone);
      boolean missed = MISSED.contains(verdict);
      sent++;
      doubtful += missed || verdict == null || verdict == Verdict.UNKNOWN ? 1 : 0;
      unclaimed -= fate == Fate.RELEASED ? 1 : 0;
      if (!sheet.lane().unruly()) {
        refused += missed ? 1 : 0;
        hidden += fate == Fate.PERHAPS_RELEASED && isInReleasedTile(sheet, phone) ? 1 : 0;
      }
    }

    private boolean isInReleasedTile(ReportSheet sheet, int phone) {
      int region = sheet.finestRegion(grid, phone);
      return region >= 0 && releasedTiles.get(grid.tile(region));
    }

    long fewest() {
      return refused + Math.max(0, hidden - unclaimed);
    }

    long most() {
      return doubtful - unclaimed;
    }
  }
}
