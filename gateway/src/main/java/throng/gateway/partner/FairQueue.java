package throng.gateway.partner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs jobs of a bounded total weight at a time, and takes the keys in turn. No key can fill every
 * lane.
 */
final class FairQueue {
  private record Waiting(long weight, long lastMillis, CompletableFuture<Void> turn) {}

  private static final class Share {
    final Deque<Waiting> waiting = new ArrayDeque<>();
    long running;
    long lastTurn;
  }

  private final long lanes;
  private final long lanesPerKey;
  private final Map<String, Share> shares = new TreeMap<>();
  private long running;
  private int waiting;
  private long turns;
  private boolean dispatching;

  FairQueue(long lanes, long lanesPerKey) {
    this.lanes = lanes;
    this.lanesPerKey = lanesPerKey;
  }

  /** Starts a job in its key's turn. It keeps its lane until its future ends. */
  <T> CompletableFuture<T> run(String key, Supplier<CompletableFuture<T>> job) {
    return run(key, 1, job);
  }

  /** The same for a job that takes several lanes, or all of its key's if it wants more. */
  <T> CompletableFuture<T> run(String key, long wanted, Supplier<CompletableFuture<T>> job) {
    return run(key, wanted, Long.MAX_VALUE, job);
  }

  /** The same for a job that {@link #refuseOverdue} takes out if it still waits after some time. */
  <T> CompletableFuture<T> run(
      String key, long wanted, long lastMillis, Supplier<CompletableFuture<T>> job) {
    Share share = shares.computeIfAbsent(key, name -> new Share());
    long weight = Math.min(wanted, lanesPerKey);
    Waiting next = new Waiting(weight, lastMillis, new CompletableFuture<>());
    CompletableFuture<T> result =
        next.turn
            .thenCompose(now -> job.get())
            .whenComplete(
                (value, failure) -> {
                  if (!next.turn.isCompletedExceptionally()) {
                    leave(share, weight);
                  }
                });
    if (waiting == 0 && fits(share, weight)) {
      start(share, next);
    } else {
      share.waiting.add(next);
      waiting++;
      dispatch();
    }
    return result;
  }

  /** Fails the jobs that are past their time. Each key's must have come in the order of those. */
  void refuseOverdue(long nowMillis, Supplier<RuntimeException> refusal) {
    List<Waiting> overdue = new ArrayList<>();
    for (Share share : shares.values()) {
      while (!share.waiting.isEmpty() && share.waiting.element().lastMillis < nowMillis) {
        overdue.add(share.waiting.remove());
      }
    }
    waiting -= overdue.size();
    overdue.forEach(job -> job.turn.completeExceptionally(refusal.get()));
    // A lighter one may have waited behind them.
    dispatch();
  }

  /** Whether such a job would start at once. */
  boolean hasRoom(String key, long wanted) {
    Share share = shares.computeIfAbsent(key, name -> new Share());
    return share.waiting.isEmpty() && fits(share, Math.min(wanted, lanesPerKey));
  }

  int waiting(String key) {
    Share share = shares.get(key);
    return share == null ? 0 : share.waiting.size();
  }

  int waiting() {
    return waiting;
  }

  private boolean fits(Share share, long weight) {
    return running + weight <= lanes && share.running + weight <= lanesPerKey;
  }

  private void start(Share share, Waiting job) {
    running += job.weight;
    share.running += job.weight;
    share.lastTurn = ++turns;
    job.turn.complete(null);
  }

  private void leave(Share share, long weight) {
    share.running -= weight;
    running -= weight;
    dispatch();
  }

  /** A job that ends at once comes back here, and must not start the next from within itself. */
  private void dispatch() {
    if (dispatching) {
      return;
    }
    dispatching = true;
    while (waiting > 0) {
      Share next =
          shares.values().stream()
              .filter(
                  share -> !share.waiting.isEmpty() && fits(share, share.waiting.element().weight))
              .min(Comparator.comparingLong(share -> share.lastTurn))
              .orElse(null);
      if (next == null) {
        break;
      }
      waiting--;
      start(next, next.waiting.remove());
    }
    dispatching = false;
  }
}
