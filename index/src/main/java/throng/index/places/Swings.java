package throng.index.places;

/**
 * How a count went up and down.
 *
 * @param base the lowest of the recent counts that a rise started from
 * @param rise the greatest rise among the recent counts
 * @param spike the most that came and then went, in all of them
 */
record Swings(double base, double rise, double spike) {
  /** Takes counts in order of time, of which any but the last may be NaN. */
  static Swings of(double[] counts, int recent) {
    double[] lowestAfter = new double[counts.length];
    double lowest = Double.POSITIVE_INFINITY;
    for (int i = counts.length - 1; i >= 0; i--) {
      lowest = counts[i] < lowest ? counts[i] : lowest;
      lowestAfter[i] = lowest;
    }
    double base = counts[counts.length - 1];
    double rise = 0;
    double spike = 0;
    double lowestBefore = Double.POSITIVE_INFINITY;
    double lowestLately = Double.POSITIVE_INFINITY;
    for (int i = 0; i < counts.length; i++) {
      if (Double.isNaN(counts[i])) {
        continue;
      }
      lowestBefore = Math.min(lowestBefore, counts[i]);
      spike = Math.max(spike, counts[i] - Math.max(lowestBefore, lowestAfter[i]));
      if (i >= counts.length - recent) {
        lowestLately = Math.min(lowestLately, counts[i]);
        if (counts[i] - lowestLately > rise) {
          rise = counts[i] - lowestLately;
          base = lowestLately;
        }
      }
    }
    return new Swings(base, rise, spike);
  }
}
