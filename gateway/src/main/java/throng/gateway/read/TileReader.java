package throng.gateway.read;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import throng.index.history.TileWeights;
import throng.model.Input;
import throng.net.node.NodeContext;
import throng.protocol.EpochSummary;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.protocol.TileProtocol;

/** Asks storage for {@link TileWeights}. */
public final class TileReader {
  private final NodeContext context;
  private final ManifestFollower follower;

  TileReader(NodeContext context, ManifestFollower follower) {
    this.context = context;
    this.follower = follower;
  }

  /** Some tiles of a partition, in some published epochs that may lie far apart. */
  public CompletableFuture<Map<Integer, TileWeights>> read(
      RulesRun run, int partition, List<Integer> tiles, ReplicaReader.Timeouts timeouts) {
    long[] epochs = run.present().stream().mapToLong(EpochSummary::epoch).toArray();
    List<Slice> slices =
        Arrays.stream(epochs)
            .map(follower.replicas().placement()::span)
            .distinct()
            .mapToObj(span -> new Slice(partition, span, run.offsetsIn(span)))
            .toList();
    return follower
        .propagation()
        .read(run.end() - 1, () -> gather(tiles, slices, timeouts))
        .thenCompose(found -> context.loop().offload(() -> join(run, epochs, tiles, found)));
  }

  private CompletableFuture<List<SliceResult<byte[]>>> gather(
      List<Integer> tiles, List<Slice> slices, ReplicaReader.Timeouts timeouts) {
    List<SliceResult<byte[]>> found = new ArrayList<>();
    return follower
        .replicas()
        .<byte[]>gather(
            slices,
            timeouts,
            (server, some) ->
                context
                    .network()
                    .call(
                        server,
                        TileProtocol.WEIGHTS,
                        follower.anchored(some, new TileProtocol.Question(tiles, some)),
                        timeouts.deadlineMillis()),
            found::add)
        .thenApply(done -> found);
  }

  private static Map<Integer, TileWeights> join(
      RulesRun run, long[] epochs, List<Integer> tiles, List<SliceResult<byte[]>> found) {
    Map<Integer, TileWeights> weights =
        Maps.toMap(tiles, tile -> new TileWeights(run.frame(), epochs.length));
    for (SliceResult<byte[]> held : found) {
      long first = held.slice().span() * run.frame().epochsPerSpan();
      int[] positions =
          held.slice().epochs().stream()
              .map(at -> Arrays.binarySearch(epochs, first + at))
              .toArray();
      Input in = new Input(held.value());
      weights.values().forEach(tile -> tile.read(in, positions));
    }
    return weights;
  }
}
