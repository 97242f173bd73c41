package throng.index.places;

import throng.index.counts.Approximation;

/**
 * From the phones that the proxies counted to those that were really there. GPS error and late
 * reports put some on the wrong side of an outline, and overload sheds a known share of all.
 */
final class PlaceErrors {
  // Variances, for each phone and for each phone squared. They are fitted to simulated phones.
  private static final double PRESENT_CHANCE = 0.1;
  private static final double PRESENT_BIAS = 0.005 * 0.005;
  private static final double VISITORS_CHANCE = 0.05;
  private static final double VISITORS_BIAS = 0.01 * 0.01;

  private PlaceErrors() {}

  static Approximation present(Approximation counted, double admitted) {
    return widened(counted, PRESENT_CHANCE, PRESENT_BIAS, admitted);
  }

  static Approximation visitors(Approximation counted, double admitted) {
    return widened(counted, VISITORS_CHANCE, VISITORS_BIAS, admitted);
  }

  private static Approximation widened(
      Approximation counted, double chance, double bias, double admitted) {
    double n = counted.value();
    double variance = n * (chance + 1 - admitted) + n * n * bias;
    return counted.plus(new Approximation(0, Math.sqrt(variance))).times(1 / admitted);
  }
}
