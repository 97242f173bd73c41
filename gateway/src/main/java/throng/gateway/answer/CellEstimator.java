package throng.gateway.answer;

import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.estimate.AreaEstimator;
import throng.model.EpochTotals;
import throng.protocol.EpochSummary;

/** An area's estimate for one epoch, from the cloaked objects. */
final class CellEstimator {
  /** Version 1's count of n phones errs by about the root of so many times n. */
  private static final double COUNT_VARIANCE = 4;

  private CellEstimator() {}

  static EpochEstimate estimate(Area area, Counts counts, EpochSummary summary) {
    if (summary.totals() instanceof EpochTotals.V2 totals) {
      AreaEstimator estimator = new AreaEstimator(totals, area.frame().grid().tiles());
      AreaEstimator.Evidence evidence = area.evidence(counts, summary.epoch());
      return new EpochEstimate(
          estimator.estimate(evidence),
          estimator.isBlank(evidence) ? EpochEstimate.Basis.BLANK : EpochEstimate.Basis.RELEASED);
    }
    double count =
        counts.count(summary.epoch())
            + area.rest(summary.totals(), counts, summary.epoch()).total().count();
    return new EpochEstimate(
        new Approximation(count, Math.sqrt(COUNT_VARIANCE * count)), EpochEstimate.Basis.COUNT);
  }
}
