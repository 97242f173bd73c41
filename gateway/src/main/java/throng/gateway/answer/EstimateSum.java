package throng.gateway.answer;

import static com.google.common.base.Preconditions.checkState;

import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Grounds.Basis;
import throng.index.counts.Approximation;
import throng.index.places.PresenceSum;
import throng.model.Coverage;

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
  private long doubted;
  private long blurs;

  /** The epochs that are not complete, and say nothing of how many they lack. */
  private long unmeasured;

  private Grounds grounds = Grounds.NONE;

  // The highest value, and the highest of each end of the ranges.
  private double peak;
  private double peakLow;
  private double peakHigh;

  /** The highest that a range reaches once lost reports are allowed for. */
  private double peakOfAll;

  /** Whether some epochs are in {@link #own}, but not in the sums of values and ranges. */
  private boolean abridged;

  /** Takes the area's coverage in that epoch. */
  void add(EpochEstimate estimate, Coverage coverage) {
    Approximation present = estimate.present();
    count(1, estimate.grounds(), coverage);
    // The error of positions in doubt does not average away.
    if (estimate.own() != null && estimate.grounds().doubted() == 0) {
      own.add(estimate.own());
    }
    values += Math.round(present.value() * PARTS);
    below += Math.round(present.below() * PARTS);
    above += Math.round(present.above() * PARTS);
    addExtreme(estimate, coverage);
  }

  /** Adds epochs with no position in doubt by their sum alone, which leaves this abridged. */
  void addAbridged(PresenceSum some, Grounds ofEach, Coverage coverage) {
    count(some.epochs(), ofEach, coverage);
    own.add(some);
    abridged = true;
  }

  /** Lets an epoch that has been added set the peak and the grounds. */
  void addExtreme(EpochEstimate estimate, Coverage coverage) {
    Approximation present = estimate.present();
    double share = share(estimate.grounds(), coverage);
    grounds = grounds.or(estimate.grounds());
    if (Double.isNaN(share) && grounds.basis() != Basis.COUNT) {
      grounds = grounds.or(Basis.UNKNOWN);
    }
    addPeak(
        present.value(),
        present.low(),
        present.high(),
        isMeasured(coverage) ? present.high() / share : 0);
  }

  private void count(long more, Grounds ofEach, Coverage coverage) {
    epochs += more;
    doubted += more * Math.round(ofEach.doubted() * PARTS);
    blurs += more * Math.round(ofEach.doubted() * ofEach.blurMetres() * PARTS);
    unmeasured += isMeasured(coverage) ? 0 : more;
    reached += more * Math.round(share(ofEach, coverage) * PARTS);
  }

  private static boolean isMeasured(Coverage coverage) {
    return !(coverage.isIncomplete() || coverage.fallen()) || coverage.share() > 0;
  }

  private static double share(Grounds grounds, Coverage coverage) {
    return isMeasured(coverage) ? Math.min(1, coverage.share() / grounds.admitted()) : 0;
  }

  /** An abridged sum has a mean only while it {@link #isOwnAlone}. */
  boolean isAbridged() {
    return abridged;
  }

  /** Whether every epoch has a named place's own count, and no position in doubt. */
  boolean isOwnAlone() {
    return own.epochs() == epochs;
  }

  void add(EstimateSum later) {
    abridged |= later.abridged;
    epochs += later.epochs;
    own.add(later.own);
    values += later.values;
    below += later.below;
    above += later.above;
    doubted += later.doubted;
    blurs += later.blurs;
    reached += later.reached;
    unmeasured += later.unmeasured;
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

  /** The mean share of positions that were old or coarse. Before estimator 2, the highest. */
  double doubted() {
    return grounds.estimator() < 2 ? grounds.doubted() : doubted / PARTS / epochs;
  }

  /** An answer's {@code blur}. */
  @Nullable Integer blur() {
    return epochs == 0 ? null : grounds.blur(doubted(), blurs / PARTS / epochs);
  }

  /**
   * The mean share of the phones that no fault kept out. An unmeasured epoch is taken to lack as
   * many as the others have; if there are no others, the range has no top. There must be an epoch.
   */
  double reached() {
    return unmeasured == epochs ? 1 : reached / PARTS / epochs;
  }

  /** As {@link Grounds#state}, of a number that rests on these epochs. */
  @Nullable Estimate state(Grounds basis, Approximation number, double min, double max) {
    Estimate estimate = basis.state(number, min, max);
    return estimate != null && unmeasured == epochs ? estimate.unlimited() : estimate;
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
    checkState(isOwnAlone() || !abridged, "the mean needs every epoch's range");
    return isOwnAlone()
        ? own.estimate()
        : new Approximation(values / parts, below / parts, above / parts);
  }

  @Nullable Estimate statedPeak(double min, double max) {
    double most = Math.max(peakOfAll, unmeasured == 0 ? peakHigh : peakHigh / reached());
    return epochs == 1 ? statedMean(min, max) : state(grounds, peak().holding(most), min, max);
  }

  @Nullable Estimate statedMean(double min, double max) {
    boolean ownAlone = isOwnAlone() && grounds.basis() == Basis.RELEASED;
    Grounds basis = ownAlone ? grounds.with(PlaceEstimator.basis(own)) : grounds;
    return state(basis, mean().ofShare(reached()), min, max);
  }
}
