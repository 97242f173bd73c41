package throng.net.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * See {@link Loop#repeatInStep}. The clock gives only the phase: however it jumps, a wait lasts
 * from a quarter of the period to five quarters.
 */
final class SteppedTimer implements Loop.Timer {
  private final ScheduledExecutorService thread;
  private final long periodNanos;
  private final Runnable task;
  private volatile @Nullable Future<?> next;
  private volatile boolean cancelled;

  SteppedTimer(ScheduledExecutorService thread, long periodMillis, Runnable task) {
    this.thread = thread;
    this.task = task;
    periodNanos = MILLISECONDS.toNanos(periodMillis);
    scheduleNext();
  }

  static long waitNanos(Instant now, long periodNanos) {
    long millis = Math.floorMod(now.toEpochMilli(), NANOSECONDS.toMillis(periodNanos));
    long nanos = now.getLong(ChronoField.NANO_OF_SECOND) % MILLISECONDS.toNanos(1);
    long left = periodNanos - MILLISECONDS.toNanos(millis) - nanos;
    return left < periodNanos / 4 ? left + periodNanos : left;
  }

  @Override
  public void cancel() {
    cancelled = true;
    Future<?> pending = next;
    if (pending != null) {
      pending.cancel(false);
    }
  }

  private void run() {
    if (!cancelled) {
      task.run();
      scheduleNext();
    }
  }

  private void scheduleNext() {
    if (!cancelled && !thread.isShutdown()) {
      next = thread.schedule(this::run, waitNanos(Instant.now(), periodNanos), NANOSECONDS);
    }
  }
}
