package throng.index.counts;

/**
 * An estimated number of phones.
 *
 * @param sd the deviation of a normal error whose 90% range is as wide as this one's
 */
public record Approximation(double value, double sd) {
  /** The sum with one whose error is independent. */
  public Approximation plus(Approximation other) {
    return new Approximation(value + other.value, Math.sqrt(sd * sd + other.sd * other.sd));
  }

  /** What is left once a part of this number, with its error, is taken out. */
  public Approximation without(Approximation part) {
    return new Approximation(
        Math.max(0, value - part.value), Math.sqrt(Math.max(0, sd * sd - part.sd * part.sd)));
  }

  public Approximation times(double factor) {
    return new Approximation(value * factor, sd * factor);
  }
}
