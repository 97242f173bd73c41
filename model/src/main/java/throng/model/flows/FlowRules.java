package throng.model.flows;

import throng.model.HoldbackSpec;

/**
 * The sizes of the noise on flows. Estimates of stored tables depend on them, and so does the
 * privacy budget that {@code journal/flows-privacy.md} derives.
 *
 * @param k the fewest phones behind a stored number
 * @param holdback the cluster's fixed parameter, without what flows add to the cells' holdback
 */
public record FlowRules(int k, double holdback) {
  /** A phone has at most so many legs in one number. */
  public static final int MOST_OF_A_PHONE = 2;

  private static final HoldbackSpec COUNT = new HoldbackSpec(110, 20);
  private static final double FOR_A_PLACE = 1.5;

  /**
   * A quantile of durations, which is found by noisy halving.
   *
   * @param deviation of the noise in each comparison
   * @param from the least stored number that has it
   */
  public record Quantile(double share, double deviation, double from) {}

  public HoldbackSpec heldBack(LegKind kind) {
    return COUNT.scaled(holdback * widening(kind));
  }

  /** So many legs prove k phones. */
  public int leastStored() {
    return MOST_OF_A_PHONE * k;
  }

  /** The most legs that a pair with no stored number can have. */
  public int withheldAtMost(LegKind kind) {
    return heldBack(kind).most() + leastStored() - 1;
  }

  public Quantile median(LegKind kind) {
    return quantile(kind, 0.5, 25, 100);
  }

  public Quantile ninetiethPercentile(LegKind kind) {
    return quantile(kind, 0.9, 55, 2000);
  }

  private Quantile quantile(LegKind kind, double share, double deviation, double from) {
    return new Quantile(
        share,
        deviation * holdback * widening(kind),
        from * Math.max(1, holdback) * widening(kind));
  }

  private static double widening(LegKind kind) {
    return kind == LegKind.TRIP ? 1 : FOR_A_PLACE;
  }
}
