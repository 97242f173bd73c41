package throng.index.prediction;

import java.util.Collection;
import java.util.function.IntConsumer;
import throng.index.geometry.OverlapTimes;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Grid;

/**
 * One epoch's objects, sorted by motion class and then by the square <em>bucket</em> of the grid
 * that they lie in, with the weight of each bucket. A bucket is one tile, or several small ones.
 */
final class ObjectBuckets {
  private static final int SMALLEST_LEVEL = 4;

  final int[] west;
  final int[] south;
  final int[] east;
  final int[] north;
  final int[] weight;

  private final Grid grid;
  private final int level;
  private final int columns;
  private final int rows;
  private final int[] starts;
  private final int[] sums;

  ObjectBuckets(ReferenceFrame frame, Collection<Block> blocks) {
    grid = frame.grid();
    level = Math.max(SMALLEST_LEVEL, grid.topLevel());
    columns = ((grid.columns() - 1) >> level) + 1;
    rows = ((grid.rows() - 1) >> level) + 1;
    sums = new int[frame.motions().size() * rows * columns];
    starts = new int[sums.length + 1];
    for (Block block : blocks) {
      for (int i = 0; i < block.objects().size(); i++) {
        starts[bucketOf(block.objects(), i)]++;
      }
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    int size = starts[sums.length];
    west = new int[size];
    south = new int[size];
    east = new int[size];
    north = new int[size];
    weight = new int[size];
    blocks.forEach(block -> place(block.objects()));
  }

  /** Fills each bucket from its end, which leaves {@code starts} at its start. */
  private void place(CloakedObjects objects) {
    for (int i = 0; i < objects.size(); i++) {
      int bucket = bucketOf(objects, i);
      int at = --starts[bucket];
      Box box = grid.box(objects.region(i));
      west[at] = box.west();
      south[at] = box.south();
      east[at] = box.east();
      north[at] = box.north();
      weight[at] = objects.weight(i);
      sums[bucket] += objects.weight(i);
    }
  }

  private int bucketOf(CloakedObjects objects, int i) {
    int tile = grid.tile(objects.region(i));
    int shift = level - grid.topLevel();
    int row = (tile / grid.tileColumns()) >> shift;
    return (objects.motion(i) * rows + row) * columns + ((tile % grid.tileColumns()) >> shift);
  }

  /** Visits each bucket of a class that holds something, and may meet the target on its way. */
  void forEach(int motion, OverlapTimes overlap, IntConsumer visitor) {
    int lastRow = rowAt(overlap.northmost());
    for (int row = rowAt(overlap.southmost()); row <= lastRow; row++) {
      if (!overlap.meetsRow(grid.rowEdge(row << level), grid.rowEdge((row + 1) << level))) {
        continue;
      }
      int base = (motion * rows + row) * columns;
      int last = base + columnAt(overlap.eastmostInRow());
      for (int bucket = base + columnAt(overlap.westmostInRow()); bucket <= last; bucket++) {
        if (sums[bucket] != 0) {
          visitor.accept(bucket);
        }
      }
    }
  }

  Box box(int bucket) {
    int column = bucket % columns;
    int row = bucket / columns % rows;
    return new Box(
        grid.columnEdge(column << level),
        grid.rowEdge(row << level),
        grid.columnEdge((column + 1) << level),
        grid.rowEdge((row + 1) << level));
  }

  int sum(int bucket) {
    return sums[bucket];
  }

  /** The first object of a bucket. */
  int start(int bucket) {
    return starts[bucket];
  }

  /** The object after a bucket's last. */
  int end(int bucket) {
    return starts[bucket + 1];
  }

  private int columnAt(double x) {
    return grid.columnAt((int) Math.max(0, x)) >> level;
  }

  private int rowAt(double y) {
    return grid.rowAt((int) Math.max(0, y)) >> level;
  }
}
