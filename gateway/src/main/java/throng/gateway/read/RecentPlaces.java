package throng.gateway.read;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.index.history.PlaceColumn;
import throng.index.history.PlaceColumns;
import throng.model.BlockId;
import throng.model.PlaceBlock;
import throng.net.loop.Loop;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * This hour and the last of the partitions of places that are much asked about. With many places, a
 * question seldom finds its own place's newest epoch cached; one block serves 1,024 of them. Only a
 * question starts a fetch, and it does not wait for that.
 */
final class RecentPlaces {
  /** Fetching a partition's hour is not worth it for fewer questions that missed than this. */
  static final int MISSES_TO_START = 32;

  /** Two hours of 10,000 places that are all busy. */
  private static final long MAX_BYTES = 48 << 20;

  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(500, 10_000);

  private record Key(int partition, long span) {}

  private static final class Held {
    final PlaceColumns columns;
    final BitSet epochs = new BitSet();
    int misses;
    int bytes;
    boolean fetching;

    Held(int partition) {
      columns = new PlaceColumns(partition);
    }
  }

  private final Loop loop;
  private final ManifestFollower follower;
  private final SnapshotCache snapshots;
  private final Map<Key, Held> held = new HashMap<>();

  RecentPlaces(Loop loop, ManifestFollower follower, SnapshotCache snapshots) {
    this.loop = loop;
    this.follower = follower;
    this.snapshots = snapshots;
    follower.onManifest(manifest -> held.keySet().removeIf(key -> !isRecent(key.span)));
    follower.onNewHistory(held::clear);
  }

  /**
   * A place's column, if all of a slice is here.
   *
   * @param slice every epoch that has a block, from the span's first up to some other
   */
  Optional<PlaceColumn> column(int place, Slice slice) {
    if (!isRecent(slice.span())) {
      return Optional.empty();
    }
    Key key = new Key(slice.partition(), slice.span());
    Held hour = held.computeIfAbsent(key, absent -> new Held(slice.partition()));
    Slice missing = slice.without(hour.epochs);
    if (missing.isEmpty()) {
      return Optional.of(hour.columns.column(place));
    }
    if (++hour.misses >= MISSES_TO_START && !hour.fetching && bytes() < MAX_BYTES) {
      fetch(key, hour, missing);
    }
    return Optional.empty();
  }

  private void fetch(Key key, Held hour, Slice missing) {
    hour.fetching = true;
    loop.when(
        snapshots
            .blocks(List.of(missing), TIMEOUTS)
            .thenCompose(blocks -> loop.offload(() -> add(hour.columns, blocks))),
        bytes -> {
          hour.epochs.or(missing.epochs());
          hour.bytes = bytes;
          hour.fetching = false;
        },
        failure -> held.remove(key, hour));
  }

  /** Gives the size that the columns have grown to. */
  private static int add(PlaceColumns columns, List<byte[]> blocks) {
    blocks.stream()
        .map(bytes -> Map.entry(BlockId.of(bytes).epoch(), bytes))
        .sorted(Map.Entry.comparingByKey())
        .forEachOrdered(block -> columns.add(PlaceBlock.decode(block.getValue())));
    return columns.heapBytes();
  }

  private long bytes() {
    return held.values().stream().mapToLong(hour -> hour.bytes).sum();
  }

  private boolean isRecent(long span) {
    return span >= follower.replicas().placement().span(follower.range().newest()) - 1;
  }
}
