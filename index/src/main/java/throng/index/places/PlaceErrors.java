package throng.index.places;

import throng.index.counts.Approximation;

/**
 * From the phones that the proxies counted to those that were really there. GPS error and late
 * reports put some on the wrong side of an outline, and overload sheds a known share of all.
 */
final class PlaceErrors {
  // These are fitted to simulated phones. Chance is a variance for each phone, and bias a share.
  private static final double PRESENT_CHANCE = 0.1;
  private static final double PRESENT_BIAS = 0.022;
  private static final double VISITORS_CHANCE = 0.05;
  private static final double VISITORS_BIAS = 0.012;

  /** Those who pass in an epoch or two, or along the outline, are often counted wrongly. */
  private static final double PASSING_BIAS = 0.045;

  private PlaceErrors() {}

  static Approximation present(Approximation counted, double admitted) {
    return widened(counted, PRESENT_CHANCE, PRESENT_BIAS, admitted);
  }

  /** A share of the visitors may only have been {@code passing}. */
  static Approximation visitors(Approximation counted, double passing, double admitted) {
    return widened(
        counted,
        VISITORS_CHANCE,
        StrictMath.hypot(VISITORS_BIAS, PASSING_BIAS * passing),
        admitted);
  }

  private static Approximation widened(
      Approximation counted, double chance, double bias, double admitted) {
    double n = counted.value();
    double variance = n * (chance + 1 - admitted) + n * n * bias * bias;
    return counted.plus(new Approximation(0, Math.sqrt(variance))).times(1 / admitted);
  }
}
