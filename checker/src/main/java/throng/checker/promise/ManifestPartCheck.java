package throng.checker.promise;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import throng.checker.evidence.EpochPhones;
import throng.model.Block;
import throng.model.Epochs;
import throng.model.FlowProgress;
import throng.model.Grid;
import throng.model.ManifestPart;
import throng.model.ManifestParts;
import throng.model.NoVelocityPatches;
import throng.model.Parameters;
import throng.model.PositionDoubt;
import throng.model.VaguePhones;
import throng.protocol.BlockReader.StoredEpoch;

/**
 * Checks the numbers of phones in a manifest's parts (P5). Each is blank, or stands for at least k
 * phones that were there, and differs from their number by a holdback that varies.
 */
public final class ManifestPartCheck {
  /**
   * Those with a rule here, or in {@link CatalogCheck} or {@link PatchCheck}. The lag of expiry
   * counts epochs, and says nothing of phones.
   */
  static final List<ManifestPart<?>> CHECKED =
      List.of(
          ManifestPart.CATALOG,
          ManifestPart.ESTIMATOR,
          ManifestPart.EXPIRY_LAG,
          ManifestPart.COMPLETENESS,
          ManifestPart.BOUNDED_COMPLETENESS,
          ManifestPart.DOUBTED_COMPLETENESS,
          ManifestPart.VAGUE_PHONES,
          ManifestPart.IN_BLANK_TILES,
          ManifestPart.NO_VELOCITY_PATCHES,
          ManifestPart.POSITION_DOUBT,
          ManifestPart.FLOWS);

  /** Where the record leaves a number more open, it can't show the holdback. */
  private static final int MOST_DOUBT = 2;

  /**
   * A holdback moves by 15 phones from one epoch to the next. So chance puts this share of so many
   * within three phones of each other less than once in a million runs.
   */
  private static final double MOST_ALIKE = 0.8;

  private static final int FEWEST_SAMPLES = 8;

  private final int k;
  private final long mean;
  private final boolean holdsBack;
  private final Grid grid;
  private final Epochs epochs;
  private final List<ManifestPart<?>> checked;
  private final Findings findings;

  /** For each kind of number, how far each that was stated is from the truth. */
  private final ListMultimap<String, Integer> errors = ArrayListMultimap.create();

  /** The fewest phones that the record allows, and the most. */
  private record Between(int fewest, int most) {}

  public ManifestPartCheck(Parameters parameters, Findings findings) {
    this(parameters, CHECKED, findings);
  }

  ManifestPartCheck(Parameters parameters, List<ManifestPart<?>> checked, Findings findings) {
    k = parameters.k();
    mean = Math.round(VaguePhones.HOLDBACK.scaled(parameters.initialRules().holdback()).mean());
    holdsBack = parameters.initialRules().holdback() >= 1;
    grid = parameters.grid(parameters.initialRules());
    epochs = parameters.epochs();
    this.checked = checked;
    this.findings = findings;
  }

  /** Checks every epoch in which reports were sent. */
  public void check(Map<Long, EpochPhones> phones, Map<Long, StoredEpoch> stored) {
    phones.forEach(
        (epoch, rows) -> {
          StoredEpoch release = stored.get(epoch);
          if (release != null) {
            new Release(release, rows).check();
          }
        });
    errors.keySet().forEach(kind -> checkVaries(kind, errors.get(kind)));
  }

  private void checkVaries(String kind, List<Integer> all) {
    findings.count("manifest_holdbacks_sampled", all.size());
    long alike =
        all.stream()
            .distinct()
            .mapToLong(low -> all.stream().filter(e -> e >= low && e <= low + MOST_DOUBT).count())
            .max()
            .orElseThrow();
    if (holdsBack && all.size() >= FEWEST_SAMPLES && alike > MOST_ALIKE * all.size()) {
      findings.add(
          Promise.P5, "%d of %d numbers of %s follow their very phones", alike, all.size(), kind);
    }
  }

  private final class Release {
    private final StoredEpoch stored;
    private final EpochPhones rows;

    Release(StoredEpoch stored, EpochPhones rows) {
      this.stored = stored;
      this.rows = rows;
    }

