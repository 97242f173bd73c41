package throng.gateway;

import com.google.common.base.Equivalence;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.gateway.memory.HeapAccount;
import throng.gateway.question.Footprint;
import throng.gateway.question.Question;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Where;
import throng.gateway.question.Window;
import throng.gateway.read.SlidingCounts;
import throng.index.area.Area;
import throng.net.MemoryBudget;
import throng.net.http.Response;

/**
 * Remembers the counts that partners ask again and again. A repeat skips reading its area and
 * cutting the quadtree, and if its window has not moved, it skips counting too. A key's questions
 * about one area share it. Use it on the loop.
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

  private record AreaKey(String keyHash, Object drawing, boolean estimates) {}

  /** A drawn area, which is charged once for all the entries that use it. */
  private static final class SharedArea {
    final AreaKey key;
    final Area area;
    int users;
    long bytes;

    SharedArea(AreaKey key, Area area) {
      this.key = key;
      this.area = area;
    }
  }

  private record Entry(Last last, long bytes, @Nullable SharedArea shared) {}

  private final SlidingCounts sliding;
  private final long maxBytes;
  private final HeapAccount.Share share;

  /** The least recently used comes first. */
  private final Map<Asking, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<AreaKey, SharedArea> areas = new HashMap<>();
  private long bytes;

  /** Hashes of questions. Keeping those asked only once would fill the old generation. */
  private final int[] sightings = new int[SIGHTINGS];

  // Times are counted in answers that were offered.
  private final long[] sightedAt = new long[SIGHTINGS];
  private long evictedAt = -SIGHTINGS;
  private long now;

  AnswerCache(SlidingCounts sliding, HeapAccount heap) {
    this(sliding, heap, MAX_BYTES);
  }

  AnswerCache(SlidingCounts sliding, HeapAccount heap, long maxBytes) {
    share = heap.share(maxBytes, this::shrink);
    this.sliding = sliding;
    this.maxBytes = maxBytes;
  }

  @Nullable Last find(Asking asking) {
    Entry entry = entries.get(asking);
    return entry == null ? null : entry.last;
  }

  /** The same question, about the area that is kept for the key if it has drawn that before. */
  Question withKeptArea(Asking asking, Question question) {
    SharedArea shared =
        question.where() instanceof Where.Drawn drawn
            ? areas.get(keyOf(asking, question, drawn.area()))
            : null;
    return shared == null ? question : new Question(new Where.Drawn(shared.area), question.terms());
  }

  long heapBytes() {
    return bytes;
  }

  /**
   * Keeps an answer, from the second time that its question is asked. While the cache is full, that
   * must be soon after the first. Rarer ones would leave before their next turn, and only lengthen
   * the collector's pauses.
   */
  void offer(Asking asking, Last last) {
    int hash = asking.hashCode();
    int slot = Math.floorMod(hash, SIGHTINGS);
    boolean full = ++now - evictedAt <= entries.size();
    boolean soon = now - sightedAt[slot] <= entries.size() / 2;
    if (sightings[slot] == hash
        && (soon || !full)
        && ownBytes(asking, last) + Footprint.ofAreas(last.plan) <= MAX_ENTRY_BYTES) {
      put(asking, last);
    }
    sightings[slot] = hash;
    sightedAt[slot] = now;
  }

  private void put(Asking asking, Last last) {
    SharedArea shared = null;
    if (last.question.where() instanceof Where.Drawn drawn) {
      shared =
          areas.computeIfAbsent(
              keyOf(asking, last.question, drawn.area()), key -> new SharedArea(key, drawn.area()));
      if (!Equivalence.identity().equivalent(shared.area, drawn.area())) {
        // It was read before the other was kept. Its next asking will find that one.
        return;
      }
      long needed = (long) Footprint.ofAreas(last.plan) + keepCounts(last.plan);
      bytes += Math.max(0, needed - shared.bytes);
      shared.bytes = Math.max(shared.bytes, needed);
      shared.users++;
    }
    long own = ownBytes(asking, last) + (shared == null ? Footprint.ofAreas(last.plan) : 0);
    bytes += own;
    release(entries.put(asking, new Entry(last, own, shared)));
    shrink(maxBytes);
  }

  private void shrink(long most) {
    for (Iterator<Entry> oldest = entries.values().iterator(); bytes > most; ) {
      release(oldest.next());
      oldest.remove();
      evictedAt = now;
    }
    share.set(bytes);
  }

  private void release(@Nullable Entry entry) {
    if (entry != null) {
      bytes -= entry.bytes;
      if (entry.shared != null && --entry.shared.users == 0) {
        bytes -= entry.shared.bytes;
        areas.remove(entry.shared.key);
      }
    }
  }

  /** Gives the bytes that they may take. */
  private int keepCounts(QuestionPlan plan) {
    Window window = plan.window();
    // A forecast also counts the last five minutes.
    return sliding.keep(
        plan.area(),
        Math.max(
            window.length() - window.predicted(),
            window.closed() ? 0 : plan.epochs().perSlot() + 1));
  }

  private static AreaKey keyOf(Asking asking, Question question, Area area) {
    return new AreaKey(asking.keyHash, area.drawing(), question.terms().estimate());
  }

  private static long ownBytes(Asking asking, Last last) {
    return BYTES_PER_ENTRY + 10L * asking.body.capacity() + last.response.body().length;
  }
}
