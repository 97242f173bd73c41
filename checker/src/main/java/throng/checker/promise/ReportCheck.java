package throng.checker.promise;

import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.evidence.Reports.Fate;
import throng.client.Verdict;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.protocol.BlockReader.StoredEpoch;

/** Holds what the feeds were told against what storage holds: P1, P3, P5 and P7. */
public final class ReportCheck {
  private static final double STILL_BELOW = 0.5;
  private static final int HEADINGS = 8;

  private final Parameters parameters;
  private final Grid grid;
  private final Reports reports;
  private final Findings findings;

  public ReportCheck(Parameters parameters, Reports reports, Findings findings) {
    this.parameters = parameters;
    this.grid = parameters.grid();
    this.reports = reports;
    this.findings = findings;
  }

  /** Checks every epoch in which reports were sent. */
  public void check(NavigableMap<Long, StoredEpoch> stored) {
    reports.epochs().parallelStream().forEach(epoch -> check(epoch, stored.get(epoch)));
  }

  private void check(long epoch, @Nullable StoredEpoch release) {
    Assignment assignment = new Assignment(grid, parameters.k(), epoch, findings);
    Tiles tiles = new Tiles(epoch);
    reports.forEach(
        epoch,
        (sheet, phone, fate) -> {
          int region = sheet.finestRegion(grid, phone);
          if (region < 0) {
            if (fate == Fate.RELEASED) {
              findings.add(Promise.P3, "epoch %d: a report from outside was counted", epoch);
            }
            return;
          }
          if (fate != Fate.NOT_RELEASED) {
            int motion = motion(sheet.speed(phone), sheet.heading(phone));
            assignment.add(region, motion, fate == Fate.RELEASED);
          }
          tiles.add(grid.tile(region), sheet, phone, fate);
        });
    assignment.check(
        release == null ? List.of() : release.blocks(),
        release == null ? null : ((EpochTotals.V1) release.summary().totals()).rest());
    tiles.check();
    checkSecondRows(epoch);
  }

  /** A phone with two rows is counted once, and a duplicate needs a row to be a duplicate of. */
  private void checkSecondRows(long epoch) {
    List<ReportSheet> sheets = reports.sheets(epoch);
    for (ReportSheet sheet : sheets) {
      List<ReportSheet> rivals = Reports.rivals(sheet, sheets);
      for (int phone = sheet.lane().firstPhone(); phone < sheet.lane().endPhone(); phone++) {
        Verdict verdict = sheet.verdict(phone);
        boolean counted = false;
        boolean perhaps = false;
        for (ReportSheet rival : rivals) {
          if (rival.sent(phone)) {
            Verdict other = rival.verdict(phone);
            counted |= other == Verdict.COUNTED;
            perhaps |= other == null || other == Verdict.UNKNOWN;
          }
        }
        if (verdict == Verdict.COUNTED && counted) {
          findings.add(Promise.P3, "epoch %d: two rows of phone %d were counted", epoch, phone);
        } else if (verdict == Verdict.DUPLICATE && !counted && !perhaps) {
          findings.add(Promise.P3, "epoch %d: phone %d is a duplicate of nothing", epoch, phone);
        }
      }
    }
  }

  /** The class with the nearest of the table's speeds and of the eight headings. */
  private int motion(double speed, double heading) {
    if (speed < STILL_BELOW) {
      return Motions.STILL;
    }
    List<Double> speeds = parameters.speeds();
    int nearest = 0;
    for (int i = 1; i < speeds.size(); i++) {
      if (Math.abs(speeds.get(i) - speed) < Math.abs(speeds.get(nearest) - speed)) {
        nearest = i;
      }
    }
    return 1 + HEADINGS * nearest + (int) Math.round(heading * HEADINGS / 360) % HEADINGS;
  }

  /** P7, tile by tile. */
  private final class Tiles {
    private final long epoch;
    private final int[] released = new int[grid.tiles()];
    private final int[] perhaps = new int[grid.tiles()];
    private final int[] sparse = new int[grid.tiles()];
    private int refusedEarly;

    Tiles(long epoch) {
      this.epoch = epoch;
    }

    void add(int tile, ReportSheet sheet, int phone, Fate fate) {
      released[tile] += fate == Fate.RELEASED ? 1 : 0;
      perhaps[tile] += fate == Fate.PERHAPS_RELEASED ? 1 : 0;
      if (sheet.verdict(phone) == Verdict.SPARSE) {
        // A phone's second row shares the first one's refusal, wherever it was sent from.
        boolean onlyRow = reports.sheets(epoch).stream().filter(s -> s.sent(phone)).count() == 1;
        sparse[tile] += onlyRow ? 1 : 0;
        refusedEarly += sheet.answeredMillis(phone) < parameters.epochs().endMillis(epoch) ? 1 : 0;
      }
    }

    void check() {
      int k = parameters.k();
      for (int tile = 0; tile < released.length; tile++) {
        if (released[tile] > 0 && released[tile] + perhaps[tile] < k) {
          findings.add(
              Promise.P7,
              "epoch %d: tile %d has only %d users, and they were counted",
              epoch,
              tile,
              released[tile] + perhaps[tile]);
        }
        if (sparse[tile] > 0 && sparse[tile] + released[tile] >= k) {
          findings.add(
              Promise.P7,
              "epoch %d: tile %d has %d users, and %d were refused as sparse",
              epoch,
              tile,
              sparse[tile] + released[tile],
              sparse[tile]);
        }
      }
      if (refusedEarly > 0) {
        findings.add(
            Promise.P7, "epoch %d: %d were refused as sparse before it ended", epoch, refusedEarly);
      }
    }
  }
}
