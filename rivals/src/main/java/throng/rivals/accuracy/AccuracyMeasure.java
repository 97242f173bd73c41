package throng.rivals.accuracy;

/** What {@link PastTrial} samples. Errors are signed percentages of the truth. */
enum AccuracyMeasure {
  PRESENT,
  /** {@code max - min} of people present, as a percentage of the truth. */
  WIDTH,
  VISITS,
  /** People present at the end of the window, by straight lines from its start. */
  STRAIGHT_LINES,
  DISTINCT,
  /** 1 or 0. */
  DISTINCT_OUT_OF_BOUNDS,
  OBJECTS,
  /** The percentage of all phones that is refused as sparse. */
  REFUSED,
  /** The percentage of all phones whose object has a vector. */
  WITH_VECTOR
}
