package throng.index.places;

import throng.index.counts.Approximation;

/** The range of the number of phones that a place's counts may lack. Any of them may be away. */
record Uncounted(double low, double high) {
  static final Uncounted NONE = new Uncounted(0, 0);

  Uncounted max(Uncounted other) {
    return new Uncounted(Math.max(low, other.low), Math.max(high, other.high));
  }

  Uncounted times(double factor) {
    return new Uncounted(low * factor, high * factor);
  }

  /** The same value, in a range that holds them all being there. GPS error blurs them too. */
  Approximation widen(Approximation counted) {
    double error = StrictMath.hypot(high - low, PlaceErrors.BIAS * low);
    return counted.plus(new Approximation(0, 0, error)).plusAlike(new Approximation(0, 0, low));
  }
}
