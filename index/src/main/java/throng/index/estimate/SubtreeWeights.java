package throng.index.estimate;

import java.util.Arrays;
import throng.model.Grid;

/** One tile's weights in some epochs: for each node, of all objects in and under it, over k. */
public interface SubtreeWeights {
  /** False only if the node's weight is 0 in every epoch. */
  boolean has(int node);

  /** Fills in the node's weight in each epoch. */
  void read(int node, int[] into);

  /** One epoch's, from each node's own weight over k. It takes the array over. */
  static SubtreeWeights of(Grid grid, int[] weights) {
    for (int level = 0; level < grid.topLevel(); level++) {
      for (int index = 0; index < grid.regionsPerTile(level); index++) {
        weights[grid.node(level + 1, index / 4)] += weights[grid.node(level, index)];
      }
    }
    return new SubtreeWeights() {
      @Override
      public boolean has(int node) {
        return weights[node] > 0;
      }

      @Override
      public void read(int node, int[] into) {
        Arrays.fill(into, weights[node]);
      }
    };
  }
}
