package throng.index.series;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import throng.index.geometry.ReferenceFrame;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;

/**
 * Turns one tile's objects into the numbers that history keeps, and back.
 *
 * <p>A key is a region's node in the tile and a motion class, and a value is a weight divided by k.
 * In the place of a region's still class stands the weight of its whole <em>subtree</em>: every
 * object in it or in a region within it. The still weight is what subtraction leaves, so these
 * roll-ups lose nothing and take the room of what they replace. One instance serves tile after
 * tile, on one thread.
 */
public final class TileRollup {
  public static final int SUBTREE = Motions.STILL;

  private static final int MOTION_MASK = (1 << Motions.BITS) - 1;

  private final int k;
  private final int nodes;

  /** For each node. The root's parent is a spare place after the last node. */
  private final int[] parents;

  private final int[] weights;
  private final IntList keys = new IntArrayList();
  private final IntList values = new IntArrayList();

  public TileRollup(ReferenceFrame frame) {
    Grid grid = frame.grid();
    k = frame.k();
    nodes = grid.regionsPerTile();
    parents = new int[nodes];
    weights = new int[nodes + 1];
    for (int level = 0; level <= grid.topLevel(); level++) {
      for (int index = 0; index < grid.regionsPerTile(level); index++) {
        parents[grid.node(level, index)] = grid.node(level + 1, index / 4);
      }
    }
  }

  /** As {@link CloakedObjects#key}, within a tile. */
  public static int key(int node, int motion) {
    return (int) CloakedObjects.key(node, motion);
  }

  /** Every key of a tile is below this. */
  public static int keyLimit(Grid grid) {
    return key(grid.regionsPerTile(), 0);
  }

  /** Rolls up a run of objects that are all of one tile, and gives the tile's value. */
  public int rollUp(int tile, CloakedObjects objects, int from, int to) {
    long base = (long) tile * nodes;
    Arrays.fill(weights, 0);
    keys.clear();
    values.clear();
    for (int i = from; i < to; i++) {
      weights[(int) (objects.region(i) - base)] += objects.weight(i) / k;
    }
    int next = from;
    for (int node = 0; node < nodes; node++) {
      if (weights[node] == 0) {
        continue;
      }
      weights[parents[node]] += weights[node];
      keys.add(key(node, SUBTREE));
      values.add(weights[node]);
      for (; next < to && objects.region(next) == base + node; next++) {
        if (objects.motion(next) != Motions.STILL) {
          keys.add(key(node, objects.motion(next)));
          values.add(objects.weight(next) / k);
        }
      }
    }
    return weights[nodes];
  }

  /** The rising keys of the last roll-up. */
  public IntList keys() {
    return keys;
  }

  public IntList values() {
    return values;
  }

  /** An entry's key among the objects of all tiles. */
  public long objectKey(int tile, int key) {
    return CloakedObjects.key((long) tile * nodes, 0) + key;
  }

  /**
   * The key of the subtree that holds an entry. Subtracting every entry from its holder leaves the
   * still weights. The root's holder is past all keys.
   */
  public int holder(int key) {
    int node = key >> Motions.BITS;
    return key((key & MOTION_MASK) == SUBTREE ? parents[node] : node, SUBTREE);
  }
}
