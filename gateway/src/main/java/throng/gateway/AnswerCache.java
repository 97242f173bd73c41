package throng.gateway;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Footprint;
import throng.gateway.question.Question;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.gateway.read.SlidingCounts;
import throng.net.MemoryBudget;
import throng.net.http.Response;

/**
 * Remembers the counts that partners ask again and again. A repeat skips reading its area and
 * cutting the quadtree, and if its window has not moved, it skips counting too.
 */
final class AnswerCache {
  private static final long MAX_BYTES = MemoryBudget.partOfMemory(8);
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  private static final int BYTES_PER_ENTRY = 2000;
  private static final int SIGHTINGS = 1 << 16;

  /**
   * With the partner's key in it, how fast an answer comes says nothing of what others ask.
   *
   * @param history the gateway's when it was asked, so that no answer outlives a restore
   * @param changes of time zone and scale in the catalog, since a question holds its zone's rules
   *     and an open answer the coming scale
   */
  record Asking(int history, int changes, String keyHash, boolean csv, ByteBuffer body) {}

  /**
   * A question, with its last plan and the answer to that.
   *
   * @param usualFrom the first epoch that its usual level could go by, if it has one
   */
  record Last(Question question, QuestionPlan plan, long usualFrom, Response response) {}

  private final SlidingCounts sliding;

  private final Cache<Asking, Last> cache =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BYTES)
          .weigher(AnswerCache::weigh)
          .removalListener(gone -> noteRemoval(gone.wasEvicted()))
          .build();

  /** Hashes of questions. Keeping those asked only once would fill the old generation. */
  private final int[] sightings = new int[SIGHTINGS];

  // Times are counted in answers that were offered.
  private final long[] sightedAt = new long[SIGHTINGS];
  private long evictedAt = -SIGHTINGS;
  private long now;

  AnswerCache(SlidingCounts sliding) {
    this.sliding = sliding;
  }

  @Nullable Last find(Asking asking) {
    return cache.getIfPresent(asking);
  }

  /**
   * Keeps an answer, from the second time that its question is asked. While the cache is full, that
   * must be soon after the first. Rarer ones would leave before their next turn, and only lengthen
   * the collector's pauses.
   */
  void offer(Asking asking, Last last) {
    int hash = asking.hashCode();
    int slot = Math.floorMod(hash, SIGHTINGS);
    boolean full = ++now - evictedAt <= cache.size();
    boolean soon = now - sightedAt[slot] <= cache.size() / 2;
    if (sightings[slot] == hash && (soon || !full) && weigh(asking, last) <= MAX_ENTRY_BYTES) {
      cache.put(asking, last);
      if (last.plan.place() == null) {
        sliding.keep(last.plan.area());
      }
    }
    sightings[slot] = hash;
    sightedAt[slot] = now;
  }

  private void noteRemoval(boolean evicted) {
    evictedAt = evicted ? now : evictedAt;
  }

  private static int weigh(Asking asking, Last last) {
    Window window = last.plan.window();
    // A forecast also counts the last five minutes.
    long counted =
        Math.max(
            window.length() - window.predicted(),
            window.closed() ? 0 : last.plan.epochs().perSlot() + 1);
    return BYTES_PER_ENTRY
        + SlidingCounts.heapBytes(counted)
        + Footprint.ofAreas(last.plan)
        + 10 * asking.body.capacity()
        + last.response.body().length;
  }
}
