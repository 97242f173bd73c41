package throng.net.loop;

/** A timer that every stall of its loop puts off. */
final class Timeout implements Loop.Timer {
  private final Loop loop;
  private final long delayMillis;
  private final Runnable task;
  private final long startedAt;
  private Runnable onEnd;
  private Loop.Timer next;

  /** Runs {@code onEnd} once, whether it fires or is cancelled. */
  Timeout(Loop loop, long delayMillis, Runnable task, Runnable onEnd) {
    this.onEnd = onEnd;
    this.loop = loop;
    this.delayMillis = delayMillis;
    this.task = task;
    startedAt = loop.runningMillis();
    next = loop.schedule(delayMillis, this::check);
  }

  @Override
  public void cancel() {
    next.cancel();
    end();
  }

  private void fire() {
    task.run();
    end();
  }

  private void end() {
    onEnd.run();
    onEnd = () -> {};
  }

  /** Even when no time is left, what has arrived is read before the task runs. */
  private void check() {
    long left = delayMillis - (loop.runningMillis() - startedAt);
    next = left > 0 ? loop.schedule(left, this::check) : loop.schedule(0, this::fire);
  }
}
