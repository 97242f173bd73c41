package throng.gateway.answer;

import org.jspecify.annotations.Nullable;
import throng.gateway.answer.EpochEstimate.Basis;
import throng.index.counts.Approximation;
import throng.index.places.PresenceSum;

/**
 * The mean and the highest of some epochs' estimates. The sums are of integers, so they are the
 * same however the epochs are cut into steps. An area's error comes mostly from where its buildings
 * stand, and so does not average away: a mean has its epochs' mean deviation. The error of a named
 * place's own counts is mostly noise, which does.
 */
final class EstimateSum {
  private static final double PARTS = 1024;

  private final PresenceSum own = new PresenceSum();
  private long epochs;
  private long values;
  private long deviations;
  private Approximation peak = new Approximation(-1, 0);
  private Basis basis = Basis.COUNT;

  void add(EpochEstimate estimate) {
    epochs++;
    if (estimate.own() != null) {
      own.add(estimate.own());
    }
    values += Math.round(estimate.present().value() * PARTS);
    deviations += Math.round(estimate.present().sd() * PARTS);
    addExtremes(estimate.present(), estimate.basis());
  }

  void add(EstimateSum later) {
    epochs += later.epochs;
    own.add(later.own);
    values += later.values;
    deviations += later.deviations;
    addExtremes(later.peak, later.basis);
  }

  private void addExtremes(Approximation present, Basis itsBasis) {
    peak = present.value() > peak.value() ? present : peak;
    basis = basis.or(itsBasis);
  }

  Basis basis() {
    return basis;
  }

  Approximation peak() {
    return peak;
  }

  @Nullable Estimate statedPeak() {
    return basis.state(peak);
  }

  @Nullable Estimate statedMean() {
    if (epochs > 0 && own.epochs() == epochs) {
      return own.isBlank() ? Estimate.UNKNOWN : Estimate.of(own.estimate());
    }
    double parts = PARTS * Math.max(1, epochs);
    return basis.state(new Approximation(values / parts, deviations / parts));
  }
}
