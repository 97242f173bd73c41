package throng.index.counts;

import com.google.common.base.Preconditions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Every {@link OutlineSum} for each of some rows, which are epochs or a heat map's cells. They are
 * in {@link #PARTS}.
 */
public final class OutlineSums {
  /** The sums are in these parts of one. */
  public static final double PARTS = 256;

  private final int rows;

  /** None until one is needed: predicted epochs, whole tiles and exact counts have no such sums. */
  private long @Nullable [][] columns;

  /** All zero. */
  public OutlineSums(int rows) {
    this.rows = rows;
  }

  /** True only if all are zero. */
  public boolean isUnused() {
    return columns == null;
  }

  /** The array itself, by row. */
  @SuppressWarnings("EnumOrdinal") // It is only an index here.
  public long[] column(OutlineSum sum) {
    return columns()[sum.ordinal()];
  }

  /** Adds a row of other sums to one of these. */
  public void add(int row, OutlineSums other, int itsRow) {
    long[][] theirs = other.columns;
    if (theirs != null) {
      long[][] own = columns();
      for (int sum = 0; sum < own.length; sum++) {
        own[sum][row] += theirs[sum][itsRow];
      }
    }
  }

  public void clear() {
    for (long[] column : columns()) {
      Arrays.fill(column, 0);
    }
  }

  /** Takes over the numbers of others with as many rows, which nobody may use afterwards. */
  void take(OutlineSums other) {
    Preconditions.checkState(isUnused() && rows == other.rows);
    columns = other.columns;
  }

  @SuppressWarnings("EnumOrdinal") // It is only an index here.
  public double get(OutlineSum sum, int row) {
    return columns == null ? 0 : columns[sum.ordinal()][row] / PARTS;
  }

  private long[][] columns() {
    if (columns == null) {
      // The JVM makes an array of arrays at once by a slow call.
      long[][] all = new long[OutlineSum.ALL.size()][];
      Arrays.setAll(all, sum -> new long[rows]);
      columns = all;
    }
    return columns;
  }
}