    void check() {
      ManifestParts parts = stored.summary().totals().parts();
      if (!parts.agreesBesides(checked, ManifestParts.NONE)) {
        findings.add(
            Promise.P5,
            "epoch %d: the checker has no rule for a part of its manifest",
            stored.summary().epoch());
      }
      parts.get(ManifestPart.VAGUE_PHONES).ifPresent(this::checkVague);
      parts.get(ManifestPart.IN_BLANK_TILES).ifPresent(this::checkBlankTiles);
      parts.get(ManifestPart.NO_VELOCITY_PATCHES).ifPresent(this::checkNoVelocity);
      parts.get(ManifestPart.POSITION_DOUBT).ifPresent(this::checkDoubt);
      parts.get(ManifestPart.FLOWS).ifPresent(this::checkFlows);
    }

    /** It has three slots that are past, and so no room for a number of phones. */
    private void checkFlows(FlowProgress stated) {
      long epoch = stored.summary().epoch();
      if (stated.decidedUntil() > epochs.slot(epoch)
          || Math.max(stated.firstReleased(), stated.doubtedUntil()) > stated.decidedUntil()) {
        findings.add(Promise.P5, "epoch %d says what it can't of flows: %s", epoch, stated);
      }
    }

    private void checkVague(VaguePhones stated) {
      if (stated.phones() != 0 && stated.phones() != ReportCheck.weight(stored)) {
        findings.add(
            Promise.P5, "epoch %d has a total of its own: %s", stored.summary().epoch(), stated);
      }
      checkCount(
          "phones with no position",
          stated.withoutPosition(),
          count(row -> rows.is(EpochPhones.NOWHERE, row)));
      checkCount("phones with no velocity", stated.withoutVelocity(), count(this::inDoubt));
    }

    private void checkBlankTiles(int stated) {
      BitSet releasing = new BitSet();
      for (Block block : stored.blocks()) {
        IntStream.range(0, block.objects().size())
            .forEach(i -> releasing.set(grid.tile(block.objects().region(i))));
      }
      checkCount(
          "phones in blank tiles",
          stated,
          new Census(rows, row -> true).inTiles(tile -> !releasing.get(tile)));
    }

    private void checkNoVelocity(NoVelocityPatches stated) {
      Census all = new Census(rows, row -> true);
      Census doubted = new Census(rows, this::inDoubt);
      double usual = VaguePhones.of(stored.summary().totals()).mostWithoutVelocity();
      for (Map.Entry<Integer, Integer> listed : stated.surplus().entrySet()) {
        int patch = listed.getKey();
        if (patch == Grid.tilePatch(Grid.tileOfPatch(patch))) {
          Between some = doubted.inTiles(tile -> Grid.tilePatch(tile) == patch);
          Between of = all.inTiles(tile -> Grid.tilePatch(tile) == patch);
          checkCount(
              "a tile's surplus with no velocity",
              listed.getValue(),
              new Between(
                  some.fewest - (int) (usual * of.most), some.most - (int) (usual * of.fewest)));
        } else {
          checkCount(
              "a square's surplus with no velocity",
              listed.getValue(),
              doubted.inTiles(tile -> grid.quarterPatch(tile) == patch));
        }
      }
      checkSum("the unlisted surplus with no velocity", stated.unlisted(), doubted, tile -> true);
    }

    private void checkDoubt(PositionDoubt stated) {
      Census doubted = new Census(rows, this::inDoubt);
      for (Map.Entry<Integer, PositionDoubt.Square> square : stated.squares().entrySet()) {
        checkListed(square.getValue(), square.getValue().phones());
        checkSquare(square.getValue(), doubted, tile -> grid.quarterPatch(tile) == square.getKey());
      }
      if (!stated.elsewhere().equals(PositionDoubt.NONE.elsewhere())) {
        checkListed(stated.elsewhere(), stated.elsewhere().phones());
        checkSquare(
            stated.elsewhere(),
            doubted,
            tile -> !stated.squares().containsKey(grid.quarterPatch(tile)));
      }
      for (PositionDoubt.Crowd crowd : stated.crowds()) {
        checkListed(crowd, crowd.phones());
        checkCount("a crowd's positions in doubt", crowd.phones(), doubted.in(crowd.region()));
      }
      int fullest =
          IntStream.range(0, grid.tiles()).map(tile -> doubted.inTile(tile).most).max().orElse(0);
      checkCount("the most that a tile withholds", stated.mostWithheld(), new Between(0, fullest));
    }

    private void checkSquare(PositionDoubt.Square square, Census doubted, IntPredicate tiles) {
      String kind = "a square's positions in doubt";
      if (stored.summary().totals().estimator() < 2) {
        checkSum(kind, square.phones(), doubted, tiles);
      } else if (square.phones() != 0) {
        checkWithThinTiles(kind, square.phones(), doubted, tiles);
      }
      checkSum("a square's withheld positions", square.withheld(), doubted, tiles);
    }

