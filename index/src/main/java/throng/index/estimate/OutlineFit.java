package throng.index.estimate;

import throng.index.counts.OutlineSum;
import throng.index.counts.OutlineSums;
import throng.index.forecast.Course;

/**
 * How well the objects fit a crowd that fills an area evenly, and ends at its outline.
 *
 * <p>Such a crowd gives each cut region users in proportion to the region's share of the area. An
 * outline that was not drawn around a crowd seldom fits so in several regions at once. Closed
 * answers rest on the constants; journal/bug-est-63-a-walking-crowd-spills.md has how they were
 * chosen.
 */
public record OutlineFit(double shares, Squares regions, Squares cells, double shift) {
  public static final OutlineFit NONE =
      new OutlineFit(0, new Squares(0, 0, 0), new Squares(0, 0, 0), 0);

  /** The sums of a regression of users on shares, through the origin. */
  public record Squares(double shares, double products, double users) {
    double residual() {
      return shares == 0 ? users : Math.max(0, users - products * products / shares);
    }
  }

  /** Cells tell the middle of a crowd from all of it. Their squares are smaller, so weigh more. */
  private static final double CELL_WEIGHT = 7;

  /** A fit over many regions is half believed if it leaves this share of the squares. */
  private static final double TOLERANCE = 0.21;

  /** No crowd is quite even, so a closer fit than this is luck. */
  private static final double LEAST_MISFIT = 0.03;

  /** The variance that the holdback gives a region's users. */
  private static final double NOISE = 400;

  /** An arbitrary outline earns up to so much belief, which must not move its value. */
  private static final double ANY_OUTLINE = 0.01;

  static OutlineFit of(OutlineSums sums, int row) {
    return new OutlineFit(
        sums.get(OutlineSum.FIT_SHARES, row),
        new Squares(
            sums.get(OutlineSum.FIT_SHARE_SQUARES, row),
            sums.get(OutlineSum.FIT_PRODUCTS, row),
            sums.get(OutlineSum.FIT_USER_SQUARES, row)),
        new Squares(
            sums.get(OutlineSum.CELL_SHARE_SQUARES, row),
            sums.get(OutlineSum.CELL_PRODUCTS, row),
            sums.get(OutlineSum.CELL_USER_SQUARES, row)),
        sums.get(OutlineSum.FIT_SHIFT, row));
  }

  /** From 0 to 1. An area within one region fits any crowd there, and so gets 0. */
  double belief() {
    if (regions.products <= 0 || regions.users == 0 || regions.shares == 0) {
      return 0;
    }
    double unexplained = regions.residual() + CELL_WEIGHT * cells.residual() + NOISE;
    double diversity = Math.max(0, 1 - regions.shares / (shares * shares));
    double belief =
        Course.belief(TOLERANCE * diversity, LEAST_MISFIT + unexplained / regions.users);
    return Math.max(0, belief - ANY_OUTLINE) / (1 - ANY_OUTLINE);
  }
}
