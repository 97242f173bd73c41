package throng.index.forecast;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;

/**
 * The changes in roots that an {@link Experience} expects. Each is worked out when first needed.
 */
final class Expectation {
  private final IntFunction<Approximation> bySlots;
  private final double familiarity;
  private final double ifEarly;
  private final @Nullable Approximation[] known = new Approximation[Experience.HORIZONS + 1];

  Expectation(IntFunction<Approximation> bySlots, double familiarity, double ifEarly) {
    this.ifEarly = ifEarly;
    this.bySlots = bySlots;
    this.familiarity = familiarity;
    known[0] = Approximation.NOBODY;
  }

  /** From 0 if no earlier moment was like this one, to 1 if it is as usual as any. */
  double familiarity() {
    return familiarity;
  }

  /** The same, but a crowd that is a little ahead of an earlier, far larger one counts as that. */
  double ifEarly() {
    return ifEarly;
  }

  /**
   * Past the last horizon that an analogue reaches, the change ends and its range goes on growing.
   */
  Approximation after(double slots) {
    double within = Math.min(Experience.HORIZONS, slots);
    Approximation first = after((int) Math.floor(within));
    Approximation second = after((int) Math.ceil(within));
    double share = within - Math.floor(within);
    // Errors that add up like chance grow by the root of the time.
    double ofRange = within < 1 ? Math.sqrt(share) : share;
    return new Approximation(
        Rows.between(first.value(), second.value(), share),
        Rows.between(first.below(), second.below(), ofRange),
        Rows.between(first.above(), second.above(), ofRange));
  }

  private Approximation after(int slots) {
    Approximation change = known[slots];
    if (change == null) {
      change = bySlots.apply(slots);
      if (Double.isNaN(change.below())) {
        change = after(slots - 1).blurred(1);
      }
      known[slots] = change;
    }
    return change;
  }
}
