package throng.index.history;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntBinaryOperator;
import throng.index.area.TileCover;
import throng.index.series.PackedTable;

/** A tile in epochs that follow each other. Few weights change from one to the next. */
final class TileSeries extends SampledTile {
  private final PackedTable byNode;

  /** By entry: the most that its weight varies by in any five minutes, and its mean. */
  private final int[] swings;

  private final int[] means;

  /** Takes some rising nodes' weights, by entry and position, and the epochs in five minutes. */
  TileSeries(int leftOver, int[] nodes, int size, int perSlot, IntBinaryOperator weights) {
    super(leftOver);
    byNode = PackedTable.of(nodes, size, weights);
    swings = new int[nodes.length];
    means = new int[nodes.length];
    int[] values = new int[size];
    for (int entry = 0; entry < nodes.length; entry++) {
      byNode.reader(entry).values(0, values);
      long sum = 0;
      for (int from = 0; from < size; from += perSlot) {
        int least = values[Math.min(size - 1, from + perSlot)];
        int most = least;
        for (int at = from; at < Math.min(size, from + perSlot); at++) {
          least = Math.min(least, values[at]);
          most = Math.max(most, values[at]);
          sum += values[at];
        }
        swings[entry] = Math.max(swings[entry], most - least);
      }
      means[entry] = (int) ((sum + size / 2) / size);
    }
  }

  @Override
  public int heapBytes() {
    return byNode.heapBytes() + 2 * Integer.BYTES * byNode.size();
  }

  @Override
  boolean has(int node) {
    return byNode.find(node) >= 0;
  }

  @Override
  void get(int node, int[] positions, int[] into, int from) {
    int entry = byNode.find(node);
    if (entry < 0) {
      Arrays.fill(into, from, from + positions.length, 0);
      return;
    }
    int[] places = new int[positions.length];
    Arrays.setAll(places, i -> from + i);
    byNode.reader(entry).valuesAt(positions, places, into);
    for (int at : places) {
      into[at] = Math.max(0, into[at] - leftOver);
    }
  }

  @Override
  void addTo(RoughSum sum, Consumer<TileCover.TermVisitor> terms) {
    terms.accept(
        (node, factor, min, max) -> {
          int entry = factor == 0 ? -1 : byNode.find(node);
          if (entry < 0) {
            return;
          }
          if (Math.abs(factor) * swings[entry] < sum.negligible) {
            sum.changes[0] += factor * means[entry];
          } else {
            byNode.reader(entry).addTo(sum.changes, factor);
          }
        });
  }
}
