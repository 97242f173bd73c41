package throng.gateway.read;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;

/**
 * The disk that a gateway's copies are on. It may hang, so its work takes only a few of the loop's
 * workers, and no question waits for it while any of that work is overdue. Use it on the loop.
 */
final class CopyDisk {
  private static final int THREADS = 3;
  private static final long OVERDUE_MILLIS = 2000;

  /** So long a stall is no mere burst of writes. */
  private static final long WARNING_MILLIS = 3000;

  private final Loop loop;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private final Set<Runnable> onStall = new LinkedHashSet<>();
  private int running;
  private int overdue;
  private long stalledAt;

  CopyDisk(Loop loop) {
    this.loop = loop;
  }

  boolean isStalled() {
    return overdue > 0;
  }

  Optional<String> problem() {
    return isStalled() && loop.elapsedMillis() - stalledAt >= WARNING_MILLIS
        ? Optional.of("its disk does not answer, so storage counts the old hours")
        : Optional.empty();
  }

  /** Waits for the work, however long it takes. */
  <T> CompletableFuture<T> run(Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    waiting.add(() -> start(work, result));
    startWaiting();
    return result;
  }

  /** Gives nothing once the disk is stalled. The work may still go on, so it must share nothing. */
  <T> CompletableFuture<Optional<T>> unlessStalled(Callable<T> work) {
    if (isStalled()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<T>> result = run(() -> Optional.of(work.call()));
    Runnable giveUp = () -> result.complete(Optional.empty());
    onStall.add(giveUp);
    return result.whenComplete((value, failure) -> onStall.remove(giveUp));
  }

  private void startWaiting() {
    while (running < THREADS && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }

  private <T> void start(Callable<T> work, CompletableFuture<T> result) {
    if (result.isDone()) {
      return;
    }
    running++;
    CompletableFuture<T> done = loop.offload(work);
    Runnable onOverdue =
        () -> {
          stalledAt = overdue++ == 0 ? loop.elapsedMillis() : stalledAt;
          done.whenComplete((value, failure) -> overdue--);
          List.copyOf(onStall).forEach(Runnable::run);
        };
    loop.hedged(done, OVERDUE_MILLIS, onOverdue)
        .whenComplete(
            (value, failure) -> {
              running--;
              startWaiting();
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
            });
  }
}
