package throng.gateway.forecast;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.net.loop.Loop;

/**
 * Bounds the work of learning drawn areas. One takes hundreds of times as long as a count, and a
 * key may draw hundreds a second. Use it on the loop.
 */
final class LearningBudget {
  /** A key's questions wait for so many new areas at once, and then for one in each interval. */
  static final int BURST = 300;

  private static final long INTERVAL_MILLIS = 1000;

  /** A key that asks faster gets none, until it has slowed down for so many intervals. */
  private static final int DEBT = 10;

  /** Behind so many others, an area would not be learned before the {@link Deadline}. */
  private static final int MAX_QUEUE = 40;

  /** Between two areas that are learned in the background, which so takes a thirtieth of a core. */
  private static final long REST_MILLIS = 10_000;

  private static final int MAX_SEEN = 10_000;

  private final Loop loop;

  /** By key: when its new areas so far will be paid for. */
  private final Map<String, Long> paidAt = new HashMap<>();

  private final Set<HashCode> seen =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .concurrencyLevel(1)
              .maximumSize(MAX_SEEN)
              .<HashCode, Boolean>build()
              .asMap());
  private long restsUntil = Long.MIN_VALUE;

  LearningBudget(Loop loop) {
    this.loop = loop;
  }

  /** Notes a key's question about a new area, and says whether it may wait for the learning. */
  boolean admits(String key, int unfinished) {
    long now = loop.elapsedMillis();
    paidAt.values().removeIf(time -> time <= now);
    long owed = paidAt.getOrDefault(key, now) - now + INTERVAL_MILLIS;
    paidAt.put(key, now + Math.min(owed, (BURST + DEBT) * INTERVAL_MILLIS));
    return owed <= BURST * INTERVAL_MILLIS && unfinished < MAX_QUEUE;
  }

  /** Learns an area that was not admitted, if it has been asked about before and there is time. */
  void inBackground(Subject subject, Supplier<CompletableFuture<?>> learning) {
    if (!seen.add(subject.id()) && loop.elapsedMillis() >= restsUntil) {
      restsUntil = Long.MAX_VALUE;
      Runnable rest = () -> restsUntil = loop.elapsedMillis() + REST_MILLIS;
      loop.when(learning.get(), learned -> rest.run(), failure -> rest.run());
    }
  }
}
