package throng.proxy.peers;

import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;

/** Times short calls on one connection to a peer, one call at a time, by the running clock. */
final class RoundTrips {
  private final Loop loop;
  private boolean underWay;
  private long sentAt;
  private long lastMillis;

  RoundTrips(Loop loop) {
    this.loop = loop;
  }

  /** The last round trip, or how long the next has taken so far, if that is more. */
  long millis() {
    return underWay ? Math.max(lastMillis, waited()) : lastMillis;
  }

  boolean idle() {
    return !underWay;
  }

  /** Times a call that has just been made. The last must have ended. */
  void time(CompletableFuture<?> call) {
    underWay = true;
    sentAt = loop.runningMillis();
    loop.when(
        call,
        answer -> {
          underWay = false;
          lastMillis = waited();
        },
        failure -> underWay = false);
  }

  private long waited() {
    return loop.runningMillis() - sentAt;
  }
}
