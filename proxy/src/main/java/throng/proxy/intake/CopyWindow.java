package throng.proxy.intake;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import throng.net.loop.Loop;

/**
 * Bounds the bytes that one proxy is copying. Further batches wait here, and hold their feeds back.
 * In the network they would wait ahead of the calls that seal an epoch, and no proxy could tell how
 * long the queue is. So the bound goes by time: a batch that ends while copies queue on the links
 * takes its room away, and any other adds as much. See {@code journal/shedding-a-leap.md} and
 * {@code journal/bug-core-16}.
 */
final class CopyWindow {
  /** Enough for 160 MB a second between sites that are 100 ms apart. */
  static final long MOST_BYTES = 16 << 20;

  /** Two full batches get in, so that the links carry one while the other is answered. */
  static final long LEAST_BYTES = 1 << 20;

  /** With few feeds, a queue is gone for a moment whenever one waits for its receipts. */
  private static final long GAP_MILLIS = 200;

  /** A new time weighs one part in so many. */
  private static final int SMOOTHING = 8;

  private final Loop loop;
  private final long leastBytes;
  private final long mostBytes;
  private final BooleanSupplier linksQueue;

  /** Its bound is that of the calls on each feed's connection. */
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  private long size;
  private long bytes;
  private boolean queued;
  private long queuedSince;
  private long lastQueuedAt;
  private double usualMillis;

  private record Waiting(long bytes, CompletableFuture<Void> turn) {}

  CopyWindow(Loop loop, long leastBytes, long mostBytes, BooleanSupplier linksQueue) {
    this.loop = loop;
    this.leastBytes = leastBytes;
    this.mostBytes = mostBytes;
    this.linksQueue = linksQueue;
    size = mostBytes;
  }

  /** Starts some work on so many bytes, once the window has room. */
  <T> CompletableFuture<T> run(long itsBytes, Supplier<CompletableFuture<T>> work) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waiting.add(new Waiting(itsBytes, turn));
    CompletableFuture<T> result = turn.thenCompose(ready -> timed(work.get()));
    loop.when(result, done -> release(itsBytes), failure -> release(itsBytes));
    admit();
    return result;
  }

  /**
   * For how long a queue has stood, here or on the links, or 0. Each feed has only a few batches on
   * their way, so the wait of one says little of how far behind the feeds are.
   */
  long queuedMillis() {
    noteQueue();
    return queued ? loop.runningMillis() - queuedSince : 0;
  }

  /** How long a copy takes while the links are full, and otherwise 0. */
  long usualMillis() {
    return bytes >= size || queued ? (long) usualMillis : 0;
  }

  private void noteQueue() {
    long now = loop.runningMillis();
    if (!waiting.isEmpty() || (bytes >= leastBytes && linksQueue.getAsBoolean())) {
      queuedSince = queued ? queuedSince : now;
      queued = true;
      lastQueuedAt = now;
    }
    queued &= now - lastQueuedAt < GAP_MILLIS;
  }

  private <T> CompletableFuture<T> timed(CompletableFuture<T> work) {
    long since = loop.runningMillis();
    return work.whenComplete(
        (result, failure) ->
            usualMillis += ((double) (loop.runningMillis() - since) - usualMillis) / SMOOTHING);
  }

  private void release(long itsBytes) {
    bytes -= itsBytes;
    size =
        Longs.constrainToRange(
            linksQueue.getAsBoolean() ? Math.min(size, bytes) : size + itsBytes,
            leastBytes,
            mostBytes);
    admit();
  }

  private void admit() {
    while (bytes < size && !waiting.isEmpty()) {
      Waiting next = waiting.remove();
      bytes += next.bytes;
      next.turn.complete(null);
    }
    noteQueue();
  }
}
