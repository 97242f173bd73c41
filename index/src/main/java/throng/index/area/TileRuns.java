package throng.index.area;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import throng.index.series.KeyedTable;

/** A set of tiles, as runs of numbers. Its size follows the outline, not the ground within. */
final class TileRuns {
  /** Rising: the first tile of each run, and the tile after its last. */
  private final IntArrayList bounds = new IntArrayList();

  /** Adds the tiles {@code [from, to)}, which are after all others. */
  void add(int from, int to) {
    if (!bounds.isEmpty() && bounds.topInt() == from) {
      bounds.popInt();
    } else {
      bounds.add(from);
    }
    bounds.add(to);
  }

  void forEach(IntConsumer visitor) {
    for (int run = 0; run < bounds.size(); run += 2) {
      IntStream.range(bounds.getInt(run), bounds.getInt(run + 1)).forEach(visitor);
    }
  }

  /** Visits the entries of a table whose keys it holds, skipping ahead in each by the other. */
  void forEach(KeyedTable byTile, IntConsumer visitor) {
    int run = 0;
    while (run < bounds.size()) {
      int entry = byTile.ceiling(bounds.getInt(run));
      int end = bounds.getInt(run + 1);
      for (; entry < byTile.size() && byTile.key(entry) < end; entry++) {
        visitor.accept(entry);
      }
      run = entry == byTile.size() ? bounds.size() : runAfter(byTile.key(entry));
    }
  }

  /** Where in the bounds the first run starts that ends after a tile. */
  private int runAfter(int tile) {
    int found = Arrays.binarySearch(bounds.elements(), 0, bounds.size(), tile);
    return (found < 0 ? -found - 1 : found + 1) & ~1;
  }
}
