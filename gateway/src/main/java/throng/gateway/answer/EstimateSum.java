package throng.gateway.answer;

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

  /** The epochs that are not complete, and say nothing of how many they lack. */
  private long unmeasured;

  /** The epochs whose numbers may lack anybody, so that only the others bound them. */
  private long unproved;

  /** Whether the last is one of them, so that no later one shows whom they lack. */
  private boolean endsUnproved;

  /** Whether the first is, after a fault, so that no earlier one does. */
  private boolean startsInterrupted;

  /** The highest that a range reaches with those who have yet to prove their stay. */
  private double peakOnceProved;

  /** The sum of those whom each epoch may lack for that reason, where it can be bounded. */
  private long waiting;

  private Grounds grounds = Grounds.NONE;

  // The highest value, and the highest of each end of the ranges.
  private double peak;
  private double peakLow;
  private double peakHigh;

  /** The highest that a range reaches once lost reports are allowed for. */
  private double peakOfAll;

  /** Takes the area's coverage in that epoch. */
  void add(EpochEstimate estimate, Coverage coverage) {
    Approximation present = estimate.present();
    boolean measured = !coverage.isIncomplete() || coverage.share() > 0;
    double share =
        measured
            ? Math.min(estimate.proved(), coverage.share() / estimate.grounds().admitted())
            : 0;
    unmeasured += measured ? 0 : 1;
    startsInterrupted |= epochs == 0 && estimate.interrupted();
    epochs++;
    if (estimate.own() != null) {
      own.add(estimate.own());
    }
    values += Math.round(present.value() * PARTS);
    below += Math.round(present.below() * PARTS);
    above += Math.round(present.above() * PARTS);
    reached += Math.round(share * PARTS);
    endsUnproved = estimate.proved() == 0;
    unproved += endsUnproved ? 1 : 0;
    if (!endsUnproved && estimate.proved() < 1) {
      peakOnceProved = Math.max(peakOnceProved, present.high() / estimate.proved());
      waiting += Math.round(present.high() / estimate.proved() - present.high());
    }
    grounds = grounds.or(estimate.grounds());
    if (Double.isNaN(share) && grounds.basis() != Basis.COUNT) {
      grounds = grounds.or(Basis.UNKNOWN);
    }
    addPeak(
        present.value(),
        present.low(),
        present.high(),
        estimate.proved() == 0 || !measured ? 0 : present.high() / share);
  }

  void add(EstimateSum later) {
    startsInterrupted |= epochs == 0 && later.startsInterrupted;
    epochs += later.epochs;
    own.add(later.own);
    values += later.values;
    below += later.below;
    above += later.above;
    reached += later.reached;
    unmeasured += later.unmeasured;
    unproved += later.unproved;
    waiting += later.waiting;
    endsUnproved = later.epochs == 0 ? endsUnproved : later.endsUnproved;
    peakOnceProved = Math.max(peakOnceProved, later.peakOnceProved);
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
    return startsInterrupted || endsUnproved ? grounds.or(Basis.UNKNOWN) : grounds;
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

  /** A number that is at least the peak, in a range that allows for stays yet to be proved. */
  Approximation withUnproved(Approximation number) {
    return number.holding(Math.max(number.high(), peakOnceProved));
  }

  private Approximation mean() {
    double parts = PARTS * epochs;
    return own.epochs() == epochs
        ? own.estimate()
        : new Approximation(values / parts, below / parts, above / parts);
  }

  @Nullable Estimate statedPeak(double min, double max) {
    Approximation all =
        peak()
            .holding(
                Math.max(
                    peakOfAll, (unproved + unmeasured == 0 ? peakHigh : peakHigh / reached())));
    return epochs == 1 ? statedMean(min, max) : state(grounds(), withUnproved(all), min, max);
  }

  @Nullable Estimate statedMean(double min, double max) {
    Grounds all = grounds();
    boolean blank = own.epochs() == epochs && own.isBlank() && all.basis() == Basis.RELEASED;
    Approximation mean = mean();
    return state(
        blank ? all.with(Basis.BLANK) : all,
        mean.ofShare(reached()).holding(mean.high() + (double) waiting / epochs),
        min,
        max);
  }
}
