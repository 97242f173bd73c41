package throng.checker.promise;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.Reports;
import throng.model.EpochCoverage.District;
import throng.model.EpochCoverage.Patch;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * Checks that a coverage lists no patch with fewer than k phones (P5). A missing phone stays where
 * it was last heard, so any phone counts that has been in the patch by then.
 */
public final class PatchCheck {
  private final int k;
  private final Epochs epochs;
  private final Grid grid;
  private final Findings findings;

  /** The listed patches in which k phones have yet to be found. */
  private final Map<Long, Listing> unproved = new HashMap<>();

  private record Listing(long firstEpoch, Set<Integer> phones) {}

  public PatchCheck(Parameters parameters, Findings findings) {
    k = parameters.k();
    epochs = parameters.epochs();
    grid = parameters.grid(parameters.initialRules());
    this.findings = findings;
  }

  /** Takes the record of a cluster that had no phones before it. */
  public void check(
      Reports reports, Map<Long, EpochPhones> phones, NavigableMap<Long, StoredEpoch> stored) {
    stored.forEach(
        (epoch, held) -> {
          if (held.summary().totals() instanceof EpochTotals.V2 totals) {
            totals.coverage().districts().forEach(district -> read(epoch, district));
          }
        });
    findings.count("patches_checked", unproved.size());
    phones.forEach(
        (epoch, rows) -> {
          for (int row = 0; row < rows.rows() && !unproved.isEmpty(); row++) {
            if (!rows.is(EpochPhones.NOWHERE, row)) {
              for (long cell : rows.cells(grid, row)) {
                see(rows.phone(row), cell, epoch);
              }
            }
          }
        });
    // A late report tells where its phone is, too.
    reports.forEach(
        (sheet, phone) -> {
          if (!unproved.isEmpty() && !sheet.poor(phone)) {
            int x = sheet.longitudeE7(phone);
            int y = sheet.latitudeE7(phone);
            for (long cell : new EpochPhones.Position(x, y, 1, 0, false).cells(grid)) {
              see(phone, cell, epochs.at(sheet.timeMillis(phone)) - 1);
            }
          }
        });
    unproved.forEach(
        (patch, listing) ->
            findings.add(
                Promise.P5,
                "epoch %d: its coverage lists patch %d, where only %d phones have been",
                listing.firstEpoch,
                patch,
                listing.phones.size()));
  }

  private void read(long epoch, District district) {
    // The counted phones that are in no district follow from the other numbers.
    boolean few =
        isFew(district.missing())
            || (isFew(district.present()) && district.district() != Grid.NOWHERE);
    for (Patch patch : district.patches()) {
      few |= patch.phones() < k;
      unproved.computeIfAbsent(patch.patch(), unused -> new Listing(epoch, new HashSet<>()));
    }
    if (few) {
      findings.add(Promise.P5, "epoch %d: its coverage has a number under k: %s", epoch, district);
    }
  }

  private boolean isFew(int phones) {
    return phones > 0 && phones < k;
  }

  private void see(int phone, long cell, long epoch) {
    if (cell < 0) {
      return;
    }
    int tile = grid.tileOfCell(cell);
    seeIn(Grid.tilePatch(tile), phone, epoch);
    seeIn(grid.quarterPatch(tile), phone, epoch);
    for (int level = 0; level <= grid.topLevel(); level++) {
      seeIn(Grid.innerPatch(grid.regionOfCell(cell, level)), phone, epoch);
    }
  }

  private void seeIn(long patch, int phone, long epoch) {
    Listing listing = unproved.get(patch);
    if (listing != null
        && epoch <= listing.firstEpoch
        && listing.phones.add(phone)
        && listing.phones.size() == k) {
      unproved.remove(patch);
    }
  }
}
