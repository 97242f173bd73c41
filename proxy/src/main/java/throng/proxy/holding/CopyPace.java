package throng.proxy.holding;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import throng.model.Epochs;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.clock.ClusterClock;

/**
 * Lets reports come before the copies of tables that no epoch waits for. Those stop while an epoch
 * closes. While this proxy has other work they go a part at a time, for a quarter of the time. So
 * they take what is spare, and still end in an overload. See {@code journal/moving-tables.md}.
 */
final class CopyPace {
  /** They stop so long before a close, when its last early scans begin, or a tenth of an epoch. */
  private static final long BEFORE_CLOSE_MILLIS = 1000;

  /** No pause is over so many times as long. An epoch that takes longer may wait for a table. */
  private static final int LONGEST_PAUSE = 3;

  private static final int PAUSE_IN_PARTS = 3;

  /** A part that takes longer shows a full link or a busy source, and goes alone. */
  private static final long QUICK_MILLIS = 250;

  private final Loop loop;
  private final ClusterClock clock;
  private final long epochMillis;
  private final long beforeCloseMillis;
  private final BooleanSupplier busy;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long published = Epochs.NONE;
  private int underWay;
  private long pausedUntil;
  private boolean quick;

  private record Waiting(BooleanSupplier awaited, CompletableFuture<Void> turn) {}

  CopyPace(NodeContext context, ClusterClock clock, BooleanSupplier busy) {
    this.clock = clock;
    this.busy = busy;
    loop = context.loop();
    epochMillis = context.settings().parameters().epochMillis();
    beforeCloseMillis = Math.min(BEFORE_CLOSE_MILLIS, epochMillis / 10);
  }

  void onPublished(long epoch) {
    published = epoch;
    poll();
  }

  /** Whether copies may go side by side. */
  boolean isCalm() {
    return quick && !isClosing() && !busy.getAsBoolean();
  }

  /** Fetches a part in its turn, or as soon as an epoch waits for it. */
  <T> CompletableFuture<T> run(BooleanSupplier awaited, Supplier<CompletableFuture<T>> part) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<T> result = turn.thenCompose(due -> timed(part));
    waiting.add(new Waiting(awaited, turn));
    poll();
    return result;
  }

  /** To be called several times a second. */
  void poll() {
    for (Waiting each : List.copyOf(waiting)) {
      if ((each.awaited.getAsBoolean() || isOpen()) && waiting.remove(each)) {
        each.turn.complete(null);
      }
    }
  }

  private boolean isOpen() {
    boolean paused = busy.getAsBoolean() && loop.elapsedMillis() < pausedUntil;
    return isCalm() || (underWay == 0 && !paused && !isClosing());
  }

  private <T> CompletableFuture<T> timed(Supplier<CompletableFuture<T>> part) {
    long since = loop.elapsedMillis();
    underWay++;
    return part.get()
        .whenComplete(
            (done, failure) -> {
              underWay--;
              long took = loop.elapsedMillis() - since;
              quick = took < QUICK_MILLIS;
              long pause = Math.min(PAUSE_IN_PARTS * took, LONGEST_PAUSE * beforeCloseMillis);
              pausedUntil = loop.elapsedMillis() + pause;
              loop.execute(this::poll);
              loop.schedule(pause, this::poll);
            });
  }

  private boolean isClosing() {
    long left = clock.untilNextClose();
    boolean justClosed =
        left <= epochMillis && epochMillis - left < LONGEST_PAUSE * beforeCloseMillis;
    return left < beforeCloseMillis || (justClosed && published < clock.closed());
  }
}
