package throng.index.history;

/**
 * A weighted sum of tiles' weights, for each position of a sample. It is in groups of k, times
 * {@link throng.index.geometry.Share#WHOLE}.
 */
final class RoughSum {
  /** What is added to one position alone. */
  final long[] levels;

  /** What is added from a position on. */
  final long[] changes;

  /** A term that never moves the sum by so much within five minutes may be taken as steady. */
  final long negligible;

  RoughSum(int size, long negligible) {
    levels = new long[size];
    changes = new long[size];
    this.negligible = negligible;
  }

  double[] times(double unit) {
    double[] sums = new double[levels.length];
    long changed = 0;
    for (int i = 0; i < sums.length; i++) {
      changed += changes[i];
      sums[i] = unit * (levels[i] + changed);
    }
    return sums;
  }
}
