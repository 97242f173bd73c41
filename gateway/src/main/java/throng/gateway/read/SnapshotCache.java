package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Block;
import throng.model.Placement;
import throng.net.node.NodeContext;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * Whole epochs, fetched once and indexed here. In 15 minutes a vehicle crosses half the city, so a
 * prediction needs every partition, and asking for it would be a call for each.
 */
public final class SnapshotCache {
  /** A few megabytes each. */
  private static final int MAX_CACHED = 6;

  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(40, 5000);

  private final NodeContext context;

  private final ManifestFollower follower;
  private final SummaryCache summaries;
  private final Cache<Long, CompletableFuture<Optional<EpochSnapshot>>> cache =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED).build();

  SnapshotCache(NodeContext context, ManifestFollower follower, SummaryCache summaries) {
    this.context = context;

    this.follower = follower;
    this.summaries = summaries;
    follower.onNewHistory(cache::invalidateAll);
  }

  /** A published epoch, or nothing if it is a gap. */
  public CompletableFuture<Optional<EpochSnapshot>> read(long epoch) {
    CompletableFuture<Optional<EpochSnapshot>> snapshot = cache.getIfPresent(epoch);
    if (snapshot == null || snapshot.isCompletedExceptionally()) {
      snapshot = follower.propagation().read(epoch, () -> find(epoch));
      cache.put(epoch, snapshot);
    }
    return snapshot;
  }

  /** The encoded blocks of some slices, in no order. */
  CompletableFuture<List<byte[]>> blocks(List<Slice> slices, ReplicaReader.Timeouts timeouts) {
    List<byte[]> encoded = new ArrayList<>();
    return follower
        .replicas()
        .<List<byte[]>>gather(
            slices,
            timeouts,
            (server, some) ->
                context
                    .network()
                    .call(
                        server,
                        ReadProtocol.BLOCKS,
                        follower.anchored(some, some),
                        timeouts.deadlineMillis()),
            held -> encoded.addAll(held.value()))
        .thenApply(done -> encoded);
  }

  private CompletableFuture<Optional<EpochSnapshot>> find(long epoch) {
    return summaries
        .read(epoch, epoch + 1)
        .thenCompose(
            found ->
                found.isEmpty() || found.get(0).gap()
                    ? completedFuture(Optional.empty())
                    : fetch(found.get(0)).thenApply(Optional::of));
  }

  private CompletableFuture<EpochSnapshot> fetch(EpochSummary summary) {
    long epoch = summary.epoch();
    Placement placement = follower.replicas().placement();
    return blocks(Slice.covering(placement, summary.cellPartitions(), epoch, epoch + 1), TIMEOUTS)
        .thenCompose(encoded -> context.loop().offload(() -> index(summary, encoded)));
  }

  private EpochSnapshot index(EpochSummary summary, List<byte[]> encoded) {
    List<Block> blocks =
        encoded.stream()
            .map(Block::decode)
            .sorted(Comparator.comparingInt(Block::partition))
            .toList();
    ReferenceFrame frame = follower.frames().of(summary.totals());
    return new EpochSnapshot(
        frame, summary, blocks, new DualSpaceIndex(frame, summary.epoch(), blocks));
  }
}
