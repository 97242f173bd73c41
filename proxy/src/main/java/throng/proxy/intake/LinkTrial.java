package throng.proxy.intake;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import throng.client.wire.Rows;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol;

/**
 * Finds whether a JSON request's reports could be passed on in time, by sending as much padding
 * first. A thin link's round trips are quick until it is full, and reports that have been sent
 * can't be taken back for the client to try another proxy.
 */
record LinkTrial(Loop loop, PeerClient peers) {
  /** A link that carries the heartbeats carries so many bytes too. */
  private static final int FEW_BYTES = 1024;

  /** Gives false if it took too long to reach half of the others, and another proxy is quicker. */
  CompletableFuture<Boolean> carries(int reports, long withinMillis) {
    List<Node> others = peers.apart();
    int bytes = reports * Rows.BYTES / Math.max(1, others.size());
    if (bytes <= FEW_BYTES) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> carried = new CompletableFuture<>();
    AtomicInteger reached = new AtomicInteger();
    ProxyProtocol.Padding padding = new ProxyProtocol.Padding(new byte[bytes]);
    for (Node other : others) {
      loop.when(
          peers.work(other.name(), ProxyProtocol.PAD, padding),
          answer -> {
            if (2 * reached.incrementAndGet() >= others.size()) {
              carried.complete(true);
            }
          },
          failure -> {});
    }
    Loop.Timer timer =
        loop.timeout(withinMillis, () -> carried.complete(!peers.links().anotherIsQuicker()));
    return carried.whenComplete((result, failure) -> timer.cancel());
  }
}
