package throng.index.estimate;

import throng.index.counts.Approximation;

/**
 * Estimator 3's calibration: how far a range must reach to hold 93% of areas, of any size, density
 * or blur. Each table is linear between its entries, and level beyond them. Closed answers rest on
 * the numbers; journal/estimator-3.md has how they were found.
 */
final class RangeTable {
  /** The rows are areas of these breadths. */
  private static final double[] METRES = {250, 500, 1000, 2000, 4000};

  /** The columns are these values, in units of the crowd that one holdback hides. */
  private static final double[] CROWDS = {0.25, 1, 3, 10, 30};

  private static final double[][] BELOW = {
    {1.5, 1.15, 1, 1, 1},
    {1.4, 1.15, 1.12, 1, 1},
    {1.5, 1.4, 1.12, 1.06, 1.04},
    {1.3, 1.3, 1.3, 1.08, 1.1},
    {1.2, 1.2, 1.2, 1.2, 1.08},
  };

  private static final double[][] ABOVE = {
    {1, 1, 1, 1, 1},
    {1, 1.25, 1.25, 1.03, 1.03},
    {1, 1, 1.06, 1.06, 1.03},
    {1, 1, 1, 1.08, 1.1},
    {1, 1, 1, 1.15, 1.08},
  };

  /** The blur, over an area's breadth. */
  private static final double[] BLURRED = {0, 0.05, 0.1, 0.2, 0.4, 0.8, 1.6};

  /** The factor by which its coarse positions may be more than its phones, or fewer. */
  private static final double[] OFF_BY = {1, 1.05, 1.2, 1.46, 1.9, 2.5, 3.3};

  private RangeTable() {}

  /** Stretches the range of an area's counted positions. */
  static Approximation stretch(Approximation counted, double metres, double hidden) {
    double row = place(METRES, metres);
    double column = place(CROWDS, counted.value() / hidden);
    return new Approximation(
        counted.value(),
        counted.below() * at(BELOW, row, column),
        counted.above() * at(ABOVE, row, column));
  }

  static double offBy(double blurred) {
    return at(OFF_BY, place(BLURRED, blurred));
  }

  /** The index of a number among rising ones, with a fraction if it is between two. */
  private static double place(double[] rising, double number) {
    int next = 0;
    while (next < rising.length && rising[next] < number) {
      next++;
    }
    if (next == 0 || next == rising.length) {
      return Math.max(0, next - 1);
    }
    return next - (rising[next] - number) / (rising[next] - rising[next - 1]);
  }

  private static double at(double[] entries, double place) {
    int first = Math.min((int) place, entries.length - 2);
    return between(entries[first], entries[first + 1], place - first);
  }

  private static double at(double[][] rows, double row, double column) {
    int first = Math.min((int) row, rows.length - 2);
    return between(at(rows[first], column), at(rows[first + 1], column), row - first);
  }

  private static double between(double from, double to, double share) {
    return from + share * (to - from);
  }
}
