package throng.testkit;

import static throng.testkit.EventQueue.MICROS_PER_MILLI;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import throng.net.loop.Loop;
import throng.net.loop.WatchedFuture;

/** The loop of one simulated process, from its start to its crash. */
final class SimLoop implements Loop {
  private static final int USUAL_WORK_MICROS = 3_000;
  private static final int SLOW_WORK_MICROS = 40_000;
  private static final int SLOW_ONE_IN = 20;

  private final EventQueue events;
  private final SimDisk disk;
  private final RandomGenerator random;
  private final LongSupplier wallClock;
  private final Consumer<Throwable> onBug;
  private final Queue<Runnable> overdue = new ArrayDeque<>();
  private long startMicros;
  private long pausedAt;
  private long stalledMillis;
  private long workedMillis;
  private boolean paused;
  private boolean dead;
  private int workSlowdown = 1;
  private BiConsumer<Object, Runnable> core = (result, done) -> done.run();

  private final class Scheduled implements Timer, Runnable {
    private final long delayMillis;
    private final boolean repeats;
    private final Runnable task;
    private boolean cancelled;

    Scheduled(long delayMillis, boolean repeats, Runnable task) {
      this.delayMillis = Math.min(delayMillis, Integer.MAX_VALUE * MICROS_PER_MILLI);
      this.repeats = repeats;
      this.task = task;
    }

    Timer arm() {
      after(delayMillis * MICROS_PER_MILLI, this);
      return this;
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
        if (repeats) {
          arm();
        }
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }

  SimLoop(
      EventQueue events,
      RandomGenerator random,
      LongSupplier wallClock,
      SimDisk disk,
      Consumer<Throwable> onBug) {
    this.disk = disk;
    this.onBug = onBug;
    this.events = events;
    this.random = random;
    this.wallClock = wallClock;
    startMicros = events.nowMicros();
  }

  @Override
  public long wallMillis() {
    return wallClock.getAsLong();
  }

  @Override
  public long elapsedMillis() {
    return (events.nowMicros() - startMicros) / MICROS_PER_MILLI;
  }

  @Override
  public long stalledMillis() {
    return stalledMillis + (paused ? stallIn(elapsedMillis() - pausedAt) : 0);
  }

  @Override
  public long runningMillis() {
    return elapsedMillis() - stalledMillis();
  }

  @Override
  public long workedMillis() {
    return workedMillis;
  }

  private static long stallIn(long gapMillis) {
    return Math.max(0, gapMillis - TURN_MILLIS);
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return new Scheduled(delayMillis, false, task).arm();
  }

  @Override
  public Timer repeat(long delayMillis, Runnable task) {
    return new Scheduled(delayMillis, true, task).arm();
  }

  /** The work and its completion are two events, so a crash can fall between them. */
  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    CompletableFuture<T> result = new WatchedFuture<>(onBug);
    after(
        workMicros(),
        () -> {
          try {
            T value = work.call();
            if (!disk.touchedHungFile()) {
              core.accept(value, () -> after(workMicros(), () -> result.complete(value)));
            }
          } catch (Exception e) {
            after(workMicros(), () -> result.completeExceptionally(e));
          }
        });
    return result;
  }

  void slowWork(int times) {
    workSlowdown = times;
  }

  void delayWork(ToLongFunction<Object> millis) {
    core = (result, done) -> after(millis.applyAsLong(result) * MICROS_PER_MILLI, done);
  }

  void workOn(SimCore shared) {
    core = shared::spend;
  }

  boolean isDead() {
    return dead;
  }

  boolean isPaused() {
    return paused;
  }

  void kill() {
    dead = true;
    overdue.clear();
  }

  void leap(long millis) {
    startMicros -= millis * MICROS_PER_MILLI;
    stalledMillis += paused ? 0 : stallIn(millis);
  }

  void pause() {
    pausedAt = paused ? pausedAt : elapsedMillis();
    paused = true;
  }

  /** Stands still for a while, as for one long task. It does nothing unless the loop runs. */
  void work(long millis) {
    if (!paused) {
      pause();
      workedMillis += millis;
      events.after(millis * MICROS_PER_MILLI, this::resume);
    }
  }

  void resume() {
    stalledMillis = stalledMillis();
    paused = false;
    events.after(0, this::catchUp);
  }

  private void catchUp() {
    if (!paused && !overdue.isEmpty()) {
      events.after(0, this::catchUp);
      overdue.remove().run();
    }
  }

  private void after(long delayMicros, Runnable task) {
    events.after(
        delayMicros,
        () -> {
          if (dead) {
            return;
          }
          if (paused || !overdue.isEmpty()) {
            overdue.add(task);
          } else {
            task.run();
          }
        });
  }

  private long workMicros() {
    int most = random.nextInt(SLOW_ONE_IN) == 0 ? SLOW_WORK_MICROS : USUAL_WORK_MICROS;
    return (long) workSlowdown * random.nextInt(most);
  }
}
