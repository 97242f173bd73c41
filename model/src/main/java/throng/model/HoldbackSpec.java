package throng.model;

/**
 * How many of a count's users are held back: a secret number, normal with this mean and deviation,
 * rounded, and clipped to 0 and {@link #most}. The mean is several deviations, since a weight
 * released with nobody held back can prove that one more phone is there.
 *
 * <p>These constants are part of version 2's rules: estimates of stored data depend on them.
 */
public record HoldbackSpec(double mean, double sd) {
  /** For the objects without a vector. */
  public static final HoldbackSpec STILL = new HoldbackSpec(80, 15);

  /** For the objects with a vector. Nobody lingers in one, so less noise hides as much. */
  public static final HoldbackSpec MOVING = new HoldbackSpec(54, 12);

  /** Under the {@code holdback} setting. */
  public HoldbackSpec scaled(double holdback) {
    return holdback == 1 ? this : new HoldbackSpec(mean * holdback, sd * holdback);
  }

  /** The most that are ever held back. */
  public int most() {
    return (int) Math.round(2 * mean);
  }

  /** The number held back at so many deviations from the mean. */
  public int at(double deviations) {
    return (int) Math.max(0, Math.min(most(), Math.round(mean + sd * deviations)));
  }
}
