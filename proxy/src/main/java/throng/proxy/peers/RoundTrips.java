package throng.proxy.peers;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;

/** Times short calls on one connection to a peer, one call at a time, by the running clock. */
final class RoundTrips {
  private static final int RECENT_TICKS = 5;

  private final Loop loop;
  private final Queue<Long> recent = EvictingQueue.create(RECENT_TICKS);
  private boolean underWay;
  private long sentAt;
  private long millis;

  RoundTrips(Loop loop) {
    this.loop = loop;
  }

  /** The last round trip, or how long the next had taken at the last tick, if that is more. */
  long millis() {
    return millis;
  }

  /** The most that {@link #millis} has been in the last few ticks. */
  long peakMillis() {
    return recent.stream().reduce(millis, Math::max);
  }

  void tick() {
    if (underWay) {
      millis = Math.max(millis, waited());
    }
    recent.add(millis);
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
          millis = waited();
        },
        failure -> underWay = false);
  }

  private long waited() {
    return loop.runningMillis() - sentAt;
  }
}
