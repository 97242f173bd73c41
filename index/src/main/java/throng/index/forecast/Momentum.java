package throng.index.forecast;

import static throng.index.forecast.Course.belief;
import static throng.index.forecast.Rows.square;

import throng.index.counts.Approximation;

/**
 * The forecast for a moment that is like no earlier one, as on an area's first day. A trend that
 * stands clear of chance is carried on for a quarter of an hour: a crowd that grows keeps its
 * trend, and one that shrinks also follows its vectors out.
 */
final class Momentum {
  private static final Weights GROWING_NEAR = new Weights(1.1, 0.2);
  private static final Weights GROWING_FAR = new Weights(3, 0.45);
  private static final Weights SHRINKING_NEAR = new Weights(0.75, 0.25);
  private static final Weights SHRINKING_FAR = new Weights(3, 0.8);

  /** A trend is half believed if it moves the root by this much, or by so many roughnesses. */
  private static final double TREND_CHANCE = 3.3;

  private static final double TREND_ROUGHNESS = 10;

  /**
   * Straight lines empty any busy area a little. More than this share is a crowd on its way out.
   */
  private static final double USUAL_OUTFLOW = 0.17;

  /** It counts so many times as much as a trend, in squares. */
  private static final double EXODUS_EVIDENCE = 10;

  // The range's reach in roots: by chance, for each root, and for each of today's changes. All grow
  // with the root of the slots ahead.
  private static final double REACH_OF_CHANCE = 0.5;
  private static final double REACH_OF_LEVEL = 0.015;
  private static final double REACH_OF_TODAY = 1.6;

  /** A trend may go on so many times as fast. */
  private static final double QUICKENING = 3;

  /** One that is not yet believed may be the start of one so many times as fast. */
  private static final double EARLY = 2;

  /** A crowd is more than those who were there before it, and so many. */
  private static final double FEW = 100;

  /** The change to expect for each person of the trend, and of the straight lines' change. */
  private record Weights(double trend, double flow) {
    double change(double recent, double straight) {
      return trend * recent + flow * straight;
    }
  }

  private final Approximation present;
  private final double now;
  private final double near;
  private final double far;

  /** From 0 to 1, how far the trend stands out from how rough the area has been. */
  private final double clear;

  /** The trend, if it is only beginning to show. */
  private final double possible;

  private final double stopped;

  /** The range's reach after one slot, in roots. */
  private final double reach;

  /** Those who were not there some hours ago, and have stopped coming. */
  private final double gathered;

  Momentum(Today today, Vectors vectors, LeavingCrowds leaving) {
    present = today.present();
    now = present.value();
    double flow = vectors.changeAfter(1);
    double farFlow = vectors.changeAfter(Vectors.FAR);
    // Beside a crowd that is leaving, a rise is its passing, and no gathering.
    double trend = leaving.arePassing() ? Math.min(0, today.trend()) : today.trend();
    // A small part of a crowd can't show a fall beyond chance, but the whole can, and it goes too.
    LeavingCrowds.Draining whole = leaving.drainingFrom(vectors).orElse(null);
    double part = 1;
    if (whole != null) {
      part = Math.max(1, now) / whole.people();
      trend = Math.min(trend, part * whole.trend());
    }
    // The regions around a named place also hold the traffic that goes past it.
    boolean speakForIt =
        vectors.counted() == Vectors.Counted.BY_CELLS || leaving.areMuchOf(vectors);
    double exodus = trend > 0 || !speakForIt ? 0 : Math.max(0, -farFlow - USUAL_OUTFLOW * now);
    double evidence = Math.sqrt(square(trend) + EXODUS_EVIDENCE * square(exodus));
    // In roots, as the two limits are. A step on top of growth does not make that less sure.
    evidence /= 2 * Math.sqrt(Math.max(1, trend > 0 ? Math.min(now, today.onTrend()) : now) * part);
    double beyondChance = belief(evidence, TREND_CHANCE);
    clear = belief(Math.max(evidence, today.tide()), TREND_ROUGHNESS * today.roughness());
    // Where vectors show little of a fall, it goes on all the same.
    double shrinking = Math.min(trend, SHRINKING_NEAR.change(trend, flow));
    near = beyondChance * (trend > 0 ? GROWING_NEAR.change(trend, flow) : shrinking);
    far = beyondChance * (trend > 0 ? GROWING_FAR : SHRINKING_FAR).change(trend, farFlow);
    possible = EARLY * today.possibleTrend();
    stopped = today.stopped();
    double usual = Math.max(today.usualChange(1), today.usualChange(3) / Math.sqrt(3));
    // Changes that a trend explains are no sign that the count may as well go the other way.
    usual = Rows.between(usual, Math.min(usual, today.roughness()), clear * beyondChance);
    reach =
        Math.sqrt(
            square(REACH_OF_CHANCE)
                + square(REACH_OF_LEVEL) * now
                + square(REACH_OF_TODAY * usual));
    double came = now - today.fewest();
    double growing = trend > 0 ? beyondChance * (1 - stopped) : 0;
    gathered = came * belief(came, today.fewest() + FEW) * (1 - growing);
  }

  /** The people after so many slots. The range always holds the same as now. */
  Approximation after(double slots) {
    double ahead = Math.min(Vectors.FAR, slots);
    double change =
        ahead <= 1 ? ahead * near : near + (far - near) * (ahead - 1) / (Vectors.FAR - 1);
    Approximation same =
        Forecast.people(now, new Approximation(0, reach, reach).times(Math.sqrt(slots)));
    return same.holding(present.plusAlike(new Approximation(QUICKENING * change, 0, 0)))
        .holding(now + possible * ahead)
        // Nothing stored shows that a match is about to end. Its crowd leaves ever faster.
        .holding(now - gathered * square(ahead / Vectors.FAR))
        .at(Math.max(0, now + change * clear * (1 - stopped)));
  }
}
