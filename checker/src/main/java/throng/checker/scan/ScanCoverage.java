package throng.checker.scan;

/**
 * An area's coverage, before it is withheld for its doubt.
 *
 * @param value NaN if the epoch has none
 */
public record ScanCoverage(double value, double doubt) {
  /** In a smaller area, the holdback may hide more than 0.02. */
  public static final int FEWEST_PHONES = 8_000;

  static final ScanCoverage NONE = new ScanCoverage(Double.NaN, 0);

  private static final double MOST_DOUBT = 0.01;

  /** A gateway measures a circle's shares in another way, and so gets a doubt within this share. */
  private static final double CLOSE_CALL = 0.1;

  /** What an answer says; NaN for null. */
  public double stated() {
    return doubt > MOST_DOUBT ? Double.NaN : value;
  }

  boolean mayBeWithheld() {
    return doubt > MOST_DOUBT * (1 - CLOSE_CALL);
  }

  /** Whether a gateway may give the number. */
  public boolean mayBeStated() {
    return doubt <= MOST_DOUBT * (1 + CLOSE_CALL);
  }

  /** That of a window. */
  ScanCoverage and(ScanCoverage other) {
    return new ScanCoverage(Math.min(value, other.value), Math.max(doubt, other.doubt));
  }
}
