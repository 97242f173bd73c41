package throng.client;

import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Lateness;
import throng.client.wire.Shards;
import throng.net.loop.Loop;

/**
 * Tells one proxy, for its metrics, how many reports were late. Nothing is told twice, so a failed
 * call loses its numbers.
 */
final class LatenessReporter {
  private static final long INTERVAL_MILLIS = 1000;

  private final long feed;
  private final Loop loop;
  private final ProxyMetadata proxies;
  private final Runnable onTold;
  private final AtomicLong refused;
  private long moved;
  private long toldAt;
  private boolean telling;

  LatenessReporter(
      long feed, AtomicLong refused, Loop loop, ProxyMetadata proxies, Runnable onTold) {
    this.feed = feed;
    this.refused = refused;
    this.loop = loop;
    this.proxies = proxies;
    this.onTold = onTold;
    toldAt = loop.elapsedMillis();
  }

  void noteMoved(long reports) {
    moved += reports;
  }

  /** Whether no call is under way. */
  boolean idle() {
    return !telling;
  }

  /** Tells what is new, if it is time or this is the {@code last} chance. */
  void poll(boolean last) {
    boolean due = last || loop.elapsedMillis() - toldAt >= INTERVAL_MILLIS;
    if (telling || !due || moved + refused.get() == 0) {
      return;
    }
    proxies
        .pick(Shards.of(feed), Set.of())
        .ifPresent(
            proxy -> {
              Lateness lateness = new Lateness(moved, refused.getAndSet(0));
              moved = 0;
              telling = true;
              toldAt = loop.elapsedMillis();
              loop.when(
                  proxies.call(proxy, FeedProtocol.LATENESS, lateness),
                  empty -> told(),
                  failure -> told());
            });
  }

  private void told() {
    telling = false;
    onTold.run();
  }
}
