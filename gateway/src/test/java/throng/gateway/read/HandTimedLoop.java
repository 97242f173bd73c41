package throng.gateway.read;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;

/** A real loop's threads, with a clock that only a test moves. So no stall makes a timer fire. */
final class HandTimedLoop implements Loop {
  private final Loop threads;
  private final Map<Runnable, Long> due = new LinkedHashMap<>();
  private long now;

  HandTimedLoop(Loop threads) {
    this.threads = threads;
  }

  /** Returns once the timers of that time have run. */
  void pass(long millis) {
    CompletableFuture.runAsync(
            () -> {
              now += millis;
              for (Runnable task : due.keySet().toArray(Runnable[]::new)) {
                if (due.getOrDefault(task, Long.MAX_VALUE) <= now) {
                  due.remove(task);
                  task.run();
                }
              }
            },
            threads)
        .join();
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    due.put(task, now + delayMillis);
    return () -> due.remove(task);
  }

  @Override
  public Timer repeat(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void execute(Runnable task) {
    threads.execute(task);
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    return threads.offload(work);
  }

  @Override
  public long wallMillis() {
    return now;
  }

  @Override
  public long elapsedMillis() {
    return now;
  }

  @Override
  public long runningMillis() {
    return now;
  }

  @Override
  public long stalledMillis() {
    return 0;
  }
}
