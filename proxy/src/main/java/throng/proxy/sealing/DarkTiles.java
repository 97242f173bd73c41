package throng.proxy.sealing;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import throng.client.wire.Shedding;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Rules;
import throng.proxy.decisions.CoverageMemory;
import throng.proxy.decisions.CoverageMemory.DarkTile;

/**
 * Keeps a dead feed's town missing once the tables no longer remember its phones. A crowded tile
 * that has next to no phones left is then <i>dark</i>: its crowd stays missing, as a number, until
 * a carry after the tile reports again, or until its feeds' certificates are revoked. Each choice
 * is made on a noisy number.
 */
final class DarkTiles {
  /** A crowd is so many times k, and its tile is dark with under one phone in so many of it. */
  private static final int CROWD = 20;

  /** Noise of this many deviations does not light up a tile that has nobody. */
  private static final int DEVIATIONS = 3;

  /** Nor does it make a hole of a few phones that have switched off. */
  private static final int HOLE_DEVIATIONS = 5;

  private final EpochDraft draft;
  private final Grid grid;
  private final TileNoise noise;
  private final Map<Integer, Integer> present;
  private final SortedMap<Integer, Double> missingByTile;
  private final SortedMap<Integer, DarkTile> dark = new TreeMap<>();
  private final CoverageMemory memory;

  DarkTiles(
      EpochDraft draft,
      Grid grid,
      TileNoise noise,
      MissingPhones missing,
      Map<Integer, Integer> present) {
    this.draft = draft;
    this.grid = grid;
    this.noise = noise;
    this.present = present;
    missingByTile = new TreeMap<>(missing.byTile());
    CoverageMemory before = missing.before();
    before.dark().forEach((tile, was) -> follow(tile, was, missing.revoked()));
    if (!missing.givenUp().isEmpty()) {
      before.crowds().forEach((tile, phones) -> darken(tile, phones, missing.givenUp()));
    }
    missing
        .expiring()
        .forEach(
            (tile, each) ->
                darken(tile, unshed(noise.shownTile(tile, each.phones())), each.certificates()));
    dark.forEach(
        (tile, each) ->
            missingByTile.merge(
                tile, Math.max(0, admitted(each.phones()) - counted(tile)), Math::max));
    memory =
        missing
            .memory(this::leavesAHole)
            .withTiles(missing.known() ? crowds() : before.crowds(), dark);
  }

  static boolean isCrowd(long phones, Rules rules) {
    return phones >= (long) CROWD * rules.k();
  }

  /** The missing phones that the tables remember, and those of the dark tiles. */
  SortedMap<Integer, Double> missingByTile() {
    return missingByTile;
  }

  CoverageMemory memory() {
    return memory;
  }

  private void darken(int tile, int phones, Set<Integer> certificates) {
    DarkTile was = dark.getOrDefault(tile, new DarkTile(0, Epochs.NONE, Set.of()));
    if (phones > 0 && !reports(tile, phones)) {
      Set<Integer> all = Sets.union(was.certificates(), certificates);
      dark.put(tile, new DarkTile(Math.max(phones, was.phones()), Epochs.NONE, all));
    }
  }

  private void follow(int tile, DarkTile last, Set<Integer> revoked) {
    DarkTile was =
        new DarkTile(last.phones(), last.back(), Sets.difference(last.certificates(), revoked));
    if (was.certificates().isEmpty()) {
      return;
    }
    if (!reports(tile, was.phones())) {
      dark.put(tile, was.backIn(Epochs.NONE));
    } else if (was.back() == Epochs.NONE) {
      dark.put(tile, was.backIn(draft.epoch()));
    } else if (draft.carriesFrom(was.back())) {
      dark.put(tile, was);
    }
  }

  private boolean reports(int tile, int crowd) {
    return noise.counted(Grid.tilePatch(tile), counted(tile))
        > admitted(crowd) / CROWD + DEVIATIONS * noise.sd();
  }

  private SortedMap<Integer, Integer> crowds() {
    SortedMap<Integer, Double> all = new TreeMap<>(missingByTile);
    present.forEach((tile, phones) -> all.merge(tile, (double) phones, Double::sum));
    SortedMap<Integer, Integer> crowds = new TreeMap<>();
    all.forEach(
        (tile, phones) -> {
          int unshed = unshed(noise.shownTile(tile, phones));
          if (isCrowd(unshed, draft.rules())) {
            crowds.put(tile, unshed);
          }
        });
    return crowds;
  }

  /** Whether these missing phones outnumber the counted ones in some tile or quarter. */
  private boolean leavesAHole(Map<Integer, Integer> absent) {
    return outnumber(absent, Grid::tilePatch) || outnumber(absent, grid::quarterPatch);
  }

  private boolean outnumber(Map<Integer, Integer> absent, IntUnaryOperator patchOfTile) {
    Map<Integer, Integer> counted = byPatch(present, patchOfTile);
    double least = draft.rules().k() + HOLE_DEVIATIONS * noise.sd();
    return byPatch(absent, patchOfTile).entrySet().stream()
        .anyMatch(
            each -> {
              int patch = each.getKey();
              double missing = noise.missingOfPatch(patch, each.getValue());
              return missing >= least
                  && missing > noise.counted(patch, counted.getOrDefault(patch, 0));
            });
  }

  private static Map<Integer, Integer> byPatch(
      Map<Integer, Integer> byTile, IntUnaryOperator patchOfTile) {
    Map<Integer, Integer> sums = new HashMap<>();
    byTile.forEach(
        (tile, phones) -> sums.merge(patchOfTile.applyAsInt(tile), phones, Integer::sum));
    return sums;
  }

  private int unshed(int phones) {
    return (int) ((long) phones * Shedding.ALL / draft.admitted());
  }

  private int counted(int tile) {
    return present.getOrDefault(tile, 0);
  }

  private double admitted(int phones) {
    return (double) phones * draft.admitted() / Shedding.ALL;
  }
}
