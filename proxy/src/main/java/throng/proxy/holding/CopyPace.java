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
  /** They stop this part of an epoch before its close, when its last early scans begin. */
  private static final double BEFORE_CLOSE = 0.1;

  /** An epoch that is still unpublished this part of one later may well be waiting for a table. */
  private static final double AFTER_CLOSE = 0.3;

  private static final int PAUSE_IN_PARTS = 3;

  private final Loop loop;
  private final ClusterClock clock;
  private final Epochs epochs;
  private final BooleanSupplier busy;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long published = Epochs.NONE;
  private int underWay;
  private long pausedUntil;

  private record Waiting(BooleanSupplier awaited, CompletableFuture<Void> turn) {}

  CopyPace(NodeContext context, ClusterClock clock, BooleanSupplier busy) {
    this.clock = clock;
    this.busy = busy;
    loop = context.loop();
    epochs = context.settings().parameters().epochs();
  }

  void onPublished(long epoch) {
    published = epoch;
    poll();
  }

  /** Whether copies may go side by side. */
  boolean isCalm() {
    return !isClosing() && !busy.getAsBoolean();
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
    return isCalm() || (!isClosing() && underWay == 0 && loop.elapsedMillis() >= pausedUntil);
  }

  private <T> CompletableFuture<T> timed(Supplier<CompletableFuture<T>> part) {
    long since = loop.elapsedMillis();
    underWay++;
    return part.get()
        .whenComplete(
            (done, failure) -> {
              underWay--;
              long pause = failure == null ? PAUSE_IN_PARTS * (loop.elapsedMillis() - since) : 0;
              pausedUntil = loop.elapsedMillis() + pause;
              loop.schedule(pause, this::poll);
            });
  }

  private boolean isClosing() {
    long length = epochs.lengthMillis();
    long left = clock.untilNextClose();
    return left < BEFORE_CLOSE * length
        || (left <= length && length - left < AFTER_CLOSE * length && published < clock.closed());
  }
}
