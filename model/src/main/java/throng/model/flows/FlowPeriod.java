package throng.model.flows;

import java.util.List;
import throng.model.Epochs;

/** The local hour or day of some tables, as the five-minute slots {@code [fromSlot, untilSlot)}. */
public record FlowPeriod(long fromSlot, long untilSlot, boolean daily) {
  /** A trip is known once its phone has stayed for 15 minutes. The rest is for the next report. */
  private static final long WAIT_MILLIS = 20 * 60_000;

  /** The longest trip, and the stay before it. */
  private static final long LEAD_SLOTS = (4 * 60 + 15) * 60_000 / Epochs.SLOT_MILLIS;

  /** It has all its trips only if their phones were followed from this slot on. */
  public long followedFromSlot() {
    return fromSlot - LEAD_SLOTS;
  }

  public List<FlowLevel> levels() {
    return daily ? List.of(FlowLevel.ZONE) : List.of(FlowLevel.GROUP, FlowLevel.REGION);
  }

  public boolean holds(long slot) {
    return fromSlot <= slot && slot < untilSlot;
  }

  /** Its tables count the legs that are known by then. */
  public long closesMillis(long carryMillis) {
    return closesMillis(untilSlot, carryMillis);
  }

  static long closesMillis(long untilSlot, long carryMillis) {
    return untilSlot * Epochs.SLOT_MILLIS + WAIT_MILLIS + carryMillis;
  }

  /** No period that ends after this slot has closed by some time, under any carry. */
  public static long closedUntil(long unixMillis) {
    return Math.floorDiv(unixMillis - WAIT_MILLIS, Epochs.SLOT_MILLIS);
  }
}
