package throng.proxy.sources;

/**
 * A source's rows that were sent, and those of them that were not tallied, as sums that fade over a
 * carry. A failover may push a few rows into the next epoch, which keeps nobody out.
 */
public record LostRows(double due, double lost) {
  static final LostRows NONE = new LostRows(0, 0);

  LostRows plus(EpochFacts facts, long moreDue, long moreLost) {
    double left = 1 - 1.0 / facts.carryEpochs();
    return new LostRows(left * due + moreDue, left * lost + moreLost);
  }

  double share() {
    return lost / Math.max(1, due);
  }
}
