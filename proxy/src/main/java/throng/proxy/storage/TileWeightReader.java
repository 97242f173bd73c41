package throng.proxy.storage;

import com.google.common.base.Preconditions;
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
import throng.model.Partitions;
import throng.net.node.NodeContext;
import throng.protocol.EpochSummary;

/** Reads back how many users an epoch stored in each tile. It holds one block at a time. */
public final class TileWeightReader {
  private final NodeContext context;
  private final HistoryReader history;

  /** An epoch's users by its own tiles, as if none had been shed. */
  public record Weights(Grid grid, Map<Integer, Integer> tiles) {}

  /** Reads the history that ends in {@code anchor}. */
  public TileWeightReader(NodeContext context, Catalog catalog, ManifestId anchor) {
    this.context = context;
    history = new HistoryReader(context, catalog, anchor);
  }

  /** It fails if storage gives more than {@code most} users in all. */
  public CompletableFuture<Weights> read(long epoch, long most) {
    return history.summaries(epoch).thenCompose(summaries -> read(epoch, summaries, most));
  }

  private CompletableFuture<Weights> read(long epoch, List<EpochSummary> summaries, long most) {
    if (summaries.size() != 1 || !(summaries.get(0).totals() instanceof EpochTotals.V2 totals)) {
      throw new IllegalStateException("storage no longer has it");
    }
    Weights weights =
        new Weights(context.settings().parameters().grid(totals.rules()), new HashMap<>());
    int admitted = totals.coverage().admitted();
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (int partition : Partitions.cells(weights.grid)) {
      done =
          done.thenCompose(before -> history.block(epoch, partition))
              .thenCompose(
                  bytes ->
                      context.loop().offload(() -> add(Block.decode(bytes), admitted, weights)))
              .thenAccept(
                  all -> Preconditions.checkState(all <= most, "storage gave too many users"));
    }
    return done.thenApply(all -> weights);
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
}
