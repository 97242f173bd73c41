package throng.proxy.intake;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.net.loop.Loop;

/**
 * Bounds the bytes that one proxy is copying. Further batches wait here, and hold their feeds back.
 * In the network they would wait ahead of the calls that seal an epoch, and no proxy could tell how
 * long the queue is. See {@code journal/shedding-a-leap.md}.
 */
final class CopyWindow {
  /** Enough for 160 MB a second between sites that are 100 ms apart. */
  static final long BYTES = 16 << 20;

  /** A new time weighs one part in so many. */
  private static final int SMOOTHING = 8;

  private final Loop loop;
  private final long mostBytes;

  /** Its bound is that of the calls on each feed's connection. */
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  private long bytes;
  private double usualMillis;

  private record Waiting(long since, long bytes, CompletableFuture<Void> turn) {}

  CopyWindow(Loop loop, long mostBytes) {
    this.loop = loop;
    this.mostBytes = mostBytes;
  }

  /** Starts some work on so many bytes, once the window has room. */
  <T> CompletableFuture<T> run(long itsBytes, Supplier<CompletableFuture<T>> work) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waiting.add(new Waiting(loop.runningMillis(), itsBytes, turn));
    CompletableFuture<T> result = turn.thenCompose(ready -> timed(work.get()));
    loop.when(result, done -> release(itsBytes), failure -> release(itsBytes));
    admit();
    return result;
  }

  /** For how long the first batch has waited, or 0. */
  long waitMillis() {
    return waiting.isEmpty() ? 0 : loop.runningMillis() - waiting.getFirst().since;
  }

  /** How long a copy takes while the window is full, and otherwise 0. */
  long usualMillis() {
    return bytes < mostBytes ? 0 : (long) usualMillis;
  }

  private <T> CompletableFuture<T> timed(CompletableFuture<T> work) {
    long since = loop.runningMillis();
    return work.whenComplete(
        (result, failure) ->
            usualMillis += ((double) (loop.runningMillis() - since) - usualMillis) / SMOOTHING);
  }

  private void release(long itsBytes) {
    bytes -= itsBytes;
    admit();
  }

  private void admit() {
    while (bytes < mostBytes && !waiting.isEmpty()) {
      Waiting next = waiting.remove();
      bytes += next.bytes;
      next.turn.complete(null);
    }
  }
}
