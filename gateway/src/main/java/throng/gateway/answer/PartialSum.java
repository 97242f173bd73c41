package throng.gateway.answer;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import throng.index.counts.Total;
import throng.index.places.PresenceSum;
import throng.model.Coverage;

/**
 * The sums and extremes of some epochs, which are added in order of time. A step of a series and a
 * whole window both get their numbers from here, so a step has those of the same window alone.
 */
final class PartialSum {
  private final EstimateSum estimates = new EstimateSum();
  private Total total = Total.ZERO;
  private long present;
  private long complete;
  private double peak = -1;
  private long peakEpoch;
  private long peakMin;
  private long peakMax;
  private Coverage coverage = Coverage.COMPLETE;
  private long withheld;

  /** Adds an epoch that is not a gap. */
  void add(
      long epoch, Total numbers, EpochEstimate estimate, Coverage itsCoverage, long itsWithheld) {
    total = total.plus(numbers);
    present++;
    complete += Boolean.TRUE.equals(itsCoverage.complete()) ? 1 : 0;
    estimates.add(estimate, itsCoverage);
    addExtremes(numbers.count(), epoch, numbers.min(), numbers.max(), itsCoverage, itsWithheld);
  }

  /** Adds some of a place's epochs. Those that may set a peak must go to {@link #addExtreme}. */
  void addAbridged(Total numbers, PresenceSum own, Grounds grounds, Coverage itsCoverage) {
    total = total.plus(numbers);
    present += own.epochs();
    complete += Boolean.TRUE.equals(itsCoverage.complete()) ? own.epochs() : 0;
    estimates.addAbridged(own, grounds, itsCoverage);
  }

  void addExtreme(
      long epoch, Total numbers, EpochEstimate estimate, Coverage itsCoverage, long itsWithheld) {
    estimates.addExtreme(estimate, itsCoverage);
    addExtremes(numbers.count(), epoch, numbers.min(), numbers.max(), itsCoverage, itsWithheld);
  }

  void add(PartialSum later) {
    total = total.plus(later.total);
    present += later.present;
    complete += later.complete;
    estimates.add(later.estimates);
    addExtremes(
        later.peak, later.peakEpoch, later.peakMin, later.peakMax, later.coverage, later.withheld);
  }

  private void addExtremes(
      double count, long at, long min, long max, Coverage covered, long mostWithheld) {
    if (count > peak) {
      peak = count;
      peakEpoch = at;
    }
    peakMin = Math.max(peakMin, min);
    peakMax = Math.max(peakMax, max);
    coverage = coverage.and(covered);
    withheld = Math.max(withheld, mostWithheld);
  }

  boolean isEmpty() {
    return present == 0;
  }

  Total total() {
    return total;
  }

  EstimateSum estimates() {
    return estimates;
  }

  double peak() {
    return peak;
  }

  /** The earliest epoch with the highest count. */
  long peakEpoch() {
    return peakEpoch;
  }

  long peakMin() {
    return peakMin;
  }

  long peakMax() {
    return peakMax;
  }

  Answer.Mean mean(boolean estimated) {
    return isEmpty()
        ? new Answer.Mean(null, null, null, null)
        : new Answer.Mean(
            Decimals.of(total.count() / present),
            Decimals.of((double) total.min() / present),
            Decimals.of((double) total.max() / present),
            estimated
                ? estimates.statedMean(
                    (double) total.min() / present, (double) total.max() / present)
                : null);
  }

  @Nullable Estimate peakEstimate() {
    return estimates.statedPeak((double) peakMin, (double) peakMax);
  }

  /** Null if that of any epoch is unknown. */
  @Nullable Double coverage() {
    return isEmpty() ? null : coverage.knownShare();
  }

  /** Of a window of so many epochs. Nobody knows who was there in a gap, so that is never true. */
  @Nullable Boolean complete(long epochs) {
    return (present == epochs || coverage.isIncomplete()) ? coverage.complete() : null;
  }

  /** The share of so many epochs that are known to be complete. */
  BigDecimal completeShare(long epochs) {
    return Decimals.share(complete, epochs);
  }

  @Nullable Long withheldAtMost() {
    return isEmpty() ? null : withheld;
  }

  /** The share of so many epochs that these are. */
  BigDecimal dataShare(long epochs) {
    return Decimals.share(present, epochs);
  }
}