    /** Each square has one more term, of its tiles that show nothing alone. It needs k too. */
    private void checkWithThinTiles(String kind, int stated, Census census, IntPredicate tiles) {
      int[] all = IntStream.range(0, grid.tiles()).filter(tiles).toArray();
      Long2IntOpenHashMap bySquare = new Long2IntOpenHashMap();
      for (int tile : all) {
        bySquare.addTo(grid.quarterPatch(tile), census.inTile(tile).most);
      }
      IntPredicate inFullSquare = tile -> bySquare.get(grid.quarterPatch(tile)) >= k;
      long terms =
          IntStream.of(all)
              .filter(inFullSquare.and(tile -> census.inTile(tile).most > 0))
              .map(
                  tile ->
                      census.inTile(tile).most >= k
                          ? Grid.tilePatch(tile)
                          : grid.quarterPatch(tile))
              .distinct()
              .count();
      checkNumber(kind, stated, census.inTiles(tiles.and(inFullSquare)), terms);
    }

    /** Naming some ground, or its blur, says that somebody is there. */
    private void checkListed(Object entry, int phones) {
      if (phones == 0) {
        findings.add(
            Promise.P5, "epoch %d lists ground that is blank: %s", stored.summary().epoch(), entry);
      }
    }

    /** Checks a sum of tiles' numbers, each of which needs k by itself. */
    private void checkSum(String kind, int stated, Census census, IntPredicate tiles) {
      if (stated != 0) {
        IntPredicate full = tiles.and(tile -> census.inTile(tile).most >= k);
        long terms = IntStream.range(0, grid.tiles()).filter(full).count();
        checkNumber(kind, stated, census.inTiles(full), terms);
      }
    }

    private void checkCount(String kind, int stated, Between truth) {
      if (stated != 0) {
        checkNumber(kind, stated, truth, 1);
      }
    }

    /** Each term is at least k once its holdback is taken off, and then has the mean put back. */
    private void checkNumber(String kind, int stated, Between truth, long terms) {
      findings.count("manifest_numbers_checked", 1);
      if (stated < k + mean || stated > truth.most + terms * mean) {
        findings.addOfKind(
            Promise.P5,
            "a manifest misstates " + kind,
            "as %d for %s in epoch %d".formatted(stated, truth, stored.summary().epoch()));
      }
      if (truth.most - truth.fewest <= MOST_DOUBT) {
        errors.put(kind, stated - truth.fewest);
      }
    }

    /** These are also the only phones of a run that lack a velocity. */
    private boolean inDoubt(int row) {
      return rows.motion(row) < 0;
    }

    private Between count(IntPredicate chosen) {
      int[] all = IntStream.range(0, rows.rows()).filter(chosen).toArray();
      return new Between(
          (int) IntStream.of(all).filter(row -> rows.is(EpochPhones.ONLY, row)).count(),
          all.length);
    }
  }

  /** How many of some phones are in each region, of any level. */
  private final class Census {
    private final Long2IntOpenHashMap fewest = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap most = new Long2IntOpenHashMap();

    Census(EpochPhones rows, IntPredicate chosen) {
      for (int row = 0; row < rows.rows(); row++) {
        if (rows.positioned(row) && chosen.test(row)) {
          add(rows.cells(grid, row), rows.is(EpochPhones.ONLY, row));
        }
      }
    }

    private void add(long[] cells, boolean surely) {
      for (int level = 0; level <= grid.topLevel(); level++) {
        LongSet regions = new LongArraySet(cells.length);
        for (long cell : cells) {
          regions.add(cell < 0 ? cell : grid.regionOfCell(cell, level));
        }
        for (long region : regions) {
          fewest.addTo(region, surely && regions.size() == 1 ? 1 : 0);
          most.addTo(region, 1);
        }
      }
    }

    Between in(long region) {
      return new Between(fewest.get(region), most.get(region));
    }

    Between inTile(int tile) {
      return in(grid.region(tile, grid.topLevel(), 0));
    }

    Between inTiles(IntPredicate chosen) {
      return IntStream.range(0, grid.tiles())
          .filter(chosen)
          .mapToObj(this::inTile)
          .reduce(new Between(0, 0), (a, b) -> new Between(a.fewest + b.fewest, a.most + b.most));
    }
  }
}
