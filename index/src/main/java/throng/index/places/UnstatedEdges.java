package throng.index.places;

import throng.index.counts.Approximation;

/**
 * The {@link PlaceErrors} of epochs with no notes. Nothing in them shows a road along the outline,
 * so every range allows for one. Closed answers rest on this, so it must not change.
 */
final class UnstatedEdges {
  // These are fitted to simulated phones, at a place of the usual breadth.
  private static final Fit PRESENT_BELOW = new Fit(0.3, 0.03, 0.5);
  private static final Fit PRESENT_ABOVE = new Fit(0.2, 0.025, 1);
  private static final Fit VISITORS_BELOW = new Fit(0.6, 0.033, 0);
  private static final Fit VISITORS_ABOVE = new Fit(0.5, 0.033, 1.5);
  private static final Fit PASSING_BELOW = new Fit(0, 0.08, 0.5);
  private static final Fit PASSING_ABOVE = new Fit(0, 0.06, 0.5);

  /** Stray fixes from a road just outside. */
  private static final Road STRAYS = new Road(new Fit(0, 0.165, 1.4), 300);

  /** Those on a road just inside, whose fixes are often outside. */
  private static final Road MISSED_PRESENT = new Road(new Fit(0, 0.05, 1), 2000);

  private static final Road MISSED_PASSING = new Road(new Fit(0, 0.26, 0.5), 2500);

  /** One fix outside starts a stay afresh, so those who walk along the outline make no visit. */
  private static final Road MISSED_STAYS = new Road(new Fit(0, 0.33, 0.5), 600);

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

  /**
   * An error from a road along the outline, which nothing stored shows. A road carries only so
   * many, so the busier the place is, the less of its number it can explain.
   *
   * @param busy with so many, present or in an hour, it explains half as much as it can
   */
  private record Road(Fit fit, double busy) {
    double reach(double phones, double hours, double narrowness) {
      return fit.reach(phones / (1 + phones / hours / busy), narrowness);
    }
  }

  private UnstatedEdges() {}

  static Approximation present(Approximation counted, double narrowness) {
    return counted
        .plus(error(PRESENT_BELOW, PRESENT_ABOVE, counted.value(), narrowness))
        .plus(new Approximation(0, 0, MISSED_PRESENT.reach(counted.value(), 1, narrowness)));
  }

  static Approximation visitors(
      PlaceErrors place, Approximation counted, double passing, double hours) {
    return counted
        .plus(error(VISITORS_BELOW, VISITORS_ABOVE, counted.value(), place.narrowness()))
        .plus(errorOfPassers(place, passing * counted.value(), passing, hours));
  }

  private static Approximation errorOfPassers(
      PlaceErrors place, double passers, double passing, double hours) {
    if (place.minStayMillis() > 0) {
      // Where many are still there as the window ends, few of the others can have been so brief.
      return new Approximation(
          0, 0, passing * passing * MISSED_STAYS.reach(passers, hours, place.narrowness()));
    }
    return error(PASSING_BELOW, PASSING_ABOVE, passers, place.narrowness())
        .plus(
            new Approximation(
                0,
                STRAYS.reach(passers, hours, place.narrowness()),
                MISSED_PASSING.reach(passers, hours, place.narrowness())));
  }

  private static Approximation error(Fit below, Fit above, double phones, double narrowness) {
    return new Approximation(0, below.reach(phones, narrowness), above.reach(phones, narrowness));
  }
}
