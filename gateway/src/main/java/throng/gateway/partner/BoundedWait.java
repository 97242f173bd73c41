package throng.gateway.partner;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import throng.gateway.question.Problem;

/**
 * A {@link FairQueue} that refuses what it can't start soon. Each second it measures how fast a
 * key's queue moves, and lets that hold only a second's work; or a fifth of that, once it has not
 * been empty for five. Keys take turns, so only one that asks for more than its share has such a
 * queue. {@code journal/gateway-overload.md} has the measurements.
 */
final class BoundedWait {
  private static final long MEASURED_MILLIS = 1000;
  private static final long BURST_MILLIS = 5000;
  private static final long BURST_WAIT_MILLIS = 1000;
  private static final long STANDING_WAIT_MILLIS = 200;

  /** For a burst that turns out to be of slow work. */
  private static final long MAX_WAIT_MILLIS = 15_000;

  /** However slow the work is. A page, or a key's watches, ask for fewer at a time. */
  private static final int ALWAYS_WAITING = 32;

  /** How one key's queue has moved since it was last measured. */
  private static final class Pace {
    long emptyAtMillis;
    long sinceMillis;
    long started;
    long mostWaiting;

    void restart(long nowMillis, long most) {
      sinceMillis = nowMillis;
      started = 0;
      mostWaiting = most;
    }
  }

  private final LongSupplier millis;
  private final FairQueue queue;
  private final Map<String, Pace> paces = new HashMap<>();

  /** Takes a clock that leaves out stalls, so that a pause does not pass for an overload. */
  BoundedWait(LongSupplier millis, FairQueue queue) {
    this.millis = millis;
    this.queue = queue;
  }

  /** As {@link FairQueue#run}, or throws a {@link Problem}. */
  <T> CompletableFuture<T> run(String key, Supplier<CompletableFuture<T>> job) {
    return run(key, 1, job);
  }

  /** The same for a job that takes several lanes. */
  <T> CompletableFuture<T> run(String key, long lanes, Supplier<CompletableFuture<T>> job) {
    Pace pace = paces.computeIfAbsent(key, absent -> new Pace());
    long now = millis.getAsLong();
    long measured = now - pace.sinceMillis;
    if (queue.waiting(key) == 0) {
      pace.emptyAtMillis = now;
      pace.restart(now, Long.MAX_VALUE);
    } else if (measured >= MEASURED_MILLIS) {
      long wait =
          now - pace.emptyAtMillis < BURST_MILLIS ? BURST_WAIT_MILLIS : STANDING_WAIT_MILLIS;
      pace.restart(now, Math.max(ALWAYS_WAITING, pace.started * wait / measured));
    }
    if (queue.waiting(key) >= pace.mostWaiting) {
      throw overloaded();
    }
    long last = now + MAX_WAIT_MILLIS;
    return queue.run(
        key,
        lanes,
        last,
        () -> {
          if (millis.getAsLong() > last) {
            throw overloaded();
          }
          pace.started++;
          return job.get();
        });
  }

  /** Refuses the jobs that have waited too long. Slow work would otherwise keep them waiting. */
  void refuseOverdue() {
    queue.refuseOverdue(millis.getAsLong(), BoundedWait::overloaded);
  }

  boolean hasRoom(String key, long lanes) {
    return queue.hasRoom(key, lanes);
  }

  int waiting(String key) {
    return queue.waiting(key);
  }

  int waiting() {
    return queue.waiting();
  }

  private static Problem overloaded() {
    return Problem.unavailable(
        "this gateway can't keep up with this key's questions; ask again later, or ask another");
  }
}
