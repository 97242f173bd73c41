package throng.model;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.model.flows.FlowPairs;

/**
 * Cuts an epoch into partitions, and numbers them.
 *
 * <p>Squares of 64 cells a side, which are whole tiles, are dealt out in a square pattern: a small
 * area meets few partitions, and each gets some of the city centre and some of the outskirts.
 * Version 1 has partitions 0 to 15. Version 2 has 16, 64 or 256 from 16 on, by the size of the
 * service area, and its named places from 1,024 on.
 */
public final class Partitions {
  private static final int SQUARE_LEVEL = 6;
  private static final int SMALL_PATTERN = 4;
  private static final int LARGE_PATTERN = 16;

  /** The most cells with the small pattern, about 145 km square, and with the middle one. */
  private static final long SMALL_CELLS = 1L << 21;

  private static final long MIDDLE_CELLS = 1L << 24;

  /** Version 1's partitions are those below this. */
  public static final int COUNT = SMALL_PATTERN * SMALL_PATTERN;

  /** Every partition of cells is below this. */
  public static final int CELLS_END = COUNT + LARGE_PATTERN * LARGE_PATTERN;

  /**
   * From cluster version 7, the parts of hours of flows are from here, and those of days follow.
   */
  public static final int FIRST_OF_FLOWS = 512;

  public static final int FLOWS_END = FIRST_OF_FLOWS + 2 * FlowPairs.PARTS;

  public static final int FIRST_OF_PLACES = 1024;
  public static final int PLACES_PER_PARTITION = 1024;

  /** Takes how many tiles of some run belong to a partition. */
  @FunctionalInterface
  public interface TileCounter {
    void add(int partition, int tiles);
  }

  private Partitions() {}

  /** The partitions of a grid's cells, in order. */
  public static List<Integer> cells(Grid grid) {
    return IntStream.range(first(grid), first(grid) + pattern(grid) * pattern(grid))
        .boxed()
        .toList();
  }

  /** Whether a partition is one of a grid's {@link #cells}. */
  public static boolean isOf(Grid grid, int partition) {
    return partition >= first(grid) && partition < first(grid) + pattern(grid) * pattern(grid);
  }

  public static int ofPlace(int placeId) {
    return FIRST_OF_PLACES + (placeId - 1) / PLACES_PER_PARTITION;
  }

  public static boolean holdsCells(int partition) {
    return partition < CELLS_END;
  }

  public static boolean holdsFlows(int partition) {
    return partition >= FIRST_OF_FLOWS && partition < FLOWS_END;
  }

  public static boolean holdsPlaces(int partition) {
    return partition >= FIRST_OF_PLACES;
  }

  /** The version of the formats that has a partition. */
  public static int version(int partition) {
    return partition < COUNT ? 1 : 2;
  }

  public static int ofTile(Grid grid, int tile) {
    long global = grid.globalTile(tile);
    return firstInRow(grid, global) + (((int) global >> squareShift(grid)) & (pattern(grid) - 1));
  }

  /** Deals out the tiles {@code [from, to)} of one row, in a time that does not grow with them. */
  public static void count(Grid grid, int from, int to, TileCounter counter) {
    long global = grid.globalTile(from);
    int first = firstInRow(grid, global);
    int pattern = pattern(grid);
    int side = 1 << squareShift(grid);
    int start = Math.floorMod((int) global, side * pattern);
    for (int column = 0; column < pattern; column++) {
      int tiles =
          before(start + to - from, column, side, pattern) - before(start, column, side, pattern);
      if (tiles > 0) {
        counter.add(first + column, tiles);
      }
    }
  }

  /** An epoch's objects as one block for each partition, in order. */
  public static List<Block> split(Grid grid, long epoch, CloakedObjects objects) {
    List<Integer> partitions = cells(grid);
    List<CloakedObjects.Builder> parts =
        Stream.generate(CloakedObjects.Builder::new).limit(partitions.size()).toList();
    for (int i = 0; i < objects.size(); i++) {
      parts
          .get(ofTile(grid, grid.tile(objects.region(i))) - first(grid))
          .add(objects.keys().get(i), objects.weight(i));
    }
    return partitions.stream()
        .map(partition -> new Block(epoch, partition, parts.get(partition - first(grid)).build()))
        .toList();
  }

  /** Undoes {@link #split}. */
  public static CloakedObjects join(List<Block> blocks) {
    record Entry(long key, int weight) {}
    Entry[] all =
        blocks.stream()
            .map(Block::objects)
            .flatMap(
                part ->
                    IntStream.range(0, part.size())
                        .mapToObj(i -> new Entry(part.keys().get(i), part.weight(i))))
            .toArray(Entry[]::new);
    Arrays.sort(all, Comparator.comparingLong(Entry::key));
    CloakedObjects.Builder joined = new CloakedObjects.Builder();
    for (Entry object : all) {
      joined.add(object.key, object.weight);
    }
    return joined.build();
  }

  /** How many of a row's first {@code tiles} tiles fall in one column of the pattern. */
  private static int before(int tiles, int column, int side, int pattern) {
    int period = side * pattern;
    return tiles / period * side + Math.max(0, Math.min(side, tiles % period - column * side));
  }

  private static int firstInRow(Grid grid, long globalTile) {
    int row = (int) (globalTile >> Integer.SIZE) >> squareShift(grid);
    return first(grid) + (row & (pattern(grid) - 1)) * pattern(grid);
  }

  private static int squareShift(Grid grid) {
    return SQUARE_LEVEL - grid.topLevel();
  }

  private static int first(Grid grid) {
    return grid.version() == 1 ? 0 : COUNT;
  }

  private static int pattern(Grid grid) {
    long cells = (long) grid.tiles() * grid.regionsPerTile(0);
    if (grid.version() == 1 || cells <= SMALL_CELLS) {
      return SMALL_PATTERN;
    }
    return cells <= MIDDLE_CELLS ? 2 * SMALL_PATTERN : LARGE_PATTERN;
  }
}
