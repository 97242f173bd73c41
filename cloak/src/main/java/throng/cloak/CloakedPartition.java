package throng.cloak;

import com.google.common.base.Preconditions;
import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import throng.model.CloakedObjects;
import throng.model.Grid;

/**
 * One partition of a cloaked epoch. {@code phones}, {@code inBlankTiles}, {@code denseTiles} and
 * {@code thin} are exact, and must not leave the trusted side.
 *
 * @param phones the users in its tallies
 * @param inBlankTiles those of them whose tiles released nothing
 * @param weight the sum of its objects' weights
 * @param denseTiles the tiles with k or more users, rising
 * @param releasedTiles how many tiles hold an object
 */
public record CloakedPartition(
    CloakedObjects objects,
    long phones,
    int inBlankTiles,
    long weight,
    ImmutableIntArray denseTiles,
    int releasedTiles,
    List<DoubtedRegion> doubted,
    List<ThinTiles> thin) {
  static CloakedPartition of(
      Grid grid,
      CloakedObjects objects,
      long phones,
      int inBlankTiles,
      ImmutableIntArray denseTiles,
      List<DoubtedRegion> doubted,
      List<ThinTiles> thin) {
    long weight = 0;
    int tiles = 0;
    int last = -1;
    for (int i = 0; i < objects.size(); i++) {
      int tile = grid.tile(objects.region(i));
      weight += objects.weight(i);
      tiles += tile == last ? 0 : 1;
      last = tile;
    }
    return new CloakedPartition(
        objects, phones, inBlankTiles, weight, denseTiles, tiles, doubted, thin);
  }

  /** Gives one group to the {@link RestObject}, from the first of the widest objects. */
  public CloakedPartition takeBack(Grid grid, int k) {
    Preconditions.checkState(weight > 0, "there is no group to take back");
    int widest = 0;
    for (int i = 1; i < objects.size(); i++) {
      if (grid.level(objects.region(i)) > grid.level(objects.region(widest))) {
        widest = i;
      }
    }
    CloakedObjects.Builder left = new CloakedObjects.Builder();
    for (int i = 0; i < objects.size(); i++) {
      int kept = objects.weight(i) - (i == widest ? k : 0);
      if (kept > 0) {
        left.add(objects.keys().get(i), kept);
      }
    }
    return of(grid, left.build(), phones, inBlankTiles, denseTiles, doubted, thin);
  }
}
