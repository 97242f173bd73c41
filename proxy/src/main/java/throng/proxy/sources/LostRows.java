package throng.proxy.sources;

import org.jspecify.annotations.Nullable;
import throng.model.Completeness;
import throng.model.Parameters;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;

/**
 * A source's rows that were sent, and those of them that were neither tallied nor sent again, as
 * sums that fade over a carry. A failover may push some rows into the next epoch, which keeps
 * nobody out.
 *
 * @param through the last epoch in which a phone can be out for want of one
 */
public record LostRows(double due, double lost, long through) {
  static final LostRows NONE = new LostRows(0, 0, Long.MIN_VALUE);

  LostRows plus(EpochFacts facts, long moreDue, long moreLost, long sentAgain) {
    double left = 1 - 1.0 / facts.carryEpochs();
    return new LostRows(
        left * due + moreDue, left * Math.max(0, lost - sentAgain) + moreLost, through);
  }

  LostRows lastingThrough(long epoch) {
    return new LostRows(due, lost, epoch);
  }

  /** Null unless they could be all the rows of too many phones. The sum fades to over a third. */
  @Nullable Interruption suspect(EpochFacts facts, long phones) {
    return Parameters.isLongCarry(facts.rules().carryMillis())
            && through >= facts.epoch()
            && 3 * lost > Completeness.MOST_MISSING * (double) phones
        ? new Interruption(
            new Failure(SourceRule.LOST, Failure.WHOLE, share()), through, phones, 0, true)
        : null;
  }

  double share() {
    return lost / Math.max(1, due);
  }
}
