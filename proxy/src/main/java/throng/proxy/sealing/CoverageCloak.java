package throng.proxy.sealing;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.cloak.Holdback;
import throng.cloak.Holdback.Stream;
import throng.cloak.SmoothNoise;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.District;
import throng.model.EpochCoverage.Tile;
import throng.model.Grid;
import throng.model.HoldbackSpec;

/** An epoch's coverage as storage may see it: its phones are held back like any count. */
final class CoverageCloak {
  /** A district's draws and a tile's may have the same key, so they are different parts of it. */
  private static final int DISTRICT = 0;

  private static final int TILE = 1;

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
    presentNoise = holdback.noise(Stream.COVERAGE_PRESENT, HoldbackSpec.STILL, epoch);
    unlocated = missing.unlocated();
    doubted = missing.doubted();
    missingByTile = missing.byTile();
    shownMissing =
        shownByDistrict(
            missingByTile, holdback.noise(Stream.COVERAGE_MISSING, HoldbackSpec.STILL, epoch));
  }

  /** Whether {@link #apply} needs each tile's phones. */
  boolean needsTiles() {
    return !shownMissing.isEmpty();
  }

  EpochCoverage apply(int admitted, long phones, Map<Integer, Integer> presentByTile) {
    Map<Integer, Integer> shownPresent = shownByDistrict(presentByTile, presentNoise);
    ListMultimap<Integer, Tile> tiles =
        Multimaps.index(
            needsTiles() ? fullest(presentByTile) : List.of(), each -> grid.district(each.tile()));
    List<District> districts =
        Sets.union(shownPresent.keySet(), shownMissing.keySet()).stream()
            .map(
                district ->
                    new District(
                        district,
                        shownPresent.getOrDefault(district, 0),
                        shownMissing.getOrDefault(district, 0),
                        tiles.get(district)))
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

  /** They are chosen by their noisy numbers, so the choice shows nothing more. */
  private List<Tile> fullest(Map<Integer, Integer> presentByTile) {
    return Sets.union(presentByTile.keySet(), missingByTile.keySet()).stream()
        .map(
            tile -> {
              double phones =
                  presentByTile.getOrDefault(tile, 0) + missingByTile.getOrDefault(tile, 0.0);
              return new Tile(tile, shown(phones, presentNoise, grid.globalTile(tile), TILE));
            })
        .filter(tile -> tile.phones() > 0)
        .collect(
            Comparators.greatest(
                EpochCoverage.maxTiles(grid),
                Comparator.comparingInt(Tile::phones).thenComparingInt(Tile::tile)));
  }

  /** The count less its holdback, with the holdback's mean put back; 0 if that is under k. */
  private int shown(double phones, SmoothNoise noise, long key, int part) {
    int released = (int) Math.ceil(phones) - noise.draw(key, part);
    return released < k ? 0 : released + (int) Math.round(noise.spec().mean());
  }
}
