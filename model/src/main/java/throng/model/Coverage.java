package throng.model;

import org.jspecify.annotations.Nullable;

/**
 * Whether an area's count is whole, and how short it is if not.
 *
 * @param complete null if that is not known, as for every epoch before version 5
 * @param share of the area's phones that were counted; NaN if that is not known
 * @param fallen neither is known because many phones have just gone from this one epoch
 */
public record Coverage(@Nullable Boolean complete, double share, boolean fallen) {
  public static final Coverage FALLEN = new Coverage(null, Double.NaN, true);
  public static final Coverage COMPLETE = new Coverage(true, 1);

  /** The highest share that a count which is not complete is given. */
  private static final double NEARLY_ALL = 0.9999;

  public Coverage(@Nullable Boolean complete, double share) {
    this(complete, share, false);
  }

  /** A count that is not complete. Its share is never 1. */
  public static Coverage incomplete(double share) {
    return new Coverage(false, Math.min(NEARLY_ALL, share));
  }

  /** A count of which nobody has said whether it is complete. */
  public static Coverage unstated(double share) {
    return new Coverage(null, share);
  }

  public boolean isIncomplete() {
    return Boolean.FALSE.equals(complete);
  }

  /** The share, or null if it is not known. */
  public @Nullable Double knownShare() {
    return Double.isNaN(share) ? null : share;
  }

  /** That of two epochs together: the worse in each respect. */
  public Coverage and(Coverage other) {
    double least = Math.min(share, other.share);
    if (isIncomplete() || other.isIncomplete()) {
      return incomplete(least);
    }
    return complete == null || other.complete == null ? unstated(least) : COMPLETE;
  }
}
