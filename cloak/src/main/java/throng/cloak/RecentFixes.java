package throng.cloak;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import throng.model.Box;
import throng.model.Grid;
import throng.model.VaguePhones;

/** How far each region's count may lag, by its share of recent fixes. All sums are held back. */
final class RecentFixes {
  /** In deviations. Chance passes it in about one tile of 50. */
  private static final double SURE = 2.5;

  /** A wide cell spreads its newcomers over the tiles around, so each of those counts this much. */
  private static final double NEIGHBOUR = 0.3;

  /** Half of all normal errors are within so many deviations. */
  private static final double MEDIAN_ERROR = 0.67;

  private final Grid grid;
  private final Map<Integer, DoubtedRegion> byTile;
  private final double share;
  private final double noise;

  RecentFixes(Grid grid, List<DoubtedRegion> tiles, double holdback) {
    this.grid = grid;
    byTile = Maps.uniqueIndex(tiles, tile -> grid.tile(tile.region()));
    long recent = tiles.stream().mapToLong(DoubtedRegion::recent).sum();
    share = Math.min(1, (double) recent / tiles.stream().mapToLong(DoubtedRegion::phones).sum());
    noise = VaguePhones.HOLDBACK.scaled(holdback).sd();
  }

  /** The greater of a region's own change and that with its neighbours; 0 if both may be chance. */
  int change(DoubtedRegion region) {
    double surplus = surplus(region);
    double variance = variance(region);
    int alone = beyondChance(surplus, variance);
    for (DoubtedRegion neighbour : neighbours(region.region())) {
      surplus += NEIGHBOUR * surplus(neighbour);
      variance += NEIGHBOUR * NEIGHBOUR * variance(neighbour);
    }
    int together = beyondChance(surplus, variance);
    return Math.abs(together) > Math.abs(alone) ? together : alone;
  }

  /** The change that the holdback typically hides in a region. */
  int hidden() {
    return share > 0 ? (int) (MEDIAN_ERROR * noise / share) : 0;
  }

  private int beyondChance(double surplus, double variance) {
    return share > 0 && surplus * surplus > SURE * SURE * variance ? (int) (surplus / share) : 0;
  }

  private double surplus(DoubtedRegion region) {
    return region.recent() - share * region.phones();
  }

  private double variance(DoubtedRegion region) {
    return region.phones() * share * (1 - share) + noise * noise;
  }

  /** Only a whole tile has any. */
  private List<DoubtedRegion> neighbours(long region) {
    if (grid.level(region) < grid.topLevel()) {
      return List.of();
    }
    Box box = grid.box(region);
    Set<Integer> around = new TreeSet<>();
    for (int north = -1; north <= 1; north++) {
      for (int east = -1; east <= 1; east++) {
        around.add(
            grid.nearestTile(
                box.west() + (east + 0.5) * (box.east() - box.west()),
                box.south() + (north + 0.5) * (box.north() - box.south())));
      }
    }
    around.remove(grid.tile(region));
    return around.stream().map(byTile::get).filter(Objects::nonNull).toList();
  }
}
