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

  /** By slot and then by day. One more slot, of NaN, stands for all outside the rows. */
  private final float[] roots;

  Days(List<Day> days) {
    ago = new int[days.size()];
    roots = new float[(Experience.ROW_LENGTH + 1) * ago.length];
    Arrays.fill(roots, Float.NaN);
    for (int day = 0; day < ago.length; day++) {
      ago[day] = days.get(day).ago;
      double[] row = days.get(day).row;
      for (int slot = 0; slot < row.length; slot++) {
        roots[start(slot) + day] = (float) row[slot];
      }
    }
  }

  private Days(int[] ago, float[] roots) {
    this.ago = ago;
    this.roots = roots;
  }

  int size() {
    return ago.length;
  }

  int ago(int day) {
    return ago[day];
  }

  float root(int slot, int day) {
    return roots[start(slot) + day];
  }

  /** The caller must not change the array. */
  float[] roots() {
    return roots;
  }

  /** Where a slot's {@link #roots} begin. */
  int start(int slot) {
    return (slot < 0 || slot > Experience.ROW_LENGTH ? Experience.ROW_LENGTH : slot) * ago.length;
  }

  /** The same days, some share of the way from each slot to the next. */
  Days later(double share) {
    if (share == 0) {
      return this;
    }
    float[] between = roots.clone();
    for (int at = 0; at < roots.length - ago.length; at++) {
      between[at] += (float) share * (roots[at + ago.length] - roots[at]);
    }
    return new Days(ago, between);
  }
}
