package throng.gateway.answer;

import throng.gateway.answer.EpochEstimate.Basis;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.estimate.AreaEstimator;
import throng.model.EpochTotals;
import throng.protocol.EpochSummary;

/** An area's estimate for one epoch, from the cloaked objects. */
final class CellEstimator {
  /** Version 1's count of n phones errs by about the root of so many times n. */
  private static final double COUNT_VARIANCE = 4;

  private CellEstimator() {}

  static EpochEstimate estimate(Area area, Counts counts, EpochSummary summary) {
    long epoch = summary.epoch();
    Total total = counts.total(epoch).plus(area.rest(summary.totals(), counts, epoch).total());
    if (!(summary.totals() instanceof EpochTotals.V2 totals)) {
      return new EpochEstimate(
          new Approximation(total.count(), Math.sqrt(COUNT_VARIANCE * total.count())), Basis.COUNT);
    }
    AreaEstimator estimator = new AreaEstimator(totals, area.frame().grid().tiles());
    AreaEstimator.Evidence evidence = area.evidence(counts, epoch);
    return new EpochEstimate(
        estimator.estimate(evidence, total.min(), total.max()),
        estimator.isBlank(evidence) ? Basis.BLANK : Basis.RELEASED);
  }
}
