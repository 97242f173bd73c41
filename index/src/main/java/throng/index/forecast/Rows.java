package throng.index.forecast;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/**
 * Arithmetic on <i>rows</i>: the square roots of an area's people at five-minute steps, with NaN
 * where they are not known. In roots, chance is about the same size for any crowd.
 */
final class Rows {
  private Rows() {}

  /** Straight between its two neighbours. */
  static double at(double[] row, double position) {
    int before = (int) Math.floor(position);
    return between(at(row, before), at(row, before + 1), position - before);
  }

  static double at(double[] row, int index) {
    return index < 0 || index >= row.length ? Double.NaN : row[index];
  }

  /** The second has no say at a share of 0, even if it is not known. */
  static double between(double first, double second, double share) {
    return share == 0 ? first : first + share * (second - first);
  }

  /** The median of the first so many, which it sorts; NaN of none. */
  static double median(double[] values, int count) {
    Arrays.sort(values, 0, count);
    return count == 0 ? Double.NaN : (values[(count - 1) / 2] + values[count / 2]) / 2;
  }

  /** The median of those that are not NaN. */
  static double medianOfKnown(DoubleStream values) {
    double[] known = values.filter(Double::isFinite).toArray();
    return median(known, known.length);
  }

  static double orZero(double value) {
    return Double.isNaN(value) ? 0 : value;
  }

  static double square(double value) {
    return value * value;
  }
}
