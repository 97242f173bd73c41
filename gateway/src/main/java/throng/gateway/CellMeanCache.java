package throng.gateway;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import throng.gateway.answer.CellMean;
import throng.gateway.memory.HeapAccount;
import throng.gateway.memory.LruCache;
import throng.model.Rules;
import throng.net.MemoryBudget;

/**
 * The sums of heat maps' cells, by the hour, so that a map which is moved in space or time counts
 * only what is new. Each key has its own, so how fast a map comes says nothing of what others ask.
 */
public final class CellMeanCache {
  private static final long MAX_BYTES = MemoryBudget.partOfMemory(16);
  private static final int BYTES_PER_CELL = 300;
  private static final int BYTES_PER_MEAN = 500;

  /**
   * All that a cell's sums depend on, but for its square.
   *
   * @param history the gateway's when the question began, so that no sum outlives a restore
   * @param drawn the rules of the grid on which the map is drawn
   * @param cuts the first epoch, those at which later steps begin, and the end
   * @param present how many of those epochs have data
   */
  record Hour(int history, String keyHash, Rules drawn, ImmutableLongArray cuts, int present) {}

  private record Key(Hour hour, Envelope square) {}

  private final LruCache<Key, Map<Integer, CellMean>> cache;

  public CellMeanCache(HeapAccount heap) {
    cache = heap.cache(MAX_BYTES, (key, means) -> BYTES_PER_CELL + BYTES_PER_MEAN * means.size());
  }

  /** A larger map's sums would only push each other out, and all the others' too. */
  static boolean hasRoomFor(long means) {
    return means * (BYTES_PER_CELL + BYTES_PER_MEAN) <= MAX_BYTES / 2;
  }

  /** By step, from the hour's first. Nobody may change them. */
  @Nullable Map<Integer, CellMean> find(Hour hour, Envelope square) {
    return cache.getIfPresent(new Key(hour, square));
  }

  void keep(Hour hour, Envelope square, Map<Integer, CellMean> means) {
    cache.put(new Key(hour, square), Map.copyOf(means));
  }
}
