package throng.gateway.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import throng.gateway.question.QuestionWorker;
import throng.index.area.Area;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.Prediction;
import throng.net.rpc.Network;
import throng.protocol.CountProtocol;
import throng.protocol.PredictionProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * Predicts from the partitions whose objects can reach an area: here from those that are resident,
 * and from the others on the servers that hold them. It gives a whole sum or none.
 */
public final class PredictionReader {
  /** One fewer than the threads that a key may use, so that its other questions go on. */
  private static final int MAX_PARTS = 3;

  private final Network network;
  private final ManifestFollower follower;
  private final SnapshotCache snapshots;

  PredictionReader(Network network, ManifestFollower follower, SnapshotCache snapshots) {
    this.network = network;
    this.follower = follower;
    this.snapshots = snapshots;
  }

  /**
   * Gives the prediction to a last step. Its time follows the crowd that passes, which a question's
   * cost can't know. So it never runs on the loop, and threads share a large one.
   *
   * @param area in the source's frame
   */
  public <T> CompletableFuture<T> read(
      EpochSnapshot source,
      Area area,
      Prediction.Query query,
      ReplicaReader.Timeouts timeouts,
      QuestionWorker worker,
      Function<Prediction, T> last) {
    List<Integer> reach =
        DualSpaceIndex.reach(
            source.frame(), area.shape().envelope(), query.horizon(source.frame().epochs()));
    snapshots.residents().asked(reach);
    Map<Boolean, List<Integer>> resident =
        reach.stream().collect(Collectors.partitioningBy(snapshots.residents()::contains));
    List<Integer> elsewhere = resident.getOrDefault(false, List.of());
    CompletableFuture<List<Prediction>> remote =
        gather(area, query, elsewhere, source.summary().totals().needsSpills(), timeouts);
    return snapshots
        .read(source, resident.getOrDefault(true, List.of()))
        .thenCompose(
            here -> {
              List<DualSpaceIndex> parts =
                  here.index()
                      .split(area, query.from(), (int) (query.to() - query.from()), MAX_PARTS);
              if (parts.size() == 1 && elsewhere.isEmpty()) {
                return worker
                    .offLoop()
                    .compute(() -> last.apply(Prediction.of(area, query, parts.get(0))));
              }
              return parts.stream()
                  .map(part -> worker.offLoop().compute(() -> Prediction.of(area, query, part)))
                  .reduce((some, more) -> some.thenCombine(more, Prediction::plus))
                  .orElseThrow()
                  .thenCompose(
                      local ->
                          remote.thenCompose(
                              others ->
                                  worker.compute(
                                      () ->
                                          last.apply(
                                              others.stream().reduce(local, Prediction::plus)))));
            });
  }

  private CompletableFuture<List<Prediction>> gather(
      Area area,
      Prediction.Query query,
      List<Integer> partitions,
      boolean spills,
      ReplicaReader.Timeouts timeouts) {
    if (partitions.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    byte[] encoded = area.encode();
    ReplicaReader.Source<Prediction> call =
        (server, some) ->
            network.call(
                server,
                spills ? PredictionProtocol.PREDICT : PredictionProtocol.PREDICT_WITHOUT_SPILLS,
                follower.anchored(
                    some,
                    new PredictionProtocol.Question(
                        new CountProtocol.Question(encoded, some), query)),
                timeouts.deadlineMillis());
    return follower
        .propagation()
        .read(
            query.source(),
            () -> {
              ReplicaReader replicas = follower.replicas();
              List<Slice> slices =
                  Slice.covering(
                      replicas.placement(), partitions, query.source(), query.source() + 1);
              List<Prediction> found = new ArrayList<>();
              return replicas
                  .gather(slices, timeouts, call, held -> found.add(held.value()))
                  .thenApply(done -> found);
            });
  }
}
