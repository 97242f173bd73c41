package throng.index.history;

import java.util.Arrays;
import java.util.List;
import throng.index.series.SeriesTable;
import throng.index.series.TileRollup;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Output;

/** Writes tiles' weights in some rising epochs, for {@link TileWeights#read}. */
final class WeightsWriter {
  private final int[] slots;
  private final int[] positions;
  private final int[] weights;
  private final int[] none;
  private final Output out;

  /** Takes the epoch of each of the tables' first {@code held} slots. */
  WeightsWriter(long[] epochs, int held, long[] wanted, Output out) {
    this.out = out;
    int[] found = new int[wanted.length];
    positions = new int[wanted.length];
    int size = 0;
    for (int slot = 0; slot < held; slot++) {
      int position = Arrays.binarySearch(wanted, epochs[slot]);
      if (position >= 0) {
        found[size] = slot;
        positions[size++] = position;
      }
    }
    slots = Arrays.copyOf(found, size);
    weights = new int[wanted.length];
    none = new int[wanted.length];
  }

  /** One tile, from its {@link TileRollup}. */
  void write(SeriesTable detail) {
    for (int entry = 0; entry < detail.size(); entry++) {
      int node = detail.key(entry) >> Motions.BITS;
      if (detail.key(entry) == TileRollup.key(node, TileRollup.SUBTREE)) {
        write(node, detail, entry);
      }
    }
    out.unsigned(0);
  }

  /** Some tiles with their whole weights alone, from a table by tile. */
  void writeTotals(Grid grid, SeriesTable totals, List<Integer> tiles) {
    for (int tile : tiles) {
      int entry = totals.find(tile);
      if (entry >= 0) {
        write(grid.node(grid.topLevel(), 0), totals, entry);
      }
      out.unsigned(0);
    }
  }

  private void write(int node, SeriesTable table, int entry) {
    table.reader(entry).valuesAt(slots, positions, weights);
    if (!Arrays.equals(weights, none)) {
      out.unsigned(node + 1L);
      for (int weight : weights) {
        out.unsigned(weight);
      }
    }
  }
}
