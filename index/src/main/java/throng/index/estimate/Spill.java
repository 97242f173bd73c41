package throng.index.estimate;

import com.google.common.primitives.Doubles;
import throng.index.counts.OutlineSum;
import throng.index.counts.OutlineSums;

/**
 * How many users of the cut regions may have been put on the wrong side of an outline.
 *
 * <p>An object does not say where in its region its users are, and movers have only wide regions.
 * So a crowd, a queue or a road spills over an outline that is drawn along it. That shows in the
 * cut regions being heavier than their uncut neighbours. Each component is the {@link OutlineSum}
 * of that name. Closed answers rest on the constants; journal/bug-est-67-other-ranges-that-miss.md
 * has how they were fitted.
 */
public record Spill(
    double innerUsers,
    double outerUsers,
    double outerCompared,
    double outerExcess,
    double excess,
    double narrowUsers,
    double narrowExcess,
    double ridersUsers) {
  public static final Spill NONE = new Spill(0, 0, 0, 0, 0, 0, 0, 0);

  /**
   * How far one side of the range reaches.
   *
   * @param perExcess for each user of the excess, who stands for some that were passed up too
   * @param packed for each user on the other side, if the narrow regions hold nothing but excess
   */
  private record Side(double perExcess, double packed) {}

  private static final Side BELOW = new Side(1.7, 5);
  private static final Side ABOVE = new Side(1.75, 1.2);

  /** Roads run unseen through the riders' narrowest regions, so this share of those is in doubt. */
  private static final double ON_ROADS = 0.24;

  /** Some of an outline's regions are heavy by chance, and together by so many times that. */
  private static final double BY_CHANCE = 1.3;

  /** The gains are for an area of this breadth. Along a broader one, more of the errors cancel. */
  private static final double USUAL_METRES = 900;

  private static final double BLUR_METRES = 100;
  private static final double CANCELLING = 0.8;

  /**
   * A crowd is alone only if nearly all is excess, so the excess's share has this power. It falls
   * with the area's size, since riders from a small one show only faintly, in their whole tile.
   */
  private static final double ALONE = 6;

  /** The two differ little, but in bits that closed answers keep. */
  enum Arithmetic {
    /** Estimator 2's. */
    POWERS,
    /** Square roots alone, which a processor works out exactly and far sooner. */
    ROOTS;

    double hypot(double a, double b) {
      return this == POWERS ? StrictMath.hypot(a, b) : Math.sqrt(a * a + b * b);
    }

    /** By what factor the errors cancel, along an area of so many times the usual breadth. */
    double cancelling(double relative) {
      if (this == POWERS) {
        return StrictMath.pow(relative, CANCELLING);
      }
      // The power 13 / 16.
      double root = Math.sqrt(relative);
      double fourth = Math.sqrt(root);
      return root * fourth * Math.sqrt(Math.sqrt(fourth));
    }
  }

  static Spill of(OutlineSums sums, int row) {
    return new Spill(
        sums.get(OutlineSum.INNER_USERS, row),
        sums.get(OutlineSum.OUTER_USERS, row),
        sums.get(OutlineSum.OUTER_COMPARED, row),
        sums.get(OutlineSum.OUTER_EXCESS, row),
        sums.get(OutlineSum.EXCESS, row),
        sums.get(OutlineSum.NARROW_USERS, row),
        sums.get(OutlineSum.NARROW_EXCESS, row),
        sums.get(OutlineSum.RIDERS_USERS, row));
  }

  /**
   * How many of those inside an area of this breadth may belong beside it.
   *
   * @param leftOver its part of the rest object, which may be of the same crowd
   * @param chance {@link Spills#chance}
   */
  double mayBeOutside(double metres, double leftOver, double chance, Arithmetic by) {
    return Math.min(innerUsers + leftOver, misplaced(BELOW, innerUsers, metres, chance, by));
  }

  /**
   * How many of those outside it may belong in it. If nothing shows anybody beyond the cut regions,
   * all may.
   *
   * @param inBlankTiles those whom the edge of a crowd may have in tiles that released nothing
   */
  double mayBeInside(double metres, double inBlankTiles, double chance, Arithmetic by) {
    double outside = outerUsers > 0 ? outerUsers + inBlankTiles : 0;
    if (outside == 0) {
      return 0;
    }
    double contrast =
        outerCompared > 0 ? Doubles.constrainToRange(outerExcess / outerCompared, 0, 1) : 1;
    double ifAlone =
        outside * StrictMath.pow(contrast, ALONE * relative(metres) * relative(metres));
    return Math.min(outside, by.hypot(ifAlone, misplaced(ABOVE, outside, metres, chance, by)));
  }

  /** The share of the narrow regions' users that is excess. */
  public double narrowContrast() {
    return narrowUsers > 0 ? narrowExcess / narrowUsers : 0;
  }

  private double misplaced(Side side, double users, double metres, double chance, Arithmetic by) {
    double clear = Math.max(0, excess - BY_CHANCE * chance * relative(metres));
    double contrast = narrowContrast();
    return by.hypot(
        side.packed * users * contrast * contrast,
        by.hypot(side.perExcess * clear, ON_ROADS * ridersUsers) / by.cancelling(relative(metres)));
  }

  private static double relative(double metres) {
    return (metres + BLUR_METRES) / (USUAL_METRES + BLUR_METRES);
  }
}
