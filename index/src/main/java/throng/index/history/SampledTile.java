package throng.index.history;

import java.util.function.Consumer;
import throng.index.area.TileCover;
import throng.index.series.TileRollup;

/**
 * One tile's {@linkplain TileRollup subtree weights} in a sample of epochs, each of which is known
 * by its position in the sample. Threads may share it.
 *
 * <p>A region that released anything also passed about a leftover up. So each weight but 0 is kept
 * with that added, and an area's people are then roughly a weighted sum of these numbers.
 */
public abstract sealed class SampledTile permits TileWeights, TileSeries {
  /** In groups of k. */
  final int leftOver;

  SampledTile(int leftOver) {
    this.leftOver = leftOver;
  }

  public abstract int heapBytes();

  /** False only if the node's weight is 0 in every epoch. */
  abstract boolean has(int node);

  /** Puts a node's weights at some rising positions into an array, from an index on. */
  abstract void get(int node, int[] positions, int[] into, int from);

  /** Adds each term's weight and leftover, times its factor, to each position's sum. */
  abstract void addTo(RoughSum sum, Consumer<TileCover.TermVisitor> terms);
}
