package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.index.DualSpaceIndex;
import throng.index.Frame;
import throng.model.Block;
import throng.model.Partitions;
import throng.model.Placement;
import throng.net.NodeContext;
import throng.protocol.Reading;
import throng.protocol.Replicas;
import throng.protocol.Slice;
import throng.protocol.Summary;

/**
 * Whole epochs, fetched once and indexed here. In 15 minutes a vehicle crosses half the city, so a
 * prediction needs every partition, and asking for it would be 16 calls a question.
 */
public final class Snapshots {
  /** A few megabytes each. */
  private static final int MAX_CACHED = 6;

  private static final Replicas.Patience PATIENCE = new Replicas.Patience(40, 5000);

  private final NodeContext context;
  private final Frame frame;
  private final Follower follower;
  private final Summaries summaries;
  private final Cache<Long, CompletableFuture<Optional<Snapshot>>> cache =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED).build();

  Snapshots(NodeContext context, Frame frame, Follower follower, Summaries summaries) {
    this.context = context;
    this.frame = frame;
    this.follower = follower;
    this.summaries = summaries;
    follower.onNewHistory(cache::invalidateAll);
  }

  /** A published epoch, or nothing if it is a gap. */
  public CompletableFuture<Optional<Snapshot>> read(long epoch) {
    CompletableFuture<Optional<Snapshot>> snapshot = cache.getIfPresent(epoch);
    if (snapshot == null || snapshot.isCompletedExceptionally()) {
      snapshot = follower.spread().read(epoch, () -> find(epoch));
      cache.put(epoch, snapshot);
    }
    return snapshot;
  }

  /** The encoded blocks of some slices, in no order. */
  CompletableFuture<List<byte[]>> blocks(List<Slice> slices, Replicas.Patience patience) {
    List<byte[]> encoded = new ArrayList<>();
    return follower
        .replicas()
        .<List<byte[]>>gather(
            slices,
            patience,
            (server, some) ->
                context
                    .network()
                    .call(
                        server,
                        Reading.BLOCKS,
                        follower.anchored(some, some),
                        patience.deadlineMillis()),
            held -> encoded.addAll(held.value()))
        .thenApply(done -> encoded);
  }

  private CompletableFuture<Optional<Snapshot>> find(long epoch) {
    return summaries
        .read(epoch, epoch + 1)
        .thenCompose(
            found ->
                found.isEmpty() || found.get(0).gap()
                    ? completedFuture(Optional.empty())
                    : fetch(found.get(0)).thenApply(Optional::of));
  }

  private CompletableFuture<Snapshot> fetch(Summary summary) {
    long epoch = summary.epoch();
    Placement placement = follower.replicas().placement();
    return blocks(Slice.covering(placement, Partitions.ALL, epoch, epoch + 1), PATIENCE)
        .thenCompose(encoded -> context.loop().offload(() -> index(summary, encoded)));
  }

  private Snapshot index(Summary summary, List<byte[]> encoded) {
    List<Block> blocks =
        encoded.stream()
            .map(Block::decode)
            .sorted(Comparator.comparingInt(Block::partition))
            .toList();
    return new Snapshot(summary, blocks, new DualSpaceIndex(frame, summary.epoch(), blocks));
  }
}
