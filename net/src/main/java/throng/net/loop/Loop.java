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
  /** A task that has yet to run. */
  interface Timer {
    void cancel();
  }

  /** This machine's idea of Unix time. It may be wrong, and may jump. */
  long wallMillis();

  /** Time since some fixed moment. It never jumps, and runs on while the process is paused. */
  long elapsedMillis();

  Timer schedule(long delayMillis, Runnable task);

  /** Runs a task again and again, waiting {@code delayMillis} before each run. */
  Timer repeat(long delayMillis, Runnable task);

  /**
   * Runs slow or blocking work on another thread, and completes on this loop. Pieces of work may
   * overlap and end in any order; the caller bounds how many it has under way.
   */
  <T> CompletableFuture<T> offload(Callable<T> work);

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
