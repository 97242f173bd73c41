package throng.checker.scan;

import org.jspecify.annotations.Nullable;

/**
 * Whether an area's count is complete, and its coverage before that is withheld for its doubt.
 *
 * @param complete null if that is not known
 * @param value NaN if the epoch has none
 * @param doubt as a share of the most with which a coverage is given
 * @param fallen whether many phones have just gone, with no fault
 */
public record ScanCoverage(@Nullable Boolean complete, double value, double doubt, boolean fallen) {
  /** In a smaller area, the holdback may hide more than 0.02. */
  public static final int FEWEST_PHONES = 8_000;

  static final ScanCoverage NONE = new ScanCoverage(null, Double.NaN, 0);
  static final ScanCoverage FALLEN = new ScanCoverage(null, Double.NaN, 0, true);

  /** A gateway measures a circle's shares in another way, and so gets a doubt within this share. */
  private static final double CLOSE_CALL = 0.1;

  ScanCoverage(@Nullable Boolean complete, double value, double doubt) {
    this(complete, value, doubt, false);
  }

  public boolean isComplete() {
    return Boolean.TRUE.equals(complete);
  }

  public boolean isShort() {
    return Boolean.FALSE.equals(complete);
  }

  /** What an answer says; NaN for null. */
  public double stated() {
    return doubt > 1 ? Double.NaN : value;
  }

  boolean mayBeWithheld() {
    return doubt > 1 - CLOSE_CALL;
  }

  /** Whether a gateway may give the number. */
  public boolean mayBeStated() {
    return doubt <= 1 + CLOSE_CALL;
  }

  /** That of a window. */
  ScanCoverage and(ScanCoverage other) {
    ScanCoverage worse = isShort() || other.isComplete() ? this : other;
    return new ScanCoverage(
        worse.complete,
        Math.min(value, other.value),
        Math.max(doubt, other.doubt),
        fallen || other.fallen);
  }

  /** That of a window which also has a gap. */
  ScanCoverage withGap() {
    return isComplete() ? new ScanCoverage(null, value, doubt) : this;
  }
}
