package throng.cloak.flows;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.apache.commons.numbers.gamma.Erfc;
import throng.model.HoldbackSpec;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowRules;
import throng.model.flows.LegKind;

/**
 * The most that one phone's legs can show in the released tables. It is worked out from the
 * constants that the release uses. {@code journal/flows-privacy.md} has the derivation.
 *
 * @param squaredShift the sum over all draws of the square of the phone's part, in deviations
 * @param clipped the chance that a holdback of one of its numbers is at or next to a limit
 */
public record FlowBudget(double squaredShift, double clipped) {
  public static final double DELTA = 1e-5;

  /** Any more is no guarantee at all. */
  private static final double MOST_EPSILON = 100;

  private static final int HALVINGS = 50;

  /** For one day, with flow places or with trips alone. */
  public static FlowBudget ofDay(FlowRules rules, boolean places) {
    return new FlowBudget(
        spendingAll(places, kind -> squaredShift(rules, kind)),
        spendingAll(places, kind -> clipped(rules, kind)));
  }

  public FlowBudget times(int days) {
    return new FlowBudget(days * squaredShift, days * clipped);
  }

  /** The least ε at a δ, or infinity if there is none, as under {@code holdback=0}. */
  public double epsilon(double delta) {
    if (!(delta(MOST_EPSILON) <= delta)) {
      return Double.POSITIVE_INFINITY;
    }
    double low = 0;
    double high = MOST_EPSILON;
    for (int i = 0; i < HALVINGS; i++) {
      double middle = (low + high) / 2;
      if (delta(middle) > delta) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return high;
  }

  /** The Gaussian mechanism's exact δ at an ε, and the clipping. */
  public double delta(double epsilon) {
    double shift = Math.sqrt(squaredShift);
    return normalBelow(shift / 2 - epsilon / shift)
        - Math.exp(epsilon) * normalBelow(-shift / 2 - epsilon / shift)
        + clipped;
  }

  /** Every token goes to the dearest kind that it can pay for. */
  private static double spendingAll(boolean places, ToDoubleFunction<LegKind> ofToken) {
    Map<LegKind, Double> dearest = new EnumMap<>(LegKind.class);
    for (LegKind kind : LegKind.values()) {
      if (places || kind == LegKind.TRIP) {
        dearest.merge(kind.rationedAs(), ofToken.applyAsDouble(kind), Math::max);
      }
    }
    return Ration.TOKENS * dearest.values().stream().mapToDouble(each -> each).sum();
  }

  private static double squaredShift(FlowRules rules, LegKind kind) {
    double sum = 0;
    for (FlowLevel level : FlowLevel.values()) {
      if (kind.isCountedAt(level)) {
        sum += Math.pow(rules.heldBack(kind).sd(), -2);
        sum += kind.hasMedianAt(level) ? squaredShift(rules.median(kind)) : 0;
        sum += kind.hasNinetiethPercentile() ? squaredShift(rules.ninetiethPercentile(kind)) : 0;
      }
    }
    return sum;
  }

  /**
   * A leg adds {@code 1 - share} to a comparison if it is below the edge, or takes off the share.
   */
  private static double squaredShift(FlowRules.Quantile quantile) {
    double part = Math.max(quantile.share(), 1 - quantile.share());
    return DurationBins.BITS * Math.pow(part / quantile.deviation(), 2);
  }

  /** A number with two of the phone's legs takes four tokens. */
  private static double clipped(FlowRules rules, LegKind kind) {
    HoldbackSpec spec = rules.heldBack(kind);
    double margin = Math.min(spec.mean(), spec.most() - spec.mean()) - 0.5;
    double most = 0;
    for (int legs = 1; legs <= FlowRules.MOST_OF_A_PHONE; legs++) {
      double chance = normalBelow((legs - margin) / spec.sd()) + normalBelow(-margin / spec.sd());
      most = Math.max(most, chance / (legs * legs));
    }
    double sum = 0;
    for (FlowLevel level : FlowLevel.values()) {
      sum += kind.isCountedAt(level) ? most : 0;
    }
    return sum;
  }

  private static double normalBelow(double deviations) {
    return Erfc.value(-deviations / Math.sqrt(2)) / 2;
  }
}
