package throng.index.places;

import throng.index.counts.Approximation;
import throng.model.HoldbackSpec;

/**
 * A released number, and what it says of the count that it came from.
 *
 * @param stored the count less its holdback, or 0 for a blank
 */
record StoredCount(int stored, int k, HoldbackSpec spec) {
  boolean blank() {
    return stored == 0;
  }

  /** This one, unless the other's stored number is higher. */
  StoredCount higher(StoredCount other) {
    return other.stored > stored ? other : this;
  }

  long most() {
    return Math.max(stored, k - 1L) + spec.most();
  }

  /** About the least count that is not left blank. */
  double threshold() {
    return k + spec.mean();
  }

  /** A blank is taken to be anywhere under its threshold. */
  double expected() {
    return blank() ? threshold() / 2 : stored + spec.mean();
  }

  /** A blank may stand for nobody, or for more than its threshold. */
  Approximation estimate() {
    return new Approximation(expected(), below(), above());
  }

  /** The low end of that. */
  double low() {
    return expected() - below();
  }

  /** Its top. */
  double high() {
    return expected() + above();
  }

  double below() {
    return blank() ? expected() : Approximation.REACH * spec.sd();
  }

  double above() {
    return blank() ? threshold() + spec.sd() - expected() : Approximation.REACH * spec.sd();
  }

  double variance() {
    return blank() ? threshold() * threshold() / 12 : spec.sd() * spec.sd();
  }
}
