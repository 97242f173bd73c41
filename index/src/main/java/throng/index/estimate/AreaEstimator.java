package throng.index.estimate;

import throng.index.counts.Approximation;
import throng.index.geometry.Share;
import throng.model.EpochCoverage;
import throng.model.EpochTotals;
import throng.model.HoldbackSpec;
import throng.model.Rules;

/**
 * The phones in any area in one epoch of version 2: its objects as {@link TileEstimator} shares
 * them out, and its part of the rest object. That holds about one holdback for each tile that
 * released something, and otherwise the people of the blank tiles. The whole service area gets the
 * total.
 */
public final class AreaEstimator {
  /** Blank tiles beside released ones hold about this share of a leftover. */
  private static final double BLANK_NEIGHBOUR = 0.5;

  /** The error of what an area's blank tiles are given: for each, in leftovers, and in common. */
  private static final double BLANK_TILE_ERROR = 0.35;

  private static final double BLANK_COMMON_ERROR = 0.4;

  /** Phones that are on but unheard, or have no position, as a share of all. */
  private static final double UNSEEN = 0.003;

  /**
   * What an epoch's objects say about an area.
   *
   * @param users its count without the rest object, plus the shift
   * @param tiles the sum of its shares of all tiles
   * @param releasing the same, of those that hold an object
   */
  public record Evidence(double users, double variance, double tiles, double releasing) {
    /**
     * From a count and shares in units of {@link Share#WHOLE}, and {@link TileEstimator}'s sums.
     */
    public static Evidence of(long count, long shift, long variance, long tiles, long releasing) {
      double whole = (double) Share.WHOLE;
      return new Evidence(
          count / whole + shift / TileEstimator.PARTS,
          variance / TileEstimator.PARTS,
          tiles / whole,
          releasing / whole);
    }
  }

  private final double leftOver;
  private final double leftOverVariance;
  private final int releasingTiles;
  private final int blankTiles;
  private final double inReleasing;
  private final double inBlank;
  private final double admitted;

  /** Takes the number of tiles in the epoch's service area. */
  public AreaEstimator(EpochTotals.V2 totals, int tiles) {
    Rules rules = totals.rules();
    leftOver = leftOver(rules);
    double sd = HoldbackSpec.STILL.scaled(rules.holdback()).sd();
    leftOverVariance = sd * sd + (double) rules.k() * rules.k() / 12;
    releasingTiles = totals.releasingTiles();
    blankTiles = tiles - releasingTiles;
    double beyond = Math.max(0, totals.restWeight() - leftOver * releasingTiles);
    inBlank = Math.min(beyond, leftOver * blankTiles);
    inReleasing = totals.restWeight() - inBlank;
    admitted = admitted(totals);
  }

  /** The share of phones that were not shed, which estimates are scaled up by. */
  public static double admitted(EpochTotals totals) {
    return totals instanceof EpochTotals.V2 second
        ? (double) Math.max(1, second.coverage().admitted()) / EpochCoverage.WHOLE
        : 1;
  }

  /** The mean of what a still pool that releases passes up. */
  static double leftOver(Rules rules) {
    return HoldbackSpec.STILL.scaled(rules.holdback()).mean() + (rules.k() - 1) / 2.0;
  }

  /** Whether an area lies in blank tiles alone, and is not all that the rest object stands for. */
  public boolean isBlank(Evidence area) {
    return area.releasing == 0 && (area.tiles < blankTiles || inBlank == 0);
  }

  /** The estimate, which is kept within the area's bounds before shedding is made up for. */
  public Approximation estimate(Evidence area, long min, long max) {
    double blank = Math.max(0, area.tiles - area.releasing);
    double ofReleasing = releasingTiles == 0 ? 0 : area.releasing / releasingTiles;
    double ofBlank = blankTiles == 0 ? 0 : Math.min(1, blank / blankTiles);
    // In a country most blank tiles are empty, and those with people lie around the released ones.
    double inItsBlank =
        Math.max(
            inBlank * ofBlank, Math.min(inBlank * ofReleasing, BLANK_NEIGHBOUR * leftOver * blank));
    double users =
        Math.max(
            (double) min,
            Math.min((double) max, area.users + inReleasing * ofReleasing + inItsBlank));
    double variance =
        area.variance
            + leftOverVariance * area.releasing * Math.min(1, area.releasing) * (1 - ofReleasing)
            + square(BLANK_TILE_ERROR * leftOver) * blank * Math.min(1, blank) * (1 - ofBlank)
            + square(BLANK_COMMON_ERROR * inItsBlank * (1 - ofBlank));
    variance =
        Math.min(variance, square((double) (max - min)))
            + square(UNSEEN * users)
            + users * (1 - admitted);
    return new Approximation(users, Math.sqrt(Math.max(0, variance))).times(1 / admitted);
  }

  private static double square(double value) {
    return value * value;
  }
}
