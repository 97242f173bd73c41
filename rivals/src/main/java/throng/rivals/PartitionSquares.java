package throng.rivals;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import throng.index.geometry.Rectangle;
import throng.model.Block;
import throng.model.Grid;

/**
 * Deals a country's tiles out to 256 partitions in squares of any size. Larger squares make a
 * question's partitions fewer, and the largest partition larger.
 */
final class PartitionSquares {
  private static final int PATTERN = 16;

  private final Grid grid;
  private final int tilesAcross;
  private final long[] objects = new long[PATTERN * PATTERN];

  PartitionSquares(Grid grid, int tilesAcross, List<Block> epoch) {
    this.grid = grid;
    this.tilesAcross = tilesAcross;
    for (Block block : epoch) {
      for (int i = 0; i < block.objects().size(); i++) {
        objects[partition(grid.tile(block.objects().region(i)))]++;
      }
    }
  }

  /** A Markdown row: the largest partition's share, and what some rectangles need, one and all. */
  String row(List<Rectangle> reaches) {
    List<BitSet> needed = reaches.stream().map(this::partitions).toList();
    BitSet all = new BitSet();
    needed.forEach(all::or);
    return "| %d | %.1f%% | %.0f | %.0f%% | %.0f%% |"
        .formatted(
            tilesAcross,
            percent(Arrays.stream(objects).max().orElseThrow()),
            needed.stream().mapToInt(BitSet::cardinality).average().orElseThrow(),
            needed.stream().mapToDouble(this::percent).average().orElseThrow(),
            percent(all));
  }

  private double percent(BitSet partitions) {
    return percent(partitions.stream().mapToLong(partition -> objects[partition]).sum());
  }

  private double percent(long some) {
    return 100.0 * some / Arrays.stream(objects).sum();
  }

  private BitSet partitions(Rectangle reach) {
    BitSet found = new BitSet();
    for (int row = grid.tileRowAt(reach.south()); row <= grid.tileRowAt(reach.north()); row++) {
      IntStream.rangeClosed(grid.tileInRow(row, reach.west()), grid.tileInRow(row, reach.east()))
          .forEach(tile -> found.set(partition(tile)));
    }
    return found;
  }

  private int partition(int tile) {
    long global = grid.globalTile(tile);
    return square((int) (global >> Integer.SIZE)) * PATTERN + square((int) global);
  }

  private int square(int tiles) {
    return Math.floorMod(Math.floorDiv(tiles, tilesAcross), PATTERN);
  }
}
