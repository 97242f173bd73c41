package throng.index.places;

import throng.index.counts.Approximation;
import throng.index.geometry.Figure;

/**
 * From the phones that the proxies counted at a place to those that were really there. GPS error
 * and late reports put some on the wrong side of an outline, and overload sheds a known share of
 * all. The narrower a place, the more of it is near its outline. Those who stay just inside are
 * more often missed than those just outside are taken in, and traffic beside it adds visitors.
 *
 * @param minStayMillis the place's; without one its visitors include passers-by, and are less sure
 */
public record PlaceErrors(Figure figure, long minStayMillis) {
  // These are fitted to simulated phones, at a place of the usual breadth.
  private static final Fit PRESENT_BELOW = new Fit(0.55, 0.021, 0.5);
  private static final Fit PRESENT_ABOVE = new Fit(0.2, 0.018, 3);
  private static final Fit VISITORS_BELOW = new Fit(0.8, 0.015, 1);
  private static final Fit VISITORS_ABOVE = new Fit(0.3, 0.033, 1);
  private static final Fit PASSING_BELOW = new Fit(0, 0.08, 0.5);
  private static final Fit PASSING_ABOVE = new Fit(0, 0.09, 0.5);

  /** A stay that barely lasts a {@code min_stay} is missed if one report is outside. */
  private static final Fit BRIEF_ABOVE = new Fit(0, 0.029, 3.5);

  /** At a quiet place, most who seem to pass may be stray fixes from a road beside it. */
  private static final Fit STRAYS_BELOW = new Fit(0, 0.165, 1.4);

  /** A place that so many pass in an hour is half as quiet as can be. */
  private static final double QUIET = 300;

  // In metres. The fits say nothing of narrower or broader places.
  private static final double USUAL_BREADTH = 250;
  private static final double LEAST_BREADTH = 100;
  private static final double MOST_BREADTH = 280;

  /**
   * An error on one side.
   *
   * @param chance a variance for each phone
   * @param bias a deviation, as a share of them all
   * @param power of the place's narrowness, which the bias grows by
   */
  private record Fit(double chance, double bias, double power) {
    double reach(double phones, double narrowness) {
      double biased = phones * bias * StrictMath.pow(narrowness, power);
      return Approximation.REACH * Math.sqrt(chance * phones + biased * biased);
    }
  }

  double narrowness() {
    return USUAL_BREADTH / Math.max(LEAST_BREADTH, Math.min(MOST_BREADTH, figure.breadth()));
  }

  static Approximation present(Approximation counted, double narrowness, double admitted) {
    return withShed(
        counted.plus(error(PRESENT_BELOW, PRESENT_ABOVE, counted.value(), narrowness)), admitted);
  }

  /** Of a window of so many hours. A share of its visitors may only have been {@code passing}. */
  Approximation visitors(Approximation counted, double passing, double hours, double admitted) {
    return withShed(
        counted
            .plus(error(VISITORS_BELOW, VISITORS_ABOVE, counted.value(), narrowness()))
            .plus(errorOfPassers(passing * counted.value(), hours)),
        admitted);
  }

  private Approximation errorOfPassers(double passers, double hours) {
    if (minStayMillis > 0) {
      return new Approximation(0, 0, BRIEF_ABOVE.reach(passers, narrowness()));
    }
    double strays = STRAYS_BELOW.reach(passers / (1 + passers / hours / QUIET), narrowness());
    return error(PASSING_BELOW, PASSING_ABOVE, passers, narrowness())
        .plus(new Approximation(0, strays, 0));
  }

  private static Approximation error(Fit below, Fit above, double phones, double narrowness) {
    return new Approximation(0, below.reach(phones, narrowness), above.reach(phones, narrowness));
  }

  private static Approximation withShed(Approximation counted, double admitted) {
    return counted.blurred(Math.sqrt(counted.value() * (1 - admitted))).times(1 / admitted);
  }
}
