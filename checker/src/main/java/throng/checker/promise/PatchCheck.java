package throng.checker.promise;

import com.google.common.collect.Iterables;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.Reports;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * Checks what an epoch's {@link Completeness} tells storage (P5). A patch shows phones only if k
 * have been in it, since a missing phone stays where it was last heard. The counted phones of the
 * patches must be held back, and those of the whole service area are the stored total.
 */
public final class PatchCheck {
  /** With the holdback on, about one number in 40 is the true one by chance. */
  private static final double MOST_EXACT = 0.5;

  /** A patch keeps its holdback from epoch to epoch, so it takes this many to show a rate. */
  private static final int FEWEST_PATCHES = 10;

  private enum Level {
    DISTRICT,
    SQUARE,
    TILE
  }

  private record Ground(Level level, int id) {}

  private record Listing(long firstEpoch, BitSet phones) {}

  private final int k;
  private final boolean holdsBack;
  private final Epochs epochs;
  private final Grid grid;
  private final Findings findings;

  /** The patches that showed phones, and those that had been there by then. */
  private final Map<Ground, Listing> listings = new HashMap<>();

  /** Whether each patch's counted phones were, in every epoch, within what the record allows. */
  private final Map<Ground, Boolean> exact = new HashMap<>();

  public PatchCheck(Parameters parameters, Findings findings) {
    k = parameters.k();
    holdsBack = parameters.initialRules().holdback() >= 1;
    epochs = parameters.epochs();
    grid = parameters.grid(parameters.initialRules());
    this.findings = findings;
  }

  /** Takes the record of a cluster that had no phones before it. */
  public void check(
      Reports reports, Map<Long, EpochPhones> phones, NavigableMap<Long, StoredEpoch> stored) {
    stored.forEach(
        (epoch, held) ->
            held.summary()
                .totals()
                .completeness()
                .ifPresent(said -> read(held, said, Optional.ofNullable(phones.get(epoch)))));
    findings.count("patches_checked", listings.size());
    if (!listings.isEmpty()) {
      findPhones(reports, phones);
    }
    listings.forEach(
        (ground, listing) -> {
          if (listing.phones.cardinality() < k) {
            findings.add(
                Promise.P5,
                "epoch %d: its coverage shows phones in %s, where only %d have been",
                listing.firstEpoch,
                ground,
                listing.phones.cardinality());
          }
        });
    long bare = exact.values().stream().filter(each -> each).count();
    if (holdsBack && exact.size() >= FEWEST_PATCHES && bare > MOST_EXACT * exact.size()) {
      findings.add(Promise.P5, "%d of %d patches state their very phones", bare, exact.size());
    }
  }

  private void read(StoredEpoch held, Completeness said, Optional<EpochPhones> rows) {
    long epoch = held.summary().epoch();
    long total = said.whole().present();
    if (total != 0 && total != ReportCheck.weight(held)) {
      findings.add(Promise.P5, "epoch %d: its coverage has a total of its own, %d", epoch, total);
    }
    Map<Ground, Patch> listed = new HashMap<>();
    said.districts().forEach(patch -> listed.put(new Ground(Level.DISTRICT, patch.id()), patch));
    said.squares().forEach(patch -> listed.put(new Ground(Level.SQUARE, patch.id()), patch));
    said.tiles().forEach(patch -> listed.put(new Ground(Level.TILE, patch.id()), patch));
    for (Patch patch : Iterables.concat(listed.values(), List.of(said.whole()))) {
      if (patch.present() > 0 && patch.present() < k) {
        findings.add(Promise.P5, "epoch %d: its coverage has a number under k: %s", epoch, patch);
      }
    }
    listed.values().removeIf(patch -> patch.present() + patch.missing() + patch.lapsed() == 0);
    listed.keySet().forEach(each -> listings.putIfAbsent(each, new Listing(epoch, new BitSet())));
    if (!listed.isEmpty()) {
      rows.ifPresent(phones -> compare(listed, phones));
    }
  }

  private void compare(Map<Ground, Patch> listed, EpochPhones rows) {
    Map<Ground, Truth> truths = new HashMap<>();
    for (int row = 0; row < rows.rows(); row++) {
      long[] cells = rows.positioned(row) ? rows.cells(grid, row) : new long[0];
      for (long cell : cells) {
        for (Ground ground : around(cell)) {
          Truth truth = truths.computeIfAbsent(ground, unused -> new Truth());
          truth.perhaps().set(rows.phone(row));
          if (cells.length == 1 && rows.is(EpochPhones.ONLY, row)) {
            truth.surely().set(rows.phone(row));
          }
        }
      }
    }
    listed.forEach(
        (ground, patch) -> {
          Truth truth = truths.getOrDefault(ground, new Truth());
          int fewest = truth.surely().cardinality();
          int most = truth.perhaps().cardinality();
          // Where the record is vague, a held-back number would pass for the true one.
          if (patch.present() > 0 && most - fewest <= 2) {
            exact.merge(
                ground, fewest <= patch.present() && patch.present() <= most, Boolean::logicalAnd);
          }
        });
  }

  private void findPhones(Reports reports, Map<Long, EpochPhones> phones) {
    phones.forEach(
        (epoch, rows) -> {
          for (int row = 0; row < rows.rows(); row++) {
            see(rows.phone(row), rows.cells(grid, row), epoch);
          }
        });
    // A refused report, or a poor fix, tells where its phone is too.
    reports.forEach(
        (sheet, phone) ->
            see(
                phone,
                new long[] {grid.cellAt(sheet.longitudeE7(phone), sheet.latitudeE7(phone))},
                epochs.at(sheet.timeMillis(phone)) - 1));
  }

  private void see(int phone, long[] cells, long epoch) {
    for (long cell : cells) {
      for (Ground ground : around(cell)) {
        Listing listing = listings.get(ground);
        if (listing != null && epoch <= listing.firstEpoch) {
          listing.phones.set(phone);
        }
      }
    }
  }

  private List<Ground> around(long cell) {
    if (cell < 0) {
      return List.of();
    }
    int tile = grid.tileOfCell(cell);
    return List.of(
        new Ground(Level.TILE, tile),
        new Ground(Level.SQUARE, Grid.tileOfPatch(grid.quarterPatch(tile))),
        new Ground(Level.DISTRICT, grid.district(tile)));
  }
}
