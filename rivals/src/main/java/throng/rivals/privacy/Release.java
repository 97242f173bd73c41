package throng.rivals.privacy;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Rest;

/** What storage sees of one epoch. */
record Release(CloakedObjects objects, @Nullable Rest rest) {
  /** Everyone who was counted. */
  int total() {
    return objects.weights().stream().sum() + restWeight();
  }

  int restWeight() {
    return rest == null ? 0 : rest.weight();
  }

  /**
   * For each region's number, the weight that lies wholly inside it. These nested areas are all
   * that overlapping questions can be taken apart into.
   */
  int[] sums(Grid grid) {
    int[] sums = new int[grid.tiles() * grid.regionsPerTile()];
    for (int i = 0; i < objects.size(); i++) {
      long region = objects.region(i);
      int tile = grid.tile(region);
      int level = grid.level(region);
      for (int index = grid.index(region); level <= grid.topLevel(); index /= 4) {
        sums[(int) grid.region(tile, level++, index)] += objects.weight(i);
      }
    }
    return sums;
  }

  /** For each region's number, how much its {@link #sums} rose since another release. */
  int[] since(Release earlier, Grid grid) {
    int[] rise = sums(grid);
    int[] before = earlier.sums(grid);
    Arrays.setAll(rise, region -> rise[region] - before[region]);
    return rise;
  }

  /** The weight in each tile. */
  int[] tiles(Grid grid) {
    int[] tiles = new int[grid.tiles()];
    for (int i = 0; i < objects.size(); i++) {
      tiles[grid.tile(objects.region(i))] += objects.weight(i);
    }
    return tiles;
  }
}
