package throng.gateway.answer;

import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;
import throng.index.estimate.AreaDoubt;
import throng.index.estimate.AreaEstimator;
import throng.model.EpochTotals;
import throng.model.VaguePhones;

/**
 * What some epochs' estimates rest on. Every estimate of an answer or a heat map leaves through
 * {@link #state}, which alone decides whether there is one, and keeps it within its bounds.
 *
 * @param k the lowest of the epochs'
 * @param admitted the lowest share of phones that were not shed
 * @param placed the lowest share of the others that had a position
 * @param predicted whether any epoch is, so that the bounds are of moved objects and not of people
 * @param estimator the newest of the epochs'
 * @param doubted the highest share of positions that were old or coarse
 * @param blurMetres the worst typical accuracy of those
 */
public record Grounds(
    Basis basis,
    int k,
    double admitted,
    double placed,
    boolean predicted,
    int estimator,
    double doubted,
    double blurMetres) {
  static final Grounds NONE = new Grounds(Basis.COUNT, Integer.MAX_VALUE, 1, 1, false, 0, 0, 0);

  /** Several epochs together have the last in this order that any of them has. */
  public enum Basis {
    /** Version 1's count, which answers give with no estimate. */
    COUNT,
    /** Too few were released to say, so the number is only good as a part of a larger one. */
    BLANK,
    /** Too few were released, but a crowd may be there that the proxies could not count. */
    UNCOUNTED,
    RELEASED,
    /** Nothing can be said, as of a predicted epoch without a forecast. */
    UNKNOWN
  }

  /** Of one stored epoch. */
  static Grounds of(Basis basis, int k, EpochTotals totals) {
    return new Grounds(
        basis,
        k,
        AreaEstimator.admitted(totals),
        VaguePhones.of(totals).placedShare(),
        false,
        totals.estimator(),
        0,
        0);
  }

  Grounds doubting(AreaDoubt doubt) {
    if (doubt.share() == doubted && doubt.blurMetres() == blurMetres) {
      return this;
    }
    return new Grounds(
        basis, k, admitted, placed, predicted, estimator, doubt.share(), doubt.blurMetres());
  }

  /** The {@code blur} of one epoch. */
  @Nullable Integer blur() {
    return blur(doubted, doubted * blurMetres);
  }

  /**
   * An answer's {@code blur}. Before estimator 3 it was the worst epoch's, and of the positions in
   * doubt alone, however few they were.
   *
   * @param share the epochs' mean share of positions in doubt
   * @param metres the mean accuracy of all their positions, in which fine ones count as exact
   */
  @Nullable Integer blur(double share, double metres) {
    if (estimator < 3) {
      return doubted == 0 ? null : (int) Math.round(blurMetres);
    }
    return share >= AreaDoubt.LEAST_SHARE ? (int) Math.round(metres) : null;
  }

  /** An answer's {@code uncounted}. Closed answers of estimators 0 and 1 must stay without it. */
  boolean statesUncounted() {
    return estimator >= 2 && basis == Basis.UNCOUNTED;
  }

  /** Of an epoch that is predicted from this one. */
  Grounds predicting(Basis itsBasis) {
    return new Grounds(itsBasis, k, admitted, placed, true, estimator, doubted, blurMetres);
  }

  Grounds with(Basis other) {
    return new Grounds(other, k, admitted, placed, predicted, estimator, doubted, blurMetres);
  }

  Grounds or(Basis other) {
    return basis.compareTo(other) >= 0 ? this : with(other);
  }

  Grounds or(Grounds other) {
    // Most epochs add nothing.
    if (k <= other.k
        && admitted <= other.admitted
        && placed <= other.placed
        && (predicted || !other.predicted)
        && estimator >= other.estimator
        && doubted >= other.doubted
        && blurMetres >= other.blurMetres) {
      return or(other.basis);
    }
    return new Grounds(
            basis,
            Math.min(k, other.k),
            Math.min(admitted, other.admitted),
            Math.min(placed, other.placed),
            predicted || other.predicted,
            Math.max(estimator, other.estimator),
            Math.max(doubted, other.doubted),
            Math.max(blurMetres, other.blurMetres))
        .or(other.basis);
  }

  /** The field that an answer has beside a {@code min} and {@code max}, if any. */
  @Nullable Estimate state(Approximation number, double min, double max) {
    if (basis == Basis.COUNT) {
      return null;
    }
    if (basis == Basis.BLANK && min < k) {
      return Estimate.TOO_FEW;
    }
    if (basis == Basis.UNKNOWN
        || (basis == Basis.UNCOUNTED && min < k)
        || !Double.isFinite(number.high())) {
      return Estimate.UNKNOWN;
    }
    double value = Math.max(0, number.value());
    if (!predicted) {
      value = Math.max(min, Math.min(max / admitted / placed, value));
    }
    Approximation stated = number.at(value);
    return new Estimate(value, Math.max(0, stated.low()), stated.high(), estimator);
  }
}
