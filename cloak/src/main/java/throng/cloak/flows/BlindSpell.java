package throng.cloak.flows;

import java.util.Collection;
import java.util.function.IntUnaryOperator;
import throng.model.Epochs;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.LegKind;

/**
 * A time in which phones may have come to a place unseen, so that their visits seem to begin at its
 * end. It goes by faults and changes that storage sees anyway, and by no phone.
 */
public record BlindSpell(long fromMillis, long untilMillis) {
  /** A shorter one is within the rounding of any visit that {@code complete} has forgotten. */
  public static final long LEAST_MILLIS = 15 * 60_000;

  /** A stated time is within so much of the quantile. */
  private static final double ROUNDING = 1.06;

  /** All the time before some. */
  public static BlindSpell before(long millis) {
    return new BlindSpell(Long.MIN_VALUE, millis);
  }

  /** A released row, without the dwell times that any of the spells may have shortened. */
  public static FlowRow withhold(Collection<BlindSpell> spells, FlowPeriod period, FlowRow row) {
    if (LegKind.of(row.pair()) != LegKind.VISIT) {
      return row;
    }
    IntUnaryOperator sure =
        bin ->
            bin == DurationBins.NONE
                    || spells.stream().anyMatch(spell -> spell.mayShorten(period, bin))
                ? DurationBins.NONE
                : bin;
    return new FlowRow(
        row.level(),
        row.pair(),
        row.stored(),
        sure.applyAsInt(row.median()),
        sure.applyAsInt(row.ninetiethPercentile()));
  }

  /**
   * A quantile is moved only by visits that are shorter as seen, and longer in truth. For a spell
   * that is later than {@link FlowPeriod#followedFromSlot}, the answer's {@code complete} tells.
   */
  private boolean mayShorten(FlowPeriod period, int bin) {
    double millis = 1e3 * DurationBins.seconds(bin);
    return untilMillis <= period.followedFromSlot() * Epochs.SLOT_MILLIS
        && (double) untilMillis - (double) fromMillis > (ROUNDING - 1) * millis
        && period.fromSlot() * Epochs.SLOT_MILLIS - millis * ROUNDING <= (double) untilMillis
        && period.untilSlot() * Epochs.SLOT_MILLIS - millis / ROUNDING >= (double) fromMillis;
  }
}
