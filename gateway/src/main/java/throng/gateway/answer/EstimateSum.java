package throng.gateway.answer;

import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Grounds.Basis;
import throng.index.counts.Approximation;
import throng.index.places.PresenceSum;

/**
 * The mean and the highest of some epochs' estimates. The sums are of integers, so they are the
 * same however the epochs are cut into steps. An area's error comes mostly from where its buildings
 * stand, and so does not average away: a mean has its epochs' mean range. The error of a named
 * place's own counts is mostly noise, which does.
 */
final class EstimateSum {
  private static final double PARTS = 1 << 20;

  private final PresenceSum own = new PresenceSum();
  private long epochs;
  private long values;
  private long below;
  private long above;
  private long reached;

  private Grounds grounds = Grounds.NONE;

  // The highest value, and the highest of each end of the ranges.
  private double peak;
  private double peakLow;
  private double peakHigh;

  /** The highest that a range reaches once lost reports are allowed for. */
  private double peakOfAll;

  /** Takes the area's coverage in that epoch. */
  void add(EpochEstimate estimate, double coverage) {
    Approximation present = estimate.present();
    double share = Math.min(1, coverage / estimate.grounds().admitted());
    epochs++;
    if (estimate.own() != null) {
      own.add(estimate.own());
    }
    values += Math.round(present.value() * PARTS);
    below += Math.round(present.below() * PARTS);
    above += Math.round(present.above() * PARTS);
    reached += Math.round(share * PARTS);
    grounds = grounds.or(estimate.grounds());
    if (Double.isNaN(share) && grounds.basis() != Basis.COUNT) {
      grounds = grounds.or(Basis.UNKNOWN);
    }
    addPeak(present.value(), present.low(), present.high(), present.high() / share);
  }

  void add(EstimateSum later) {
    epochs += later.epochs;
    own.add(later.own);
    values += later.values;
    below += later.below;
    above += later.above;
    reached += later.reached;
    grounds = grounds.or(later.grounds);
    addPeak(later.peak, later.peakLow, later.peakHigh, later.peakOfAll);
  }

  private void addPeak(double value, double low, double high, double ofAll) {
    peak = Math.max(peak, value);
    peakLow = Math.max(peakLow, low);
    peakHigh = Math.max(peakHigh, high);
    peakOfAll = Math.max(peakOfAll, ofAll);
  }

  Grounds grounds() {
    return grounds;
  }

  /** The mean share of the phones that no fault kept out. There must be an epoch. */
  double reached() {
    return reached / PARTS / epochs;
  }

  /**
   * The highest of many noisy numbers is most likely one that erred upwards, so the range reaches
   * further down the more there are, though never under the mean's.
   */
  Approximation peak() {
    double reach = Approximation.REACH;
    double lean = Math.sqrt(1 + 2 * StrictMath.log((double) epochs) / (reach * reach));
    double low = Math.max(mean().low(), peak - lean * (peak - peakLow));
    return Approximation.between(Math.min(peakLow, low), peak, peakHigh);
  }

  private Approximation mean() {
    double parts = PARTS * epochs;
    return own.epochs() == epochs
        ? own.estimate()
        : new Approximation(values / parts, below / parts, above / parts);
  }

  @Nullable Estimate statedPeak(double min, double max) {
    return epochs == 1 ? statedMean(min, max) : grounds.state(peak().holding(peakOfAll), min, max);
  }

  @Nullable Estimate statedMean(double min, double max) {
    boolean ownAlone = own.epochs() == epochs && grounds.basis() == Basis.RELEASED;
    return (ownAlone ? grounds.with(PlaceEstimator.basis(own)) : grounds)
        .state(mean().ofShare(reached()), min, max);
  }
}
