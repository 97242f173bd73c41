package throng.net.loop;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import throng.net.CallException;

/**
 * A node's one thread of logic, with its clocks. Handlers, timers and the completions of calls all
 * run on it, so the logic needs no locks, and a test can run a whole cluster from a seed. Only
 * {@link #execute} and the clocks may be used from another thread. A task that throws has broken an
 * invariant, and stops the node.
 */
public interface Loop extends Executor {
  int FEWEST_WORKERS = 8;

  /** The longest that a loop can go without taking up new work, and not be stalled. */
  long TURN_MILLIS = 100;

  /** A task that has yet to run. */
  interface Timer {
    void cancel();
  }

  /** This machine's idea of Unix time. It may be wrong, and may jump. */
  long wallMillis();

  /** Time since some fixed moment. It never jumps, and runs on while the process is paused. */
  long elapsedMillis();

  /**
   * The part of {@link #elapsedMillis} in which this loop stood still for longer than a turn: in a
   * pause, a collection or one long task, for want of a core, or as elapsed time leapt.
   */
  long stalledMillis();

  /**
   * Elapsed time without the stalls. Patience with another process goes by this clock, since its
   * answer may have been waiting all through a stall.
   */
  long runningMillis();

  /** The part of {@link #elapsedMillis} in which this loop had a core, and worked. */
  default long workedMillis() {
    return 0;
  }

  Timer schedule(long delayMillis, Runnable task);

  /** As {@link #schedule}, but by {@link #runningMillis}, for giving up on another process. */
  default Timer timeout(long delayMillis, Runnable task) {
    return new Timeout(this, delayMillis, task, () -> {});
  }

  /** Runs a task again and again, waiting {@code delayMillis} before each run. */
  Timer repeat(long delayMillis, Runnable task);

  /**
   * As {@link #repeat}, but at multiples of the period on this machine's clock. Such tasks then
   * share one waking, and the calls that several nodes make in them arrive together. The first run
   * may come early.
   */
  default Timer repeatInStep(long periodMillis, Runnable task) {
    return repeat(periodMillis, task);
  }

  /**
   * Runs slow or blocking work on another thread, and completes on this loop. Pieces of work may
   * overlap and end in any order; the caller bounds how many it has under way.
   */
  <T> CompletableFuture<T> offload(Callable<T> work);

  /** How many such pieces can run at once. */
  default int workers() {
    return FEWEST_WORKERS;
  }

  /**
   * Hedges a call: runs a task, such as a second call elsewhere, if the call has not ended within a
   * delay. The call must end on this loop.
   */
  default <T> CompletableFuture<T> hedged(
      CompletableFuture<T> call, long delayMillis, Runnable onSlow) {
    Timer timer = schedule(delayMillis, onSlow);
    return call.whenComplete((value, failure) -> timer.cancel());
  }

  /**
   * Runs one of two tasks on this loop when a future ends, on whatever thread. Unlike a future's
   * own callbacks, a task that throws is not swallowed.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  default <T> void when(
      CompletableFuture<T> future, Consumer<T> done, Consumer<CallException> failed) {
    future.whenComplete(
        (value, failure) ->
            execute(
                failure == null
                    ? () -> done.accept(value)
                    : () -> failed.accept(CallException.of(failure))));
  }
}
