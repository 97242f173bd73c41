package throng.index.counts;

/**
 * An estimated number of phones, with a range that holds the true one nine times in ten. The range
 * may be lopsided: what was not observed widens it on the side where it could lie.
 *
 * @param below how far the range reaches under the value
 * @param above how far it reaches over it
 */
public record Approximation(double value, double below, double above) {
  public static final Approximation NOBODY = new Approximation(0, 0, 0);

  /** The normal distribution's 95th percentile. */
  public static final double REACH = 1.645;

  /** With a normal error of this deviation. */
  public static Approximation normal(double value, double sd) {
    return new Approximation(value, REACH * sd, REACH * sd);
  }

  /** The range is widened to hold the value. */
  public static Approximation between(double low, double value, double high) {
    return new Approximation(value, Math.max(0, value - low), Math.max(0, high - value));
  }

  public double low() {
    return value - below;
  }

  public double high() {
    return value + above;
  }

  /** The sum with one whose error is independent. */
  public Approximation plus(Approximation other) {
    return new Approximation(
        value + other.value,
        Math.sqrt(below * below + other.below * other.below),
        Math.sqrt(above * above + other.above * other.above));
  }

  /** The difference from one whose error is independent. */
  public Approximation minus(Approximation other) {
    return plus(between(-other.high(), -other.value, -other.low()));
  }

  /** The sum with one that errs the same way. */
  public Approximation plusAlike(Approximation other) {
    return new Approximation(value + other.value, below + other.below, above + other.above);
  }

  /** With one more independent, normal error. */
  public Approximation blurred(double sd) {
    return plus(normal(0, sd));
  }

  /** Takes a factor that is not negative. */
  public Approximation times(double factor) {
    return new Approximation(value * factor, below * factor, above * factor);
  }

  /** The same value, in a range that also holds this number. */
  public Approximation holding(double number) {
    return between(Math.min(low(), number), value, Math.max(high(), number));
  }

  /** The same value, in a range that also holds another's. */
  public Approximation holding(Approximation other) {
    return holding(other.low()).holding(other.high());
  }

  /** Another value, in a range that holds both it and this range. */
  public Approximation at(double other) {
    return between(low(), other, high());
  }

  /** The greater of two numbers. */
  public Approximation max(Approximation other) {
    return between(
        Math.max(low(), other.low()), Math.max(value, other.value), Math.max(high(), other.high()));
  }

  /** For a number that is known to lie within bounds. */
  public Approximation within(double min, double max) {
    return between(clamp(low(), min, max), clamp(value, min, max), clamp(high(), min, max));
  }

  /** From those who were counted to all, if only a share was reached. The rest may be anywhere. */
  public Approximation ofShare(double reached) {
    return holding(high() / reached);
  }

  private static double clamp(double number, double min, double max) {
    return Math.max(min, Math.min(max, number));
  }
}
