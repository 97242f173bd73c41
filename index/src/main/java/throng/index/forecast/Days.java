package throng.index.forecast;

import java.util.Arrays;
import java.util.List;

/**
 * The {@linkplain Rows rows} of an area's precedents, the latest first. They are kept by time of
 * day, which is the order that a search for analogues reads them in.
 */
final class Days {
  /**
   * One precedent's row.
   *
   * @param ago in days, or in events
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  record Day(int ago, double[] row) {}

  private final int[] ago;
  private final float[][] columns;
  private final float[] unknown;

  Days(List<Day> days) {
    ago = new int[days.size()];
    columns = new float[Experience.ROW_LENGTH][days.size()];
    unknown = new float[days.size()];
    Arrays.fill(unknown, Float.NaN);
    for (int day = 0; day < ago.length; day++) {
      ago[day] = days.get(day).ago;
      double[] row = days.get(day).row;
      for (int slot = 0; slot < row.length; slot++) {
        columns[slot][day] = (float) row[slot];
      }
    }
  }

  int size() {
    return ago.length;
  }

  int ago(int day) {
    return ago[day];
  }

  /** Each day's root in one slot. The caller must not change the array. */
  float[] column(int slot) {
    return slot < 0 || slot >= columns.length ? unknown : columns[slot];
  }
}
