package throng.checker.promise;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.EpochPhones.Presence;
import throng.checker.evidence.Reports;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Parameters;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * Checks what an epoch's {@link Completeness} tells storage (P5). A patch is listed only if k
 * phones have been in it, since a missing phone stays where it was last heard, or if the operator
 * has named its ground. Each number is 0 or at least k, and is held back. The counted phones of the
 * whole service area are the stored total.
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

  /**
   * That a patch is listed.
   *
   * @param placed whether it says that phones were counted there, which a poor fix can't bear out
   */
  private record Claim(Ground ground, boolean placed) {}

  private record Listing(long firstEpoch, BitSet phones) {}

  /** What a patch's number would be with no holdback. */
  private enum Bare {
    PRESENT,
    MISSING_WHERE_THEY_ARE,
    MISSING_WHERE_LAST_COUNTED,
    LAPSED;

    long stated(Patch patch) {
      return this == PRESENT ? patch.present() : this == LAPSED ? patch.lapsed() : patch.missing();
    }
  }

  private final int k;
  private final boolean holdsBack;
  private final Epochs epochs;
  private final Grid grid;
  private final Findings findings;

  private final Set<Ground> declared;

  /** The patches that were listed, and the phones that had been there by then. */
  private final Map<Claim, Listing> listings = new HashMap<>();

  /** Whether each patch's number was, in every epoch, within what the record allows. */
  private final Table<Bare, Ground, Boolean> exact = HashBasedTable.create();

  /** The cell in which each phone was last counted. */
  private final Int2LongMap lastCells = new Int2LongOpenHashMap();

  /** A check of a cluster whose operator has declared that sources serve some tiles. */
  public PatchCheck(Parameters parameters, BitSet declaredTiles, Findings findings) {
    k = parameters.k();
    holdsBack = parameters.initialRules().holdback() >= 1;
    epochs = parameters.epochs();
    grid = parameters.grid(parameters.initialRules());
    this.findings = findings;
    declared =
        declaredTiles.stream().boxed().flatMap(tile -> aroundTile(tile).stream()).collect(toSet());
  }

  /** Takes the record of a cluster that had no phones before it. */
  public void check(
      Reports reports, Map<Long, EpochPhones> phones, NavigableMap<Long, StoredEpoch> stored) {
    stored.forEach(
        (epoch, held) -> {
          Optional<EpochPhones> rows = Optional.ofNullable(phones.get(epoch));
          held.summary().totals().completeness().ifPresent(said -> read(held, said, rows));
          rows.ifPresent(this::remember);
        });
    findings.count("patches_checked", listings.size());
    if (!listings.isEmpty()) {
      findPhones(reports, phones);
    }
    listings.forEach(
        (claim, listing) -> {
          if (listing.phones.cardinality() < k) {
            findings.add(
                Promise.P5,
                "epoch %d: its coverage lists %s, where only %d have been",
                listing.firstEpoch,
                claim.ground,
                listing.phones.cardinality());
          }
        });
    exact.rowMap().forEach((kind, patches) -> checkHeldBack(kind, patches.values()));
  }

  private void checkHeldBack(Bare kind, Collection<Boolean> patches) {
    int bare = Collections.frequency(patches, true);
    if (holdsBack && patches.size() >= FEWEST_PATCHES && bare > MOST_EXACT * patches.size()) {
      findings.add(
          Promise.P5, "%d of %d patches state their very phones: %s", bare, patches.size(), kind);
    }
  }

  private void remember(EpochPhones rows) {
    for (int row = 0; row < rows.rows(); row++) {
      if (rows.positioned(row)) {
        lastCells.put(rows.phone(row), grid.cellAt(rows.longitudeE7(row), rows.latitudeE7(row)));
      }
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
      if (LongStream.of(patch.present(), patch.missing(), patch.lapsed(), patch.doubt().phones())
          .anyMatch(number -> number > 0 && number < k)) {
        findings.add(Promise.P5, "epoch %d: its coverage has a number under k: %s", epoch, patch);
      }
    }
    listed.forEach(
        (ground, patch) -> {
          boolean placed = patch.present() + patch.lapsed() > 0;
          if (placed || patch.missing() + patch.spread() > 0 || !declared.contains(ground)) {
            listings.putIfAbsent(new Claim(ground, placed), new Listing(epoch, new BitSet()));
          }
        });
    if (!listed.isEmpty()) {
      rows.ifPresent(phones -> compare(listed, phones));
    }
  }

  private void compare(Map<Ground, Patch> listed, EpochPhones rows) {
    for (Table.Cell<Bare, Ground, Truth> truth : truths(rows).cellSet()) {
      Patch patch = listed.get(truth.getColumnKey());
      long stated = patch == null ? 0 : truth.getRowKey().stated(patch);
      int fewest = truth.getValue().surely().cardinality();
      int most = truth.getValue().perhaps().cardinality();
      // Where the record is vague, a held-back number would pass for the true one.
      if (stated > 0 && most - fewest <= 2) {
        exact
            .row(truth.getRowKey())
            .merge(truth.getColumnKey(), fewest <= stated && stated <= most, Boolean::logicalAnd);
      }
    }
  }

  private Table<Bare, Ground, Truth> truths(EpochPhones rows) {
    Table<Bare, Ground, Truth> truths = HashBasedTable.create();
    BitSet on = new BitSet();
    for (int row = 0; row < rows.rows(); row++) {
      int phone = rows.phone(row);
      on.set(phone);
      if (rows.positioned(row)) {
        add(truths.row(Bare.PRESENT), phone, rows.is(EpochPhones.ONLY, row), rows.cells(grid, row));
      } else if (rows.presence(row) == Presence.KEPT_OUT) {
        add(truths.row(Bare.MISSING_WHERE_THEY_ARE), phone, true, rows.cells(grid, row));
        add(
            truths.row(Bare.MISSING_WHERE_LAST_COUNTED),
            phone,
            true,
            lastCells.getOrDefault(phone, -1));
      }
    }
    for (Int2LongMap.Entry last : lastCells.int2LongEntrySet()) {
      if (!on.get(last.getIntKey())) {
        add(truths.row(Bare.LAPSED), last.getIntKey(), true, last.getLongValue());
      }
    }
    return truths;
  }

  private void add(Map<Ground, Truth> truths, int phone, boolean surely, long... cells) {
    for (long cell : cells) {
      for (Ground ground : around(cell)) {
        Truth truth = truths.computeIfAbsent(ground, unused -> new Truth());
        truth.perhaps().set(phone);
        if (surely && cells.length == 1) {
          truth.surely().set(phone);
        }
      }
    }
  }

  private void findPhones(Reports reports, Map<Long, EpochPhones> phones) {
    phones.forEach(
        (epoch, rows) -> {
          for (int row = 0; row < rows.rows(); row++) {
            see(rows.phone(row), rows.cells(grid, row), epoch, !rows.is(EpochPhones.NOWHERE, row));
          }
        });
    // A refused report, or a poor fix, tells where its phone is too.
    reports.forEach(
        (sheet, phone) ->
            see(
                phone,
                new long[] {grid.cellAt(sheet.longitudeE7(phone), sheet.latitudeE7(phone))},
                epochs.at(sheet.timeMillis(phone)) - 1,
                !sheet.poor(phone)));
  }

  private void see(int phone, long[] cells, long epoch, boolean placed) {
    for (long cell : cells) {
      for (Ground ground : around(cell)) {
        bearOut(new Claim(ground, false), phone, epoch);
        bearOut(new Claim(ground, placed), phone, epoch);
      }
    }
  }

  private void bearOut(Claim claim, int phone, long epoch) {
    Listing listing = listings.get(claim);
    if (listing != null && epoch <= listing.firstEpoch) {
      listing.phones.set(phone);
    }
  }

  private List<Ground> around(long cell) {
    return cell < 0 ? List.of() : aroundTile(grid.tileOfCell(cell));
  }

  private List<Ground> aroundTile(int tile) {
    return List.of(
        new Ground(Level.TILE, tile),
        new Ground(Level.SQUARE, Grid.tileOfPatch(grid.quarterPatch(tile))),
        new Ground(Level.DISTRICT, grid.district(tile)));
  }
}
