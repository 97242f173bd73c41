package throng.index.estimate;

import throng.index.counts.Approximation;
import throng.index.counts.OpenGroundRest;
import throng.index.estimate.AreaEstimator.Evidence;
import throng.model.EpochTotals;

/**
 * Estimator 0's allowance for phones with no position. Its epochs do not state how many they were,
 * so what seem to be the blank tiles' people may be such phones. Closed answers rest on this, so it
 * must not change.
 *
 * @param inBlank the part of the rest object that the blank tiles are given
 */
record UnstatedPositions(EpochTotals.V2 totals, double inBlank) {
  /** They are taken to be at most so many for each that has a position. */
  private static final double MOST_UNPLACED = 0.5;

  /** The range goes a little past what an area would hold if they were so many. */
  private static final double ROUGHLY = 1.1;

  /** Widens an area's range, before it is kept within its bounds. */
  Approximation widen(Approximation counted, Evidence area, double inItsBlank, double ofReleasing) {
    double fewer = Math.max(0, inItsBlank - inBlank * ofReleasing * ofReleasing);
    double unplaced = inBlank * Math.min(1, AreaEstimator.CROWDED * ofReleasing) - inItsBlank;
    double more = Math.max(0, Math.min(unplaced, MOST_UNPLACED * area.users()));
    return new Approximation(
        counted.value(),
        Math.max(counted.below(), ROUGHLY * fewer),
        Math.max(counted.above(), ROUGHLY * more));
  }

  /**
   * How far the range may then pass its bounds. Nothing tells how many the other tiles hold, so the
   * area may have most of the people, and of a rest that is too large for the edge of a town.
   */
  double beyondBounds(Evidence area, double inItsBlank, double ofReleasing) {
    double leftOver = OpenGroundRest.leftOver(totals.rules());
    double leftOvers = leftOver * totals.releasingTiles();
    double unexplained = totals.restWeight() - 2 * leftOvers;
    if (unexplained <= 0 || area.users() <= 0) {
      return 0;
    }
    double others =
        (leftOver + totals.rules().k()) * Math.max(0, totals.releasingTiles() - area.releasing());
    double given = inItsBlank + (totals.restWeight() - inBlank - leftOvers) * ofReleasing;
    double its = unexplained * area.users() / (area.users() + others);
    return ROUGHLY * Math.max(0, Math.min(its - given, MOST_UNPLACED * area.users()));
  }
}
