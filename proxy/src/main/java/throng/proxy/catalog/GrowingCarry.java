package throng.proxy.catalog;

import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.RuleChange;
import throng.model.Rules;

/**
 * Lets a raised carry grow by an epoch in each epoch, so that the oldest time that stands never
 * moves back. The tables have forgotten what ran out before, and could not tell whether a report
 * from then is its phone's newest.
 */
public final class GrowingCarry {
  private GrowingCarry() {}

  /** An epoch's rules, with the carry that it has reached. */
  public static Rules limit(Rules rules, Catalog catalog, Parameters parameters, long epoch) {
    RuleChange change = catalog.changeAt(parameters, epoch);
    if (change.from() == Epochs.NONE) {
      return rules;
    }
    long length = parameters.epochMillis();
    long before = catalog.changeAt(parameters, change.from() - 1).carryMillis();
    long reached = Math.max(before, length / 2) + (epoch - change.from() + 1) * length;
    return new Rules(
        rules.version(),
        rules.bounds(),
        rules.k(),
        rules.holdback(),
        Math.min(rules.carryMillis(), reached));
  }
}
