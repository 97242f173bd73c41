package throng.gateway.answer;

import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.protocol.EpochSummary;

/**
 * Estimates the phones present in a stored epoch, from that epoch alone. Every {@code peak}, {@code
 * mean}, point and forecast of an answer is made of these.
 */
@FunctionalInterface
public interface EpochEstimator {
  /** From the cloaked objects. A named place has counts of its own, which are better. */
  EpochEstimator FROM_CELLS = CellEstimator::estimate;

  /** Takes the area's counts of some epochs, among them the summary's. */
  EpochEstimate estimate(Area area, Counts counts, EpochSummary summary);
}
