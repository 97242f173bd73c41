package throng.rivals.accuracy;

import throng.gateway.answer.Estimate;

/** What the trials sample. */
enum AccuracyMeasure {
  /** An estimate's signed error, as a percentage of the truth. */
  ERROR,
  /** The same for {@code count}. */
  COUNT_ERROR,
  /** 100 if the estimate's range holds the truth, and otherwise 0. */
  IN_RANGE,
  /** The range's width, as a percentage of the truth. */
  WIDTH,
  /** The two sides of a ratio, which is that of their sums. */
  PART,
  WHOLE;

  static void addRange(
      Samples<AccuracyMeasure> samples, String group, Estimate estimate, int truth) {
    samples.add(group, IN_RANGE, estimate.low() <= truth && truth <= estimate.high() ? 100 : 0);
    samples.add(group, WIDTH, 100.0 * (estimate.high() - estimate.low()) / Math.max(1, truth));
  }

  static void addRatio(Samples<AccuracyMeasure> samples, String group, double part, double whole) {
    samples.add(group, PART, part);
    samples.add(group, WHOLE, whole);
  }

  static double ratio(Samples<AccuracyMeasure> samples, String group) {
    return samples.sum(group, PART) / samples.sum(group, WHOLE);
  }

  static double inRange(Samples<AccuracyMeasure> samples, String group) {
    return samples.sum(group, IN_RANGE) / samples.count(group, IN_RANGE);
  }
}
