package throng.index.estimate;

import throng.index.counts.Approximation;
import throng.index.geometry.Figure;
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

  /** Movers and GPS error blur any outline. It is a share of the people, in an area of one tile. */
  private static final double EDGE_ERROR = 0.009;

  /** An area holds more than its share more often than less, so the range reaches further up. */
  private static final double GATHERING = 1.2;

  /** An area's tiles may hold so many times their share of the phones that have no position. */
  private static final double CROWDED = 2;

  /** They are taken to be at most so many for each that has one. */
  private static final double MOST_UNPLACED = 0.5;

  /** The range goes a little past what an area would hold if they were so many. */
  private static final double ROUGHLY = 1.1;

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

  private final double hidden;

  private final int releasingTiles;
  private final int blankTiles;
  private final double inReleasing;
  private final double inBlank;
  private final double admitted;

  /** The fewest phones that a tile which releases something holds. */
  private final double leastInTile;

  /** Those of the rest object that are too many for the edge of a town: over a leftover a tile. */
  private final double unexplained;

  /** Takes the number of tiles in the epoch's service area. */
  public AreaEstimator(EpochTotals.V2 totals, int tiles) {
    Rules rules = totals.rules();
    leftOver = leftOver(rules);
    double sd = HoldbackSpec.STILL.scaled(rules.holdback()).sd();
    leftOverVariance = sd * sd + (double) rules.k() * rules.k() / 12;
    hidden = hidden(rules);
    releasingTiles = totals.releasingTiles();
    blankTiles = tiles - releasingTiles;
    double beyond = Math.max(0, totals.restWeight() - leftOver * releasingTiles);
    inBlank = Math.min(beyond, leftOver * blankTiles);
    inReleasing = totals.restWeight() - inBlank;
    admitted = admitted(totals);
    leastInTile = leftOver + rules.k();
    unexplained = Math.max(0, beyond - leftOver * releasingTiles);
  }

  /** The share of phones that were not shed, which estimates are scaled up by. */
  public static double admitted(EpochTotals totals) {
    return totals instanceof EpochTotals.V2 second
        ? (double) Math.max(1, second.coverage().admitted()) / EpochCoverage.WHOLE
        : 1;
  }

  /** The largest crowd that often releases nothing of its own. */
  public static double hidden(Rules rules) {
    HoldbackSpec spec = HoldbackSpec.STILL.scaled(rules.holdback());
    return spec.mean() + rules.k() + spec.sd();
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
  public Approximation estimate(Evidence area, Figure figure, long min, long max) {
    double blank = Math.max(0, area.tiles - area.releasing);
    double ofReleasing = releasingTiles == 0 ? 0 : area.releasing / releasingTiles;
    double ofBlank = blankTiles == 0 ? 0 : Math.min(1, blank / blankTiles);
    // In a country most blank tiles are empty, and those with people lie around the released ones.
    double inItsBlank =
        Math.max(
            inBlank * ofBlank, Math.min(inBlank * ofReleasing, BLANK_NEIGHBOUR * leftOver * blank));
    double users = area.users + inReleasing * ofReleasing + inItsBlank;
    double variance =
        area.variance
            + leftOverVariance * area.releasing * Math.min(1, area.releasing) * (1 - ofReleasing)
            + square(BLANK_TILE_ERROR * leftOver) * blank * Math.min(1, blank) * (1 - ofBlank)
            + square(BLANK_COMMON_ERROR * inItsBlank * (1 - ofBlank))
            + square(EDGE_ERROR * users * (1 - ofReleasing)) / Math.max(1, area.releasing);
    // Areas are drawn where people gather, so many of them err alike, and each may hide a crowd.
    double reach = Approximation.REACH * Math.sqrt(Math.max(0, variance) * figure.pieces());
    // What seem to be the blank tiles' people may be phones with no position, among the others.
    double fewer = Math.max(0, inItsBlank - inBlank * ofReleasing * ofReleasing);
    double unplaced = inBlank * Math.min(1, CROWDED * ofReleasing) - inItsBlank;
    double more = Math.max(0, Math.min(unplaced, MOST_UNPLACED * area.users));
    Approximation counted =
        new Approximation(
            users, Math.max(reach, ROUGHLY * fewer), Math.max(GATHERING * reach, ROUGHLY * more));
    counted = counted.holding(Math.max(counted.high(), hidden * figure.pieces()));
    counted = counted.within((double) min, (double) max);
    double all = counted.value();
    // The bounds are of the phones that have a position.
    counted = counted.holding(all + ROUGHLY * unplacedByPeople(area, inItsBlank, ofReleasing));
    return counted
        .blurred(Math.sqrt(square(UNSEEN * all) + all * (1 - admitted)))
        .times(1 / admitted);
  }

  /**
   * The most with no position who may be in an area beyond those that it was given. Nothing here
   * tells how many the other tiles hold, so it may have most of the people.
   */
  private double unplacedByPeople(Evidence area, double inItsBlank, double ofReleasing) {
    if (unexplained == 0 || area.users <= 0) {
      return 0;
    }
    double others = leastInTile * Math.max(0, releasingTiles - area.releasing);
    double given = inItsBlank + (inReleasing - leftOver * releasingTiles) * ofReleasing;
    double its = unexplained * area.users / (area.users + others);
    return Math.max(0, Math.min(its - given, MOST_UNPLACED * area.users));
  }

  private static double square(double value) {
    return value * value;
  }
}
