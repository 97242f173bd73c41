package throng.gateway.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeapAccountTest {
  private static final int LIMIT = 1000;

  private final Queue<Runnable> loop = new ArrayDeque<>();
  private final HeapAccount heap = new HeapAccount(loop::add, LIMIT);

  @Test
  void cachesAndPinsNeverStayOverTheLimit() {
    Random random = new Random(1);
    List<LruCache<Integer, Integer>> caches = IntStream.range(0, 6).mapToObj(i -> cache()).toList();
    for (int step = 0; step < 20_000; step++) {
      LruCache<Integer, Integer> cache = caches.get(random.nextInt(caches.size()));
      int bytes = 1 + random.nextInt(100);
      switch (random.nextInt(20)) {
        case 0 -> heap.unpin(heap.pinned());
        case 1 -> cache.removeIf(key -> key % 7 == 0);
        case 2, 3, 4 -> heap.pin(heap.canPin(bytes) ? bytes : 0);
        default -> cache.put(random.nextInt(50), bytes);
      }
      runLoop();
      long kept = caches.stream().flatMap(each -> each.values().stream()).mapToLong(n -> n).sum();
      assertThat(heap.cached()).isEqualTo(kept);
      assertThat(kept + heap.pinned()).isLessThanOrEqualTo(LIMIT);
    }
  }

  @Test
  void theLargestCacheGivesUpWhatItUsedLongestAgo() {
    LruCache<Integer, Integer> large = cache();
    LruCache<Integer, Integer> small = cache();
    List<Integer> dropped = new ArrayList<>();
    large.onRemoval(dropped::add);
    small.put(0, 100);
    IntStream.range(0, 8).forEach(key -> large.put(key, 100));
    assertThat(large.getIfPresent(0)).isEqualTo(100);

    heap.pin(300);
    runLoop();
    assertThat(dropped).containsExactly(1, 2);
    assertThat(small.contains(0)).isTrue();
  }

  @Test
  void aValueThatIsLargerThanItsCachePushesOutNoOther() {
    LruCache<Integer, Integer> cache = cache();
    cache.put(0, 100);
    cache.put(1, 801);
    assertThat(cache.values()).containsExactly(100);
  }

  @Test
  void aNewCacheHasRoomBesideOneThatFillsTheAccount() {
    cache().put(0, 800);
    heap.pin(200);
    assertThat(heap.share(LIMIT, most -> {}).room()).isEqualTo(400);
  }

  private LruCache<Integer, Integer> cache() {
    return heap.cache(800, (key, bytes) -> bytes);
  }

  private void runLoop() {
    while (!loop.isEmpty()) {
      loop.remove().run();
    }
  }
}
