package throng.index.places;

import java.util.OptionalDouble;
import throng.index.counts.Approximation;
import throng.index.geometry.Figure;

/**
 * From the phones that the proxies counted at a place to those that were really there. GPS error
 * and late reports put some on the wrong side of any outline, the more so the narrower the place.
 * Far more err where traffic runs along it, and the proxies state how many were only seen moving at
 * that <em>edge</em>. The constants are fitted to simulated phones, by {@code PlaceErrorStudy}.
 *
 * @param minStayMillis the place's
 */
public record PlaceErrors(Figure figure, long minStayMillis) {

  /** A variance for each phone. */
  private static final double CHANCE = 0.5;

  /** A deviation, as a share of all phones, at a place of the usual breadth. */
  static final double BIAS = 0.025;

  /** Another, as a share of those who pass. They may be there for barely an epoch, or a stay. */
  private static final double PASSING_BIAS = 0.03;

  /** Each phone at the edge may be from a road outside, whose poorer fixes stray in further. */
  private static final double STRAYS = 1.25;

  /** From a road further off only poor fixes stray in, so each may stand for so many more. */
  private static final double FAR_STRAYS = 1.5;

  /** Those are rare. With so many at the edge in an hour, only half can be such. */
  private static final double BUSY = 100;

  /** If all are at the edge, each may stand for so many whose fixes fell outside. */
  private static final double MISSED = 1.5;

  /** One fix outside starts a stay afresh, so each that is proved there stands for so many more. */
  private static final double MISSED_STAYS = 4;

  // In metres. The fit says nothing of narrower or broader places.
  private static final double USUAL_BREADTH = 250;
  private static final double LEAST_BREADTH = 100;
  private static final double MOST_BREADTH = 280;

  public double narrowness() {
    return USUAL_BREADTH / Math.max(LEAST_BREADTH, Math.min(MOST_BREADTH, figure.breadth()));
  }

  /** Takes how many of them are at the edge, if that is stated. */
  public static Approximation present(
      Approximation counted, OptionalDouble atEdge, double narrowness, double admitted) {
    if (atEdge.isEmpty()) {
      return withShed(UnstatedEdges.present(counted, narrowness), admitted);
    }
    double edge = Math.min(counted.value(), atEdge.getAsDouble());
    return withShed(
        atAnyOutline(counted, 0, narrowness).plus(new Approximation(0, edge, edge)), admitted);
  }

  /**
   * Of a window of so many hours.
   *
   * @param passing the share of its visitors who were there at neither end
   * @param atEdge the share of its visits that stayed at the edge, if that is stated
   */
  public Approximation visitors(
      Approximation counted, double passing, OptionalDouble atEdge, double hours, double admitted) {
    if (atEdge.isEmpty()) {
      return withShed(UnstatedEdges.visitors(this, counted, passing, hours), admitted);
    }
    double share = atEdge.getAsDouble();
    double edge = share * counted.value();
    double missed = edge * (minStayMillis > 0 ? MISSED_STAYS : MISSED * share);
    double strays = edge * (STRAYS + FAR_STRAYS / (1 + edge / hours / BUSY));
    return withShed(
        atAnyOutline(counted, passing, narrowness()).plus(new Approximation(0, strays, missed)),
        admitted);
  }

  private static Approximation atAnyOutline(
      Approximation counted, double passing, double narrowness) {
    double bias = passing == 0 ? BIAS : StrictMath.hypot(BIAS, passing * PASSING_BIAS);
    double biased = counted.value() * narrowness * bias;
    return counted.blurred(Math.sqrt(CHANCE * counted.value() + biased * biased));
  }

  private static Approximation withShed(Approximation counted, double admitted) {
    return counted.blurred(Math.sqrt(counted.value() * (1 - admitted))).times(1 / admitted);
  }
}
