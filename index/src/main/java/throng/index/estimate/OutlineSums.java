package throng.index.estimate;

import java.util.Arrays;

/**
 * Every {@link OutlineSum} for each of some rows, which are epochs or a heat map's cells. They are
 * in {@link TileEstimator#PARTS}.
 */
public final class OutlineSums {
  private final long[][] columns;

  /** All zero. */
  public OutlineSums(int rows) {
    columns = new long[OutlineSum.ALL.size()][rows];
  }

  /** The array itself, by row. */
  @SuppressWarnings("EnumOrdinal") // It is only an index here.
  public long[] column(OutlineSum sum) {
    return columns[sum.ordinal()];
  }

  /** Adds a row of other sums to one of these. */
  public void add(int row, OutlineSums other, int itsRow) {
    for (int sum = 0; sum < columns.length; sum++) {
      columns[sum][row] += other.columns[sum][itsRow];
    }
  }

  public void clear() {
    for (long[] column : columns) {
      Arrays.fill(column, 0);
    }
  }

  double get(OutlineSum sum, int row) {
    return column(sum)[row] / TileEstimator.PARTS;
  }
}
