package throng.proxy.coverage;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.client.wire.Shedding;
import throng.model.Epochs;
import throng.model.Grid;
import throng.proxy.decisions.CoverageMemory;
import throng.proxy.decisions.CoverageMemory.DarkTile;
import throng.proxy.decisions.Ground;
import throng.proxy.sealing.EpochDraft;

/**
 * Keeps a dead feed's town missing once the tables no longer remember its phones. A crowd's {@link
 * Ground} that has next to no phones left is then <i>dark</i>: its crowd stays missing, as a
 * number, until a carry after the ground reports again, or until its feeds' certificates are
 * revoked. Each choice is made on a noisy number.
 */
public final class DarkTiles {
  /** Ground is dark with under one phone in so many of its crowd. */
  private static final int FEW = 20;

  /** Noise of this many deviations does not light up a tile that has nobody. */
  private static final int DEVIATIONS = 3;

  /** Nor does it make a hole of a few phones that have switched off. */
  private static final int HOLE_DEVIATIONS = 5;

  private final EpochDraft draft;
  private final Grid grid;
  private final TileNoise noise;
  private final Map<Integer, Integer> present;
  private final SortedMap<Integer, Double> missingByTile;
  private final SortedMap<Ground, DarkTile> dark = new TreeMap<>();
  private final CoverageMemory memory;

  public DarkTiles(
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
    before.dark().forEach((ground, was) -> follow(ground, was, missing.revoked()));
    if (!missing.givenUp().isEmpty()) {
      before.crowds().forEach((ground, phones) -> darken(ground, phones, missing.givenUp()));
    }
    darkenExpiring(missing.expiring());
    SortedMap<Ground, Integer> crowds = missing.known() ? crowds() : before.crowds();
    dark.forEach(this::miss);
    memory =
        missing.memory(this::leavesAHole, () -> areBack(before.crowds())).withTiles(crowds, dark);
  }

  /** The missing phones that the tables remember, and those of the dark tiles. */
  SortedMap<Integer, Double> missingByTile() {
    return missingByTile;
  }

  /** The tiles of the dark ground. */
  public Set<Integer> tiles() {
    return dark.keySet().stream()
        .flatMap(each -> each.tiles(grid).stream())
        .collect(Collectors.toSet());
  }

  public CoverageMemory memory() {
    return memory;
  }

  /** Phones that are too few to show in their tiles may still show in their quarter. */
  private void darkenExpiring(Map<Integer, DarkTile> expiring) {
    Map<Integer, Integer> shown = new HashMap<>();
    Map<Integer, Integer> thin = new HashMap<>();
    expiring.forEach(
        (tile, each) -> {
          int phones = noise.shownTile(tile, each.phones());
          shown.put(Grid.tilePatch(tile), unshed(phones));
          thin.put(tile, phones > 0 ? 0 : each.phones());
        });
    byPatch(thin, grid::quarterPatch)
        .forEach((patch, phones) -> shown.put(patch, unshed(noise.shownPatch(patch, phones))));
    Crowds.byGround(grid, Maps.filterValues(shown, phones -> phones > 0))
        .forEach(
            (ground, phones) ->
                darken(
                    ground,
                    phones,
                    ground.tiles(grid).stream()
                        .flatMap(tile -> Stream.ofNullable(expiring.get(tile)))
                        .flatMap(each -> each.certificates().stream())
                        .collect(Collectors.toSet())));
  }

  private void darken(Ground ground, int phones, Set<Integer> certificates) {
    DarkTile was = dark.getOrDefault(ground, new DarkTile(0, Epochs.NONE, Set.of()));
    List<Integer> tiles = ground.tiles(grid);
    if (!tiles.isEmpty() && !reports(tiles, phones)) {
      Set<Integer> all = Sets.union(was.certificates(), certificates);
      dark.put(ground, new DarkTile(Math.max(phones, was.phones()), Epochs.NONE, all));
    }
  }

  private void follow(Ground ground, DarkTile last, Set<Integer> revoked) {
    DarkTile was =
        new DarkTile(last.phones(), last.back(), Sets.difference(last.certificates(), revoked));
    List<Integer> tiles = ground.tiles(grid);
    if (was.certificates().isEmpty() || tiles.isEmpty()) {
      return;
    }
    if (!reports(tiles, was.phones())) {
      dark.put(ground, was.backIn(Epochs.NONE));
    } else if (was.back() == Epochs.NONE) {
      dark.put(ground, was.backIn(draft.epoch()));
    } else if (draft.carriesFrom(was.back())) {
      dark.put(ground, was);
    }
  }

  /** Spreads those of a crowd over its ground that are neither counted nor missing there yet. */
  private void miss(Ground ground, DarkTile crowd) {
    List<Integer> tiles = ground.tiles(grid);
    double missed = tiles.stream().mapToDouble(tile -> missingByTile.getOrDefault(tile, 0.0)).sum();
    double rest = Math.max(0, admitted(crowd.phones()) - counted(tiles) - missed);
    tiles.forEach(tile -> missingByTile.merge(tile, rest / tiles.size(), Double::sum));
  }

  private boolean reports(List<Integer> tiles, int crowd) {
    return noisyCount(tiles) > admitted(crowd) / FEW + DEVIATIONS * noise.sd();
  }

  /** Whether no crowd has clearly lost most of its phones. */
  private boolean areBack(Map<Ground, Integer> crowds) {
    return crowds.entrySet().stream()
        .noneMatch(
            crowd -> {
              List<Integer> tiles = crowd.getKey().tiles(grid);
              return !tiles.isEmpty()
                  && noisyCount(tiles) + DEVIATIONS * noise.sd() < admitted(crowd.getValue()) / 2;
            });
  }

  private double noisyCount(List<Integer> tiles) {
    int first = tiles.get(0);
    int patch = tiles.size() == 1 ? Grid.tilePatch(first) : grid.quarterPatch(first);
    return noise.counted(patch, counted(tiles));
  }

  private SortedMap<Ground, Integer> crowds() {
    Map<Integer, Double> all = new HashMap<>(missingByTile);
    present.forEach((tile, phones) -> all.merge(tile, (double) phones, Double::sum));
    return Crowds.ofTiles(
        grid,
        draft.rules(),
        Maps.transformEntries(all, (tile, phones) -> unshed(noise.shownTile(tile, phones))));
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

  private int counted(List<Integer> tiles) {
    return tiles.stream().mapToInt(tile -> present.getOrDefault(tile, 0)).sum();
  }

  private double admitted(int phones) {
    return (double) phones * draft.admitted() / Shedding.ALL;
  }
}
