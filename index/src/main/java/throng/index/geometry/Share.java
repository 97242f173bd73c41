package throng.index.geometry;

/**
 * A region's relation to an area, in one {@code long}: {@link #OUTSIDE}, {@link #WHOLE}, or else
 * the part of the region that is inside, rounded down to 32-bit fixed point. A sliver's part may be
 * zero, and it still overlaps. Touching along an edge or at a corner is not overlap.
 */
public final class Share {
  public static final int BITS = 32;
  public static final long OUTSIDE = -1;
  public static final long WHOLE = 1L << BITS;

  private Share() {}

  /** The share of a region that the area's boundary passes through. */
  static long partly(double areaInside, double areaOfRegion) {
    return Math.max(0, Math.min(WHOLE - 1, (long) (areaInside / areaOfRegion * WHOLE)));
  }

  /** What one user of the region adds to {@code count}, in fixed point. */
  public static long count(long share) {
    return Math.max(0, share);
  }

  /** What one user of the region adds to {@code min}. */
  public static int min(long share) {
    return share == WHOLE ? 1 : 0;
  }

  /** What one user of the region adds to {@code max}. */
  public static int max(long share) {
    return share == OUTSIDE ? 0 : 1;
  }
}
