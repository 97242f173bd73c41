package throng.net.loop;

import java.util.function.LongSupplier;

/**
 * Parts elapsed time into running and stalled, by the pulses of a loop. Of each wait for a pulse,
 * one {@linkplain Loop#TURN_MILLIS turn} counts as running. Any thread may read it.
 */
final class RunningClock {
  static final long PULSE_MILLIS = Loop.TURN_MILLIS / 2;

  private final LongSupplier elapsedMillis;
  private volatile Pulse last;

  private record Pulse(long at, long stalledBefore) {
    long stalledBy(long now) {
      return stalledBefore + Math.max(0, now - at - Loop.TURN_MILLIS);
    }
  }

  RunningClock(LongSupplier elapsedMillis) {
    this.elapsedMillis = elapsedMillis;
    last = new Pulse(elapsedMillis.getAsLong(), 0);
  }

  /** To be called on the loop, every {@link #PULSE_MILLIS}. */
  void pulse() {
    Pulse before = last;
    long now = elapsedMillis.getAsLong();
    last = new Pulse(now, before.stalledBy(now));
  }

  /** Until it is resumed it expects no pulse, and all time counts as running. */
  void suspend() {
    last = new Pulse(Long.MAX_VALUE / 2, stalledMillis());
  }

  void resume() {
    pulse();
  }

  long stalledMillis() {
    return last.stalledBy(elapsedMillis.getAsLong());
  }

  long runningMillis() {
    long now = elapsedMillis.getAsLong();
    return now - last.stalledBy(now);
  }
}
