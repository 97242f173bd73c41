package throng.index.forecast;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;

/**
 * The changes in roots that an {@link Experience} expects. Each is worked out when first needed.
 */
final class Expectation {
  private final IntFunction<Approximation> bySlots;
  private final double reach;
  private final double familiarity;
  private final double ifEarly;
  private final @Nullable Approximation[] known = new Approximation[Experience.HORIZONS + 1];

  Expectation(
      IntFunction<Approximation> bySlots, double reach, double familiarity, double ifEarly) {
    this.reach = reach;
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

  /** For so many slots ahead, earlier days have counts. */
  double reach() {
    return reach;
  }

  /** Past its {@link #reach} the change ends, and its range goes on growing. */
  Approximation after(double slots) {
    double within = Math.min(reach, slots);
    int earlier = (int) Math.floor(within);
    while (Double.isNaN(after(earlier).below())) {
      earlier--;
    }
    int later = (int) Math.ceil(within);
    while (Double.isNaN(after(later).below())) {
      later++;
    }
    Approximation first = after(earlier);
    Approximation second = after(later);
    double share = later == earlier ? 0 : (within - earlier) / (Math.min(reach, later) - earlier);
    // Errors that add up like chance grow by the root of the time.
    double ofRange = earlier == 0 ? Math.sqrt(share) : share;
    Approximation change =
        new Approximation(
            Rows.between(first.value(), second.value(), share),
            Rows.between(first.below(), second.below(), ofRange),
            Rows.between(first.above(), second.above(), ofRange));
    double unguided = Math.min(Experience.HORIZONS, slots) - within;
    return unguided > 0 ? change.blurred(Math.sqrt(unguided)) : change;
  }

  /** Its range is NaN in a hole of the earlier days. */
  private Approximation after(int slots) {
    Approximation change = known[slots];
    if (change == null) {
      change = bySlots.apply(slots);
      known[slots] = change;
    }
    return change;
  }
}
