package throng.proxy.flows;

import it.unimi.dsi.fastutil.HashCommon;
import throng.cloak.flows.Leg;
import throng.model.Epochs;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowPairs;

/**
 * A leg in a long, which sorts by time. Times are in ticks of 10 s.
 *
 * <pre>
 * 0 | its time from the day's start (14 bits) | its pair (36) | how long it took (13)
 * </pre>
 */
final class LegRecord {
  static final int TICKS_PER_SLOT = (int) (Epochs.SLOT_MILLIS / Fix.TICK_MILLIS);

  private static final int DITHER_SECONDS = StayRule.SWEEP_MILLIS / 1000;
  static final int LENGTH_BITS = 13;
  static final int LONGEST = (1 << LENGTH_BITS) - 1;
  private static final int TIME_SHIFT = LENGTH_BITS + FlowPairs.BITS;

  private LegRecord() {}

  /** Only changes of the time zone can make a day too long, at over 45 hours. */
  static boolean fits(FlowDay day, long time) {
    return time - day.fromSlot() * TICKS_PER_SLOT <= Long.MAX_VALUE >>> TIME_SHIFT;
  }

  static long of(FlowDay day, long time, long pair, long length) {
    return (time - day.fromSlot() * TICKS_PER_SLOT) << TIME_SHIFT
        | pair << LENGTH_BITS
        | Math.max(0, Math.min(LONGEST, length));
  }

  /** In ticks from 1970. */
  static long time(FlowDay day, long record) {
    return day.fromSlot() * TICKS_PER_SLOT + (record >>> TIME_SHIFT);
  }

  static long slot(long ticks) {
    return Math.floorDiv(ticks, TICKS_PER_SLOT);
  }

  static long pair(long record) {
    return record >>> LENGTH_BITS & ((1L << FlowPairs.BITS) - 1);
  }

  static int length(long record) {
    return (int) record & LONGEST;
  }

  /**
   * Its length is dithered over a minute. Sweeps, and many feeds, see a phone once a minute, and
   * the median of whole minutes would be one too. The dither goes by this phone's leg alone.
   */
  static Leg toLeg(FlowDay day, long phone, long record) {
    int dither = Math.floorMod(HashCommon.murmurHash3(phone ^ record), DITHER_SECONDS);
    return new Leg(
        pair(record),
        day.hourOf(slot(time(day, record))),
        length(record) * (Fix.TICK_MILLIS / 1000) + dither - DITHER_SECONDS / 2);
  }
}
