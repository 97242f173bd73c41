package throng.rivals.privacy;

import org.apache.commons.numbers.gamma.Erfc;
import throng.cloak.Spectrum;
import throng.model.HoldbackSpec;
import throng.model.Motions;

/**
 * Learns one count's holdback from what is released, and says how likely each release was.
 *
 * <p>It is a Kalman filter over the knots that are in use: two for each time scale, and the fixed
 * one. A release bounds the holdback to an interval, and the belief is replaced by the normal one
 * with the same mean and covariance (assumed-density filtering).
 */
final class NoiseFilter {
  private static final int SMOOTH_SCALES = Spectrum.SCALES - 2;
  private static final int KNOTS = 2 * SMOOTH_SCALES + 1;

  /** Nothing is taken to be less likely than this, so that one wrong guess is not for ever. */
  private static final double DOUBT = 1e-9;

  /** In deviations, as good as infinite. */
  private static final double FAR = 8;

  private static final double SQRT_2 = Math.sqrt(2);
  private static final double SQRT_2_PI = Math.sqrt(2 * Math.PI);

  private final HoldbackSpec spec;
  private final Spectrum spectrum;
  private final int k;
  private final int step;
  private final double[] mean = new double[KNOTS];
  private final double[][] covariance = new double[KNOTS][KNOTS];
  private final double[] blend = new double[KNOTS];
  private final double[] gain = new double[KNOTS];
  private long epoch;

  // The chance of the last release without the phone and with it, and its moments while it is seen.
  private final double[] chances = {1, 1};
  private double first;
  private double second;

  /** For a count that is released in multiples of {@code step}, and as 0 if under k are left. */
  NoiseFilter(HoldbackSpec spec, Spectrum spectrum, int k, int step) {
    this.spec = spec;
    this.spectrum = spectrum;
    this.k = k;
    this.step = step;
    for (int i = 0; i < KNOTS; i++) {
      covariance[i][i] = 1;
    }
  }

  static NoiseFilter ofPool(long pool, Release release) {
    boolean still = Phones.motion(pool) == Motions.STILL;
    HoldbackSpec spec = still ? HoldbackSpec.STILL : HoldbackSpec.MOVING;
    int k = release.rules().k();
    return new NoiseFilter(
        spec.scaled(release.rules().holdback()), still ? Spectrum.STAYING : Spectrum.PASSING, k, k);
  }

  /** For a count of which only this shows: whether k are left after its holdback. */
  static NoiseFilter ofThreshold(HoldbackSpec spec, int k) {
    return new NoiseFilter(spec, Spectrum.STAYING, k, Integer.MAX_VALUE / 2);
  }

  /** One that has learned the same, and goes on by itself. */
  NoiseFilter copy() {
    NoiseFilter copy = new NoiseFilter(spec, spectrum, k, step);
    System.arraycopy(mean, 0, copy.mean, 0, KNOTS);
    for (int i = 0; i < KNOTS; i++) {
      System.arraycopy(covariance[i], 0, copy.covariance[i], 0, KNOTS);
    }
    copy.epoch = epoch;
    return copy;
  }

  /** As {@link #see}, for a filter {@link #ofThreshold}. */
  double seePassed(long now, int users, boolean passed) {
    return see(now, users, 0, passed ? k : 0);
  }

  /**
   * Learns from a later epoch than any before.
   *
   * @param others the users counted for certain
   * @param chance that one more phone is
   * @return the logarithm of the chance of that release, given the earlier ones
   */
  double see(long now, int others, double chance, int released) {
    advanceTo(now);
    double expected = spec.mean();
    double variance = spec.sd() * spec.sd() * spectrum.share(0);
    for (int i = 0; i < KNOTS; i++) {
      double sum = 0;
      for (int j = 0; j < KNOTS; j++) {
        sum += covariance[i][j] * blend[j];
      }
      gain[i] = sum;
      expected += blend[i] * mean[i];
      variance += blend[i] * sum;
    }
    double sd = Math.max(Math.sqrt(variance), DOUBT);
    first = 0;
    second = 0;
    chances[0] = weigh(others, released, expected, sd, 1 - chance);
    chances[1] = weigh(others + 1, released, expected, sd, chance);
    double likelihood = (1 - chance) * chances[0] + chance * chances[1];
    if (likelihood < DOUBT) {
      return Math.log(DOUBT);
    }
    double shift = first / likelihood / sd;
    double shrink = shift * shift - second / likelihood / (sd * sd);
    for (int i = 0; i < KNOTS; i++) {
      mean[i] += gain[i] * shift;
      for (int j = 0; j < KNOTS; j++) {
        covariance[i][j] -= shrink * gain[i] * gain[j];
      }
    }
    return Math.log(likelihood);
  }

  /**
   * How much likelier the last release was with the phone than without; its chance was not 0 or 1.
   */
  double odds() {
    return (chances[1] + DOUBT) / (chances[0] + DOUBT);
  }

  /** The chance that so many users give a release. Adds its moments, by their share. */
  private double weigh(int users, int released, double expected, double sd, double share) {
    int most = users - released;
    int least = released == 0 ? users - k + 1 : most - step + 1;
    if (share == 0 || (released > 0 && most < 0) || least > spec.most()) {
      return 0;
    }
    double low = least <= 0 ? -FAR : Math.max(-FAR, (least - 0.5 - expected) / sd);
    double high =
        released == 0 || most >= spec.most() ? FAR : Math.min(FAR, (most + 0.5 - expected) / sd);
    if (low >= high) {
      return 0;
    }
    double atLow = Math.exp(-low * low / 2) / SQRT_2_PI;
    double atHigh = Math.exp(-high * high / 2) / SQRT_2_PI;
    first += share * (atLow - atHigh);
    second += share * (low * atLow - high * atHigh);
    return low > 0 ? tail(low) - tail(high) : tail(-high) - tail(-low);
  }

  private void advanceTo(long now) {
    for (int scale = 1; scale <= SMOOTH_SCALES; scale++) {
      int bits = 2 * scale;
      int before = 2 * scale - 2;
      for (long passed = Math.min(2, (now >> bits) - (epoch >> bits)); passed > 0; passed--) {
        retire(before);
      }
      double along = (now & (1L << bits) - 1) / (double) (1L << bits);
      double size = Math.sqrt(spectrum.share(scale) / (1 - 2 * along * (1 - along)));
      blend[before] = spec.sd() * size * (1 - along);
      blend[before + 1] = spec.sd() * size * along;
    }
    blend[KNOTS - 1] = spec.sd() * Math.sqrt(spectrum.share(Spectrum.SCALES - 1));
    epoch = now;
  }

  /** The later knot of a scale becomes the earlier, and an unknown one follows it. */
  private void retire(int earlier) {
    int later = earlier + 1;
    mean[earlier] = mean[later];
    mean[later] = 0;
    for (int i = 0; i < KNOTS; i++) {
      covariance[earlier][i] = covariance[later][i];
      covariance[later][i] = 0;
    }
    for (double[] row : covariance) {
      row[earlier] = row[later];
      row[later] = 0;
    }
    covariance[later][later] = 1;
  }

  private static double tail(double deviations) {
    return Erfc.value(deviations / SQRT_2) / 2;
  }
}
