package throng.proxy.holding;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;

/**
 * Keeps long scans at once to half as many as the cores. With more, the loop and the network
 * starve, and the proxy seems silent to the sealer that waits for it. Tallies go before a standby's
 * scans.
 */
final class ScanQueue {
  /** A scan of fewer rows is over before it could starve anything. */
  private static final long LONG_SCAN_ROWS = 100_000;

  private final Loop loop;
  private final Deque<CompletableFuture<Void>> tallies = new ArrayDeque<>();
  private final Deque<CompletableFuture<Void>> others = new ArrayDeque<>();
  private int idleCores = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  ScanQueue(Loop loop) {
    this.loop = loop;
  }

  <T> CompletableFuture<T> run(long rows, boolean tally, Callable<T> scan) {
    if (rows < LONG_SCAN_ROWS) {
      return loop.offload(scan);
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    (tally ? tallies : others).add(turn);
    CompletableFuture<T> result =
        turn.thenCompose(ready -> loop.offload(scan))
            .whenComplete(
                (value, failure) -> {
                  idleCores++;
                  next();
                });
    next();
    return result;
  }

  private void next() {
    Deque<CompletableFuture<Void>> first = tallies.isEmpty() ? others : tallies;
    if (idleCores > 0 && !first.isEmpty()) {
      idleCores--;
      first.remove().complete(null);
    }
  }
}
