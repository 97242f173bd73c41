package throng.proxy.sealing;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import throng.cloak.Holdback;
import throng.cloak.SmoothNoise;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.District;
import throng.model.EpochCoverage.Patch;
import throng.model.Grid;
import throng.model.HoldbackSpec;

/** An epoch's coverage as storage may see it: its phones are held back like any count. */
final class CoverageCloak {
  /** A district, a tile and a quarter may have the same key, so they are different parts of it. */
  private static final int DISTRICT = 0;

  private static final int TILE = 1;
  private static final int QUARTER = 2;

  private final Grid grid;
  private final int k;
  private final SmoothNoise presentNoise;
  private final double unlocated;
  private final double doubted;
  private final Map<Integer, Double> missingByTile;
  private final Map<Integer, Integer> shownMissing;

  CoverageCloak(Holdback holdback, Grid grid, int k, long epoch, MissingPhones missing) {
    this.grid = grid;
    this.k = k;
    presentNoise = holdback.noise(Holdback.Stream.COVERAGE_PRESENT, HoldbackSpec.STILL, epoch);
    unlocated = missing.unlocated();
    doubted = missing.doubted();
    missingByTile = missing.byTile();
    shownMissing =
        shownByDistrict(
            missingByTile,
            holdback.noise(Holdback.Stream.COVERAGE_MISSING, HoldbackSpec.STILL, epoch));
  }

  /** Whether {@link #apply} needs each tile's phones. */
  boolean needsTiles() {
    return !shownMissing.isEmpty();
  }

  EpochCoverage apply(int admitted, long phones, Map<Integer, Integer> presentByTile) {
    Map<Integer, Integer> shownPresent = shownByDistrict(presentByTile, presentNoise);
    ListMultimap<Integer, Patch> patches =
        Multimaps.index(
            needsTiles() ? patches(presentByTile) : List.of(),
            each -> grid.district(Grid.tileOfPatch(each.patch())));
    List<District> districts =
        Sets.union(shownPresent.keySet(), shownMissing.keySet()).stream()
            .map(
                district ->
                    new District(
                        district,
                        shownPresent.getOrDefault(district, 0),
                        shownMissing.getOrDefault(district, 0),
                        patches.get(district)))
            .toList();
    double known = phones + shownMissing.values().stream().mapToLong(Integer::longValue).sum();
    int reached =
        unlocated + doubted == 0
            ? EpochCoverage.WHOLE
            : (int)
                (EpochCoverage.WHOLE
                    * Math.max(0, known - doubted)
                    / Math.max(1, known + unlocated));
    return new EpochCoverage(admitted, reached, districts);
  }

  /** The districts that show any phones. */
  private Map<Integer, Integer> shownByDistrict(
      Map<Integer, ? extends Number> byTile, SmoothNoise noise) {
    Map<Integer, Double> sums = new HashMap<>();
    byTile.forEach(
        (tile, phones) -> sums.merge(grid.district(tile), phones.doubleValue(), Double::sum));
    Map<Integer, Integer> shown = new HashMap<>();
    sums.forEach(
        (district, phones) ->
            shown.put(district, shown(phones, noise, grid.globalDistrict(district), DISTRICT)));
    shown.values().removeIf(phones -> phones == 0);
    return shown;
  }

  /** The fullest tiles, and then the quarters that are fullest without those. */
  private List<Patch> patches(Map<Integer, Integer> presentByTile) {
    Map<Integer, Double> tiles = new HashMap<>();
    presentByTile.forEach((tile, phones) -> tiles.put(Grid.tilePatch(tile), (double) phones));
    missingByTile.forEach((tile, phones) -> tiles.merge(Grid.tilePatch(tile), phones, Double::sum));
    List<Patch> fullTiles = fullest(tiles, TILE);
    fullTiles.forEach(each -> tiles.remove(each.patch()));
    Map<Integer, Double> quarters = new HashMap<>();
    tiles.forEach(
        (patch, phones) ->
            quarters.merge(grid.quarterPatch(Grid.tileOfPatch(patch)), phones, Double::sum));
    return Stream.concat(fullTiles.stream(), fullest(quarters, QUARTER).stream()).toList();
  }

  /** They are chosen by their noisy numbers, so the choice shows nothing more. */
  private List<Patch> fullest(Map<Integer, Double> byPatch, int part) {
    return byPatch.entrySet().stream()
        .map(
            each -> {
              long key = grid.globalTile(Grid.tileOfPatch(each.getKey()));
              return new Patch(each.getKey(), shown(each.getValue(), presentNoise, key, part));
            })
        .filter(patch -> patch.phones() > 0)
        .collect(
            Comparators.greatest(
                EpochCoverage.maxPatches(grid) / 2,
                Comparator.comparingInt(Patch::phones).thenComparingInt(Patch::patch)));
  }

  /** The count less its holdback, with the holdback's mean put back; 0 if that is under k. */
  private int shown(double phones, SmoothNoise noise, long key, int part) {
    int released = (int) Math.ceil(phones) - noise.draw(key, part);
    return released < k ? 0 : released + (int) Math.round(noise.spec().mean());
  }
}
