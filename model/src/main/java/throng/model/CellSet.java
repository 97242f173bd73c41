package throng.model;

import java.util.Arrays;

/**
 * Some cells of a grid, as {@link Grid#cellAt} numbers them.
 *
 * @param edges in turn, the first cell of a run of them and the first after it
 */
@SuppressWarnings("ArrayRecordComponent")
public record CellSet(long[] edges) {
  public boolean contains(long cell) {
    return edgesUpTo(cell) % 2 == 1;
  }

  /** Whether it has all or none of the cells from one through another. */
  public boolean allOrNone(long first, long last) {
    return edgesUpTo(first) == edgesUpTo(last);
  }

  private int edgesUpTo(long cell) {
    int found = Arrays.binarySearch(edges, cell);
    return found >= 0 ? found + 1 : -found - 1;
  }
}
