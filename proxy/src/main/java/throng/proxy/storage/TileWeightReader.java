package throng.proxy.storage;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import throng.model.Block;
import throng.model.Catalog;
import throng.model.CloakedObjects;
import throng.model.EpochCoverage;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.ManifestId;
import throng.model.Node;
import throng.model.Partitions;
import throng.net.node.NodeContext;
import throng.net.rpc.RpcMethod;
import throng.protocol.AnchoredRead;
import throng.protocol.EpochSummary;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/** Reads back how many users an epoch stored in each tile. It holds one block at a time. */
public final class TileWeightReader {
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(1000, 20_000);

  /** A block of 100 million phones is about a quarter of this. */
  private static final int MAX_REPLY_BYTES = 4 << 20;

  private final NodeContext context;
  private final ReplicaReader replicas;
  private final ManifestId anchor;

  /** An epoch's users by its own tiles, as if none had been shed. */
  public record Weights(Grid grid, Map<Integer, Integer> tiles) {}

  /** Reads the history that ends in {@code anchor}. */
  public TileWeightReader(NodeContext context, Catalog catalog, ManifestId anchor) {
    this.context = context;
    this.anchor = anchor;
    replicas = new ReplicaReader(context.loop(), catalog, context.settings().parameters().epochs());
  }

  /** It fails if storage gives more than {@code most} users in all. */
  public CompletableFuture<Weights> read(long epoch, long most) {
    ReadProtocol.Range range = new ReadProtocol.Range(epoch, epoch + 1);
    return replicas
        .any(TIMEOUTS, server -> call(server, ReadProtocol.SUMMARIES, range))
        .thenCompose(summaries -> read(epoch, summaries, most));
  }

  private CompletableFuture<Weights> read(long epoch, List<EpochSummary> summaries, long most) {
    if (summaries.size() != 1 || !(summaries.get(0).totals() instanceof EpochTotals.V2 totals)) {
      throw new IllegalStateException("storage no longer has it");
    }
    Weights weights =
        new Weights(context.settings().parameters().grid(totals.rules()), new HashMap<>());
    int admitted = totals.coverage().admitted();
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (Slice slice :
        Slice.covering(replicas.placement(), Partitions.cells(weights.grid), epoch, epoch + 1)) {
      done =
          done.thenCompose(before -> block(slice))
              .thenCompose(
                  bytes ->
                      context.loop().offload(() -> add(Block.decode(bytes), admitted, weights)))
              .thenAccept(
                  all -> Preconditions.checkState(all <= most, "storage gave too many users"));
    }
    return done.thenApply(all -> weights);
  }

  private CompletableFuture<byte[]> block(Slice slice) {
    List<byte[]> blocks = new ArrayList<>();
    return replicas
        .gather(
            List.of(slice),
            TIMEOUTS,
            (server, slices) -> call(server, ReadProtocol.BLOCKS, slices),
            held -> blocks.addAll(held.value()))
        .thenApply(done -> Iterables.getOnlyElement(blocks));
  }

  /** Returns the users of all tiles so far. */
  private static long add(Block block, int admitted, Weights weights) {
    Grid grid = weights.grid;
    Map<Integer, Integer> tiles = weights.tiles;
    CloakedObjects objects = block.objects();
    for (int i = 0; i < objects.size(); i++) {
      int tile = Objects.checkIndex(grid.tile(objects.region(i)), grid.tiles());
      long users = (long) objects.weight(i) * EpochCoverage.WHOLE / admitted;
      tiles.merge(tile, Math.toIntExact(users), Math::addExact);
    }
    return tiles.values().stream().mapToLong(Integer::longValue).sum();
  }

  private <Q, R> CompletableFuture<R> call(
      Node server, RpcMethod<AnchoredRead<Q>, R> method, Q request) {
    return context
        .network()
        .call(
            server,
            method.replyingWithin(MAX_REPLY_BYTES),
            new AnchoredRead<>(anchor, request),
            PublishProtocol.CALL_MILLIS);
  }
}
