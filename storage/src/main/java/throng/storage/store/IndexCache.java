package throng.storage.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.index.history.CompactedBlocks;
import throng.index.history.LiveHistory;
import throng.index.history.PlaceColumns;
import throng.index.history.Segment;
import throng.storage.disk.DiskWriter;

/**
 * The indexes that are in memory. All of them can be rebuilt from disk, and are built only when a
 * question needs them, so the heap has a fixed bound and data that nobody asks about costs no CPU.
 * Thread-safe.
 */
final class IndexCache {
  /** About 80 and 32 MB on the smallest heap. A country's servers have more. */
  private static final long LIVE_BYTES = Runtime.getRuntime().maxMemory() * 2 / 7;

  private static final long PLACE_BYTES = Runtime.getRuntime().maxMemory() / 12;
  private static final long SEGMENT_PIECE_BYTES = Runtime.getRuntime().maxMemory() / 9;

  /** The heads of some 2,000 segments of a city. A country's are larger. */
  private static final long OPEN_SEGMENT_BYTES = Runtime.getRuntime().maxMemory() / 18;

  private static final int MIN_HEAD_BYTES = 8 << 10;

  /**
   * Names the index of a log.
   *
   * @param history as from {@link ManifestChain#history}, since another has other blocks for the
   *     same epochs
   */
  record Key(int history, long span, int partition) {}

  private final ReferenceFrames frames;
  private final Segment.Cache pieces = new Segment.Cache(SEGMENT_PIECE_BYTES);
  private final Cache<Key, LiveHistory> live =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(LIVE_BYTES)
          .weigher((Key key, LiveHistory history) -> Ints.saturatedCast(history.bytes()))
          .build();
  private final Cache<Key, PlaceColumns> places =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(PLACE_BYTES)
          .weigher((Key key, PlaceColumns columns) -> columns.heapBytes())
          .build();
  private final Cache<Object, CompactedBlocks> segments =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(OPEN_SEGMENT_BYTES)
          .weigher(
              (Object owner, CompactedBlocks blocks) ->
                  Math.max(
                      MIN_HEAD_BYTES, blocks instanceof Segment segment ? segment.heapBytes() : 0))
          .build();

  IndexCache(ReferenceFrames frames) {
    this.frames = frames;
  }

  ReferenceFrames frames() {
    return frames;
  }

  @Nullable LiveHistory liveIfPresent(Key key) {
    return live.getIfPresent(key);
  }

  LiveHistory live(Key key, ReferenceFrame frame) {
    return live.asMap()
        .computeIfAbsent(key, absent -> new LiveHistory(frame, key.partition, key.span));
  }

  /** Weighs an index again, after it has grown. */
  void grew(Key key, LiveHistory history) {
    live.put(key, history);
  }

  PlaceColumns columns(Key key) {
    return places.asMap().computeIfAbsent(key, absent -> new PlaceColumns(key.partition));
  }

  void grew(Key key, PlaceColumns columns) {
    places.put(key, columns);
  }

  void forgetLive(long span, int partition) {
    forget(key -> key.span == span && key.partition == partition);
  }

  void forgetLive(long span) {
    forget(key -> key.span == span);
  }

  private void forget(Predicate<Key> which) {
    live.asMap().keySet().removeIf(which);
    places.asMap().keySet().removeIf(which);
  }

  /** Opens a segment once for each {@code owner}, since a repaired file has the same name. */
  CompactedBlocks segment(Object owner, ReferenceFrame frame, int partition, Path file) {
    CompactedBlocks segment = segments.getIfPresent(owner);
    if (segment == null) {
      segment =
          CompactedBlocks.open(
              frame, partition, (offset, length) -> read(file, offset, length), pieces);
      segments.put(owner, segment);
    }
    return segment;
  }

  private static byte[] read(Path file, long offset, int length) {
    try {
      return DiskWriter.read(file, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
