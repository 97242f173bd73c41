package throng.gateway.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.EpochSums;
import throng.gateway.answer.PlaceVisitors;
import throng.gateway.memory.LruCache;
import throng.gateway.question.Window;
import throng.gateway.read.ManifestFollower;
import throng.index.area.Area;
import throng.model.Place;

/**
 * The sums of finished hours, and the visitors of windows, that long questions have worked out. It
 * holds nothing that storage can't give again. Use it on the loop.
 */
public final class SumCache {
  static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final int BYTES_PER_ENTRY = 200;
  private static final int BYTES_PER_HOUR = 900;
  private static final int BYTES_OF_VISITORS = 340;

  /**
   * What is counted.
   *
   * @param history the gateway's when the question began, so that no sum outlives a restore
   */
  record Subject(int history, HashCode ground) {}

  /** The epochs from the first of some bounds to the last, cut at the others. */
  private record Key(Subject subject, ImmutableLongArray bounds, boolean ofVisitors) {}

  private record Kept(List<EpochSums> sums, Optional<PlaceVisitors> visitors) {
    int heapBytes() {
      return BYTES_PER_ENTRY
          + (visitors.isPresent() ? BYTES_OF_VISITORS : 0)
          + sums.stream().mapToInt(EpochSums::heapBytes).sum();
    }
  }

  private final ManifestFollower follower;
  private final LruCache<Key, Kept> cache;

  private final boolean keepsHours;

  private SumCache(SumCache shared) {
    follower = shared.follower;
    cache = shared.cache;
    keepsHours = false;
  }

  /**
   * For a request that sums so many hours of all its items. If they would not fit, each would only
   * push out another, after it has lived long enough to load the collector.
   */
  public SumCache forHours(long hours) {
    return hours * BYTES_PER_HOUR > MAX_BYTES ? new SumCache(this) : this;
  }

  public SumCache(ManifestFollower follower) {
    keepsHours = true;
    this.follower = follower;
    cache = follower.heap().cache(MAX_BYTES, (key, kept) -> kept.heapBytes());
  }

  /** A named place's own counts. */
  static Subject of(int history, Place place, Area outline) {
    return new Subject(
        history,
        Hashing.sha256()
            .newHasher()
            .putInt(place.id())
            .putLong(place.fromSlot())
            .putLong(place.minStayMillis())
            .putBytes(outline.encode())
            .hash());
  }

  /**
   * An area's cells. Each key has its own sums, so how fast an answer comes says nothing of what
   * others draw. All share those of the whole service area, however it is drawn.
   */
  static Subject of(int history, String key, Area area) {
    Hasher ground = Hashing.sha256().newHasher().putInt(0).putBoolean(area.isEverywhere());
    if (area.isEverywhere()) {
      ground
          .putInt(area.outlineCells())
          .putDouble(area.figure().outlineMetres())
          .putDouble(area.figure().squareMetres());
    } else {
      ground
          .putInt(key.length())
          .putString(key, UTF_8)
          .putBytes(area.encode())
          .putBoolean(area.hasEstimates());
    }
    return new Subject(history, ground.hash());
  }

  @Nullable List<EpochSums> sums(Subject subject, ImmutableLongArray bounds) {
    Kept kept = cache.getIfPresent(new Key(subject, bounds, false));
    return kept == null ? null : kept.sums;
  }

  /** Those of some windows that are here. */
  Map<Window, Optional<PlaceVisitors>> visitors(Subject subject, List<Window> windows) {
    Map<Window, Optional<PlaceVisitors>> found = new HashMap<>();
    for (Window window : windows) {
      Kept kept = cache.getIfPresent(key(subject, window));
      if (kept != null) {
        found.put(window, kept.visitors);
      }
    }
    return found;
  }

  void keep(Subject subject, ImmutableLongArray bounds, List<EpochSums> sums) {
    if (keepsHours) {
      keep(new Key(subject, bounds, false), new Kept(List.copyOf(sums), Optional.empty()));
    }
  }

  void keep(Subject subject, Window window, Optional<PlaceVisitors> visitors) {
    keep(key(subject, window), new Kept(List.of(), visitors));
  }

  /** Bounds between the slots move with every epoch, and would only push the others out. */
  private void keep(Key key, Kept kept) {
    int slot = follower.frames().epochs().perSlot();
    if (key.bounds.stream().allMatch(epoch -> epoch % slot == 0)) {
      cache.put(key, kept);
    }
  }

  private static Key key(Subject subject, Window window) {
    return new Key(subject, ImmutableLongArray.of(window.first(), window.end()), true);
  }
}
