package throng.proxy.clock;

import java.util.HashMap;
import java.util.Map;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Progress;
import throng.model.Epochs;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.loop.StallDetector;

/**
 * One proxy's reading under the feed clock. It is the epoch of the slowest connected feed; when no
 * feed is connected, the furthest that any ended at. It goes back when a slower feed is heard
 * again.
 */
public final class FeedLeases {
  public static final int MAX_FEEDS = 10_000;

  /** A feed that has sent the last epoch of all stands one past it. */
  private static final long MAX_EPOCH = Epochs.MAX + 1;

  /**
   * After a start or a stall, time stands still this long, so that the first feed back can't pass
   * the rest.
   */
  public static final long REJOIN_MILLIS = 2500;

  private final Loop loop;
  private final StallDetector stalls;
  private final Map<Long, Lease> feeds = new HashMap<>();
  private long startedAt;
  private long furthestEnd = Epochs.NONE;
  private long epoch = Epochs.NONE;

  private record Lease(long epoch, boolean done, long renewedAt) {}

  FeedLeases(Loop loop) {
    this.loop = loop;
    stalls = new StallDetector(loop, FeedProtocol.LEASE_MILLIS / 2);
    startedAt = loop.elapsedMillis();
  }

  long epoch() {
    return epoch;
  }

  /** Notes a feed's progress, and returns whether the reading changed. */
  boolean heard(Progress progress) {
    if (progress.epoch() < Epochs.NONE
        || (progress.epoch() != Epochs.NONE && Math.abs(progress.epoch()) > MAX_EPOCH)) {
      throw new CallException(CallException.Code.INVALID, "that epoch is not a time");
    }
    if (feeds.size() >= MAX_FEEDS && !feeds.containsKey(progress.feed())) {
      throw new CallException(CallException.Code.UNAVAILABLE, "too many feeds");
    }
    feeds.put(progress.feed(), new Lease(progress.epoch(), progress.done(), loop.elapsedMillis()));
    if (progress.done()) {
      furthestEnd = Math.max(furthestEnd, progress.epoch());
    }
    return update();
  }

  /** Forgets silent feeds, and returns whether the reading changed. */
  boolean update() {
    if (stalls.check()) {
      startedAt = loop.elapsedMillis();
    }
    if (loop.elapsedMillis() - startedAt < REJOIN_MILLIS) {
      return false;
    }
    long expiry = loop.elapsedMillis() - FeedProtocol.LEASE_MILLIS;
    feeds.values().removeIf(lease -> lease.renewedAt < expiry);
    long before = epoch;
    epoch =
        feeds.values().stream()
            .filter(lease -> !lease.done)
            .mapToLong(Lease::epoch)
            .min()
            .orElse(furthestEnd);
    return epoch != before;
  }
}
