package throng.model;

/**
 * The parameters that an operator can change, as they stand from some hour on.
 *
 * @param from the first epoch of that hour
 */
public record RuleChange(long from, Bounds bounds, int k, long carryMillis, long retentionMillis) {
  /** As the cluster was created. */
  public static RuleChange initial(Parameters parameters) {
    return new RuleChange(
        Epochs.NONE,
        parameters.bounds(),
        parameters.k(),
        parameters.carryMillis(),
        parameters.retentionMillis());
  }

  /** The same values from another epoch on. */
  public RuleChange startingAt(long epoch) {
    return new RuleChange(epoch, bounds, k, carryMillis, retentionMillis);
  }

  public Rules rules(Parameters parameters) {
    return new Rules(Rules.CURRENT, bounds, k, parameters.holdback(), carryMillis);
  }
}
