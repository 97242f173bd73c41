package throng.index.prediction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import throng.index.estimate.SubtreeWeights;
import throng.index.geometry.OverlapTimes;
import throng.index.series.KeyedTable;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.TileCells;

/**
 * One block's objects, in a <em>bucket</em> for each tile and motion class that has any, with the
 * weight of each bucket. Its keys are those tiles. It is immutable, and takes six bytes an object.
 */
public final class ObjectBuckets extends KeyedTable {
  /** A column or row within a tile fits in so many bits. */
  private static final int SIDE_BITS = 6;

  private static final int SIDE_MASK = (1 << SIDE_BITS) - 1;
  private static final int BYTES_WHEN_EMPTY = 200;
  private static final int BYTES_PER_BOX = 36;

  /** Takes an object's served region at the reference time. */
  @FunctionalInterface
  interface ObjectVisitor {
    void visit(double west, double south, double east, double north, int weight);
  }

  /** Takes a bucket whose objects may meet a target. */
  @FunctionalInterface
  interface BucketVisitor {
    void visit(int motion, OverlapTimes overlap, Bucket bucket);
  }

  /** The objects of one tile and motion class. */
  final class Bucket {
    private final TileCells cells;
    private final Box box;
    private final int number;

    private Bucket(TileCells cells, Box box, int number) {
      this.cells = cells;
      this.box = box;
      this.number = number;
    }

    /** The tile. */
    Box box() {
      return box;
    }

    int partition() {
      return partition;
    }

    int size() {
      return starts[number + 1] - starts[number];
    }

    int weight() {
      return sums[number];
    }

    void forEach(ObjectVisitor visitor) {
      for (int i = starts[number], end = starts[number + 1]; i < end; i++) {
        int column = squares[i] & SIDE_MASK;
        int row = squares[i] >> SIDE_BITS & SIDE_MASK;
        int side = 1 << (squares[i] >> (2 * SIDE_BITS));
        visitor.visit(
            cells.columnEdge(column),
            cells.rowEdge(row),
            cells.columnEdge(column + side),
            cells.rowEdge(row + side),
            weights[i]);
      }
    }
  }

  private final Grid grid;
  private final long epoch;
  private final int partition;

  /** By tile: a bit for each class that has a bucket, and the first of them. */
  private final long[] classes;

  private final int[] firstBuckets;
  private final Box[] boxes;

  /** By bucket. */
  private final int[] starts;

  private final int[] sums;

  /** By object: its region's level, row and column within the tile. */
  private final short[] squares;

  private final int[] weights;

  public ObjectBuckets(Grid grid, Block block) {
    super(tiles(grid, block.objects()));
    this.grid = grid;
    epoch = block.epoch();
    partition = block.partition();
    CloakedObjects objects = block.objects();
    classes = new long[size()];
    firstBuckets = new int[size()];
    boxes = new Box[size()];
    Arrays.setAll(boxes, entry -> grid.cellsOf(key(entry)).box(0, 0, 1 << grid.topLevel()));
    squares = new short[objects.size()];
    weights = new int[objects.size()];
    IntList bucketStarts = new IntArrayList();
    int[] next = new int[1 << Motions.BITS];
    int to = 0;
    for (int entry = 0; entry < size(); entry++) {
      int from = to;
      long first = grid.region(key(entry), 0, 0);
      Arrays.fill(next, 0);
      for (; to < objects.size() && objects.region(to) < first + grid.regionsPerTile(); to++) {
        next[objects.motion(to)]++;
        classes[entry] |= 1L << objects.motion(to);
      }
      firstBuckets[entry] = bucketStarts.size();
      int start = from;
      for (long left = classes[entry]; left != 0; left &= left - 1) {
        int motion = Long.numberOfTrailingZeros(left);
        int size = next[motion];
        bucketStarts.add(start);
        next[motion] = start;
        start += size;
      }
      for (int i = from; i < to; i++) {
        int at = next[objects.motion(i)]++;
        squares[at] = square(objects.region(i) - first);
        weights[at] = objects.weight(i);
      }
    }
    bucketStarts.add(objects.size());
    starts = bucketStarts.toIntArray();
    sums = new int[starts.length - 1];
    for (int bucket = 0; bucket < sums.length; bucket++) {
      for (int i = starts[bucket]; i < starts[bucket + 1]; i++) {
        sums[bucket] += weights[i];
      }
    }
  }

  public long epoch() {
    return epoch;
  }

  public int partition() {
    return partition;
  }

  public int objects() {
    return weights.length;
  }

  public int heapBytes() {
    return BYTES_WHEN_EMPTY
        + size() * (2 * Integer.BYTES + Long.BYTES + BYTES_PER_BOX)
        + sums.length * 2 * Integer.BYTES
        + objects() * (Short.BYTES + Integer.BYTES);
  }

  /** Visits each bucket of some classes, a bit each, that may meet the target on its way. */
  void forEach(Approach approach, long motions, BucketVisitor visitor) {
    int last = approach.lastTile();
    for (int entry = ceiling(approach.firstTile()); entry < size() && key(entry) <= last; entry++) {
      Box box = boxes[entry];
      TileCells cells = null;
      for (long left = classes[entry] & motions & approach.headings(box);
          left != 0;
          left &= left - 1) {
        int motion = Long.numberOfTrailingZeros(left);
        OverlapTimes overlap = approach.overlap(motion);
        if (overlap.meets(box.west(), box.south(), box.east(), box.north())) {
          int bucket = firstBuckets[entry] + Long.bitCount(classes[entry] & ((1L << motion) - 1));
          cells = cells == null ? grid.cellsOf(key(entry)) : cells;
          visitor.visit(motion, overlap, new Bucket(cells, box, bucket));
        }
      }
    }
  }

  /** The weights of the tile at an entry, over k. */
  SubtreeWeights subtreeWeights(int entry, int k) {
    int[] own = new int[grid.regionsPerTile()];
    TileCells cells = grid.cellsOf(key(entry));
    int end = starts[firstBuckets[entry] + Long.bitCount(classes[entry])];
    for (int i = starts[firstBuckets[entry]]; i < end; i++) {
      long corner =
          grid.nearestCell(
              cells.columnEdge(squares[i] & SIDE_MASK),
              cells.rowEdge(squares[i] >> SIDE_BITS & SIDE_MASK));
      own[(int) (grid.regionOfCell(corner, squares[i] >> (2 * SIDE_BITS)) % own.length)] +=
          weights[i] / k;
    }
    return SubtreeWeights.of(grid, own);
  }

  private short square(long node) {
    return (short)
        ((grid.level(node) << SIDE_BITS | grid.rowInTile(node)) << SIDE_BITS
            | grid.columnInTile(node));
  }

  private static int[] tiles(Grid grid, CloakedObjects objects) {
    IntList tiles = new IntArrayList();
    long nextTile = 0;
    for (int i = 0; i < objects.size(); i++) {
      if (objects.region(i) >= nextTile) {
        int tile = grid.tile(objects.region(i));
        tiles.add(tile);
        nextTile = grid.region(tile + 1, 0, 0);
      }
    }
    return tiles.toIntArray();
  }
}
