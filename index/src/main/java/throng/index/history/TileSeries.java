package throng.index.history;

import java.util.Arrays;
import java.util.function.Consumer;
import throng.index.area.TileCover;
import throng.index.series.PackedTable;

/** A tile in epochs that follow each other. Few weights change from one to the next. */
final class TileSeries extends SampledTile {
  private final PackedTable byNode;

  TileSeries(int leftOver, PackedTable byNode) {
    super(leftOver);
    this.byNode = byNode;
  }

  @Override
  public int heapBytes() {
    return byNode.heapBytes();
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
  void addTo(long[] sums, Consumer<TileCover.TermVisitor> terms) {
    long[] changes = new long[sums.length];
    terms.accept(
        (node, factor, min, max) -> {
          int entry = factor == 0 ? -1 : byNode.find(node);
          if (entry >= 0) {
            byNode.reader(entry).addTo(changes, factor);
          }
        });
    long sum = 0;
    for (int i = 0; i < sums.length; i++) {
      sum += changes[i];
      sums[i] += sum;
    }
  }
}
