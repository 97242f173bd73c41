package throng.checker.promise;

import throng.model.HoldbackSpec;
import throng.model.Parameters;

/**
 * Says whether a number is over a share of a total, as the proxies judge that: by its held-back
 * value. The checker does not know the holdback, so near the limit it can't say.
 */
final class HeldBackLimit {
  /** The holdback is further from its mean once in 30,000 draws, each way. */
  private static final double DEVIATIONS = 4;

  private final int k;
  private final double mean;
  private final double noise;

  private HeldBackLimit(Parameters parameters, double widening) {
    HoldbackSpec holdback =
        HoldbackSpec.STILL.scaled(widening * parameters.initialRules().holdback());
    k = parameters.k();
    mean = holdback.mean();
    noise = DEVIATIONS * holdback.sd();
  }

  static HeldBackLimit ofSource(Parameters parameters) {
    return new HeldBackLimit(parameters, 1);
  }

  /** A phone is in three patches, so each has three times the variance. */
  static HeldBackLimit ofPatch(Parameters parameters) {
    return new HeldBackLimit(parameters, Math.sqrt(3));
  }

  boolean surelyOver(double number, double share, double total) {
    return number - noise - mean >= k && number - noise > share * (total + noise);
  }

  boolean perhapsOver(double number, double share, double total) {
    return number > total / 2 || (mayShow(number) && number + noise > share * (total - noise));
  }

  /** The most that a number may read once it is held back. */
  double highest(double number) {
    return number + noise;
  }

  double lowest(double number) {
    return number - noise - mean >= k ? number - noise : 0;
  }

  /** Whether a number may be anything but 0 once it is held back. */
  boolean mayShow(double number) {
    return number - Math.max(0, mean - noise) >= k;
  }
}
