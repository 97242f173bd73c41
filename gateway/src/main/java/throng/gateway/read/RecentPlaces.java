package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.gateway.memory.HeapAccount;
import throng.index.history.PlaceColumn;
import throng.index.history.PlaceColumns;
import throng.model.BlockId;
import throng.model.Manifest;
import throng.model.PlaceBlock;
import throng.model.Placement;
import throng.net.loop.Loop;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * This hour and the last of the partitions of places that are much asked about. With many places, a
 * question seldom finds its own place's newest epoch cached; one block serves 1,024 of them. A
 * question starts the fetch of an hour, and does not wait for that. While boards or watches go on
 * asking, each new epoch's block is fetched as it comes, and they all wait for that one call.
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

    /** Its questions, of which half are forgotten with each epoch. */
    int asked;

    /** The last epoch that was fetched as it came, and the end of that fetch. */
    long followed = Long.MAX_VALUE;

    CompletableFuture<Void> caughtUp = completedFuture(null);

    Held(int partition) {
      columns = new PlaceColumns(partition);
    }
  }

  private final Loop loop;
  private final ManifestFollower follower;
  private final SnapshotCache snapshots;
  private final HeapAccount.Share share;
  private final Map<Key, Held> held = new HashMap<>();

  RecentPlaces(Loop loop, ManifestFollower follower, SnapshotCache snapshots) {
    this.loop = loop;
    this.follower = follower;
    this.snapshots = snapshots;
    follower.onManifest(this::advance);
    follower.onNewHistory(held::clear);
    share = follower.heap().share(MAX_BYTES, this::shrink);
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
    if (++hour.misses >= MISSES_TO_START && !hour.fetching && share.bytes() < share.room()) {
      keep(key, hour, missing.epochs(), snapshots.blocks(List.of(missing), TIMEOUTS));
    }
    return Optional.empty();
  }

  /**
   * Takes note of a question. It completes once a partition's block of an epoch, if that is on its
   * way, has come or failed.
   */
  CompletableFuture<Void> awaiting(int partition, long epoch) {
    Held hour = held.get(new Key(partition, follower.replicas().placement().span(epoch)));
    if (hour == null) {
      return completedFuture(null);
    }
    hour.asked++;
    return hour.followed > epoch ? completedFuture(null) : hour.caughtUp;
  }

  private void advance(Manifest manifest) {
    held.keySet().removeIf(key -> !isRecent(key.span));
    share.set(bytes());
    long epoch = manifest.epoch();
    Placement spans = follower.replicas().placement();
    for (int partition : manifest.blocks().keySet()) {
      Key key = new Key(partition, spans.span(epoch));
      Held hour = held.get(key);
      if (hour == null) {
        continue;
      }
      if (hour.asked >= MISSES_TO_START
          && !hour.fetching
          && hour.columns.end() == manifest.previous() + 1
          && !follower.isDeclaredGap(epoch)
          && share.bytes() < share.room()) {
        BitSet one = new BitSet();
        one.set((int) (epoch - spans.firstEpoch(key.span)));
        hour.followed = epoch;
        hour.caughtUp = keep(key, hour, one, snapshots.block(epoch, partition));
      }
      hour.asked /= 2;
    }
  }

  /** Adds the blocks of some epochs. Its future does not fail. */
  private CompletableFuture<Void> keep(
      Key key, Held hour, BitSet epochs, CompletableFuture<List<byte[]>> read) {
    hour.fetching = true;
    CompletableFuture<Void> ended = new CompletableFuture<>();
    loop.when(
        read.thenCompose(blocks -> loop.offload(() -> add(hour.columns, blocks))),
        bytes -> {
          hour.epochs.or(epochs);
          hour.bytes = bytes;
          share.set(bytes());
          hour.fetching = false;
          ended.complete(null);
        },
        failure -> {
          held.remove(key, hour);
          ended.complete(null);
        });
    return ended;
  }

  /** Gives the size that the columns have grown to. */
  private static int add(PlaceColumns columns, List<byte[]> blocks) {
    blocks.stream()
        .map(bytes -> Map.entry(BlockId.of(bytes).epoch(), bytes))
        .sorted(Map.Entry.comparingByKey())
        .forEachOrdered(block -> columns.add(PlaceBlock.decode(block.getValue())));
    return columns.heapBytes();
  }

  private void shrink(long most) {
    long left = bytes();
    for (Iterator<Held> all = held.values().iterator(); left > most; all.remove()) {
      left -= all.next().bytes;
    }
    share.set(left);
  }

  private long bytes() {
    return held.values().stream().mapToLong(hour -> hour.bytes).sum();
  }

  private boolean isRecent(long span) {
    return span >= follower.replicas().placement().span(follower.range().newest()) - 1;
  }
}
