package throng.checker.load;

import it.unimi.dsi.fastutil.HashCommon;
import throng.city.RoughPhones;
import throng.model.Parameters;

/**
 * When a mobile network's events come, scaled to the carry so that a short run has the longest
 * silences that it allows. A quarter of the phones are idle, and report only just before they would
 * run out. The others also have bursts, up to 30 in a carry.
 */
final class EventTimes {
  private static final long MIN_DELAY_MILLIS = 5_000;
  private static final long MAX_DELAY_MILLIS = 20_000;
  private static final int IDLE_ONE_IN = 4;
  private static final int BURST_TICKS = 2;
  private static final int BURSTS_IN_A_CARRY = 30;
  private static final int FEWEST_TURNS = 3;

  private final long epochMillis;
  private final long idleTicks;

  /** One turn in so many has a burst. */
  private final long turns;

  EventTimes(Parameters parameters) {
    epochMillis = parameters.epochMillis();
    idleTicks = Math.max(1, (parameters.carryMillis() - MAX_DELAY_MILLIS) / epochMillis - 1);
    turns =
        Math.max(
            FEWEST_TURNS, parameters.carryMillis() / epochMillis / BURST_TICKS / BURSTS_IN_A_CARRY);
  }

  /**
   * When a report reaches its feed, or {@link RoughPhones#NEVER}. Every phone reports in the run's
   * first tick, and delays then grow gradually, so that the start is no pause.
   */
  long arrivalMillis(int phone, long ticksIn, long dueMillis) {
    long own = HashCommon.murmurHash3(phone + 1L) >>> 2;
    boolean bursts =
        own % IDLE_ONE_IN > 0 && HashCommon.murmurHash3((own + ticksIn) / BURST_TICKS) % turns == 0;
    if (ticksIn > 0 && !bursts && (own / IDLE_ONE_IN + ticksIn) % idleTicks > 0) {
      return RoughPhones.NEVER;
    }
    long delay =
        MIN_DELAY_MILLIS
            + Math.floorMod(
                HashCommon.murmurHash3(own - ticksIn), MAX_DELAY_MILLIS - MIN_DELAY_MILLIS);
    return dueMillis + Math.min(delay, delay * ticksIn * epochMillis / (2 * MAX_DELAY_MILLIS));
  }
}
