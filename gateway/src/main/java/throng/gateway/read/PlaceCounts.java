package throng.gateway.read;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.gateway.memory.LruCache;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.PlaceCount;
import throng.net.rpc.Network;
import throng.protocol.AnchoredRead;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;

/**
 * The visitors of named places in version 1's manifests, cached by place and slot; {@link
 * PlaceReader} reads version 2's. Those of each new manifest are kept, and older ones are fetched
 * for one place at a time.
 */
public final class PlaceCounts {
  /** Over an hour of 2,000 places. */
  private static final long MAX_CACHED_BYTES = 16 << 20;

  private static final int BYTES_PER_ENTRY = PlaceCount.HEAP_BYTES + 100;
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(80, 5000);

  private record Key(int place, long slot) {}

  private final Network network;
  private final Epochs epochs;
  private final ManifestFollower follower;
  private final LruCache<Key, PlaceCount> cache;

  PlaceCounts(Network network, Epochs epochs, ManifestFollower follower) {
    cache = follower.heap().cache(MAX_CACHED_BYTES, (key, count) -> BYTES_PER_ENTRY);
    this.network = network;
    this.epochs = epochs;
    this.follower = follower;
    follower.onManifest(this::keep);
    follower.onNewHistory(cache::invalidateAll);
  }

  /**
   * A place's count for each slot of the published epochs {@code [from, to)}, which are whole
   * slots. Where none was released, it has no numbers.
   */
  public CompletableFuture<List<PlaceCount>> read(int place, long from, long to) {
    List<PlaceCount> counts = new ArrayList<>();
    for (long slot = epochs.slot(from); slot < epochs.slot(to); slot++) {
      PlaceCount count = cache.getIfPresent(new Key(place, slot));
      if (count == null) {
        return follower.propagation().read(to - 1, () -> fetch(place, from, to));
      }
      counts.add(count);
    }
    return CompletableFuture.completedFuture(counts);
  }

  private CompletableFuture<List<PlaceCount>> fetch(int place, long from, long to) {
    return follower
        .inOneHistory(() -> follower.outsideGaps(from, to, run -> ask(place, run)))
        .thenApply(found -> keep(place, epochs.slot(from), epochs.slot(to), found));
  }

  private CompletableFuture<List<EpochSummary>> ask(int place, ReadProtocol.Range range) {
    AnchoredRead<ReadProtocol.PlaceRange> asked =
        follower.anchored(range.to(), new ReadProtocol.PlaceRange(place, range));
    return follower
        .replicas()
        .any(
            TIMEOUTS,
            server ->
                network.call(
                    server, ReadProtocol.PLACE_SUMMARIES, asked, TIMEOUTS.deadlineMillis()));
  }

  private List<PlaceCount> keep(int place, long firstSlot, long endSlot, List<EpochSummary> found) {
    List<PlaceCount> counts =
        new ArrayList<>(
            Collections.nCopies((int) (endSlot - firstSlot), new PlaceCount(place, List.of())));
    for (EpochSummary summary : found) {
      int index = (int) (epochs.slot(summary.epoch()) - firstSlot);
      summary.places().forEach(count -> counts.set(index, count));
    }
    for (int i = 0; i < counts.size(); i++) {
      cache.put(new Key(place, firstSlot + i), counts.get(i));
    }
    return counts;
  }

  private void keep(Manifest manifest) {
    if (follower.isDeclaredGap(manifest.epoch())) {
      return;
    }
    long slot = epochs.slot(manifest.epoch());
    manifest.places().forEach(count -> cache.put(new Key(count.place(), slot), count));
  }
}
