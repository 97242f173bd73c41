package throng.gateway.forecast;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import throng.gateway.answer.Lessons;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.StorageReaders;
import throng.index.area.Area;
import throng.index.estimate.AreaEstimator;
import throng.index.forecast.LeavingCrowds;
import throng.index.forecast.LeavingCrowds.Crowd;
import throng.index.forecast.Walkers;
import throng.index.geometry.ReferenceFrame;
import throng.index.prediction.DualSpaceIndex;
import throng.model.Partitions;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;

/** Finds the crowds that are leaving, once for each partition of an epoch. */
final class CrowdReader {
  /** Every partition of a country, in four epochs. */
  private static final int MAX_KEPT = 1024;

  private record Key(int history, long epoch, int partition) {}

  private final Loop loop;
  private final StorageReaders readers;
  private final Cache<Key, CompletableFuture<Walkers>> earlier = newCache();
  private final Cache<List<Key>, CompletableFuture<List<Crowd>>> crowds = newCache();

  CrowdReader(Loop loop, StorageReaders readers) {
    this.loop = loop;
    this.readers = readers;
  }

  /** All that can be within a walk of an area, which is in the newest epoch's frame. */
  CompletableFuture<List<Crowd>> near(Area area, EpochSnapshot newest) {
    ReferenceFrame frame = newest.frame();
    long epoch = newest.summary().epoch();
    CompletableFuture<Optional<EpochSummary>> lately =
        comparable(area, newest, Walkers.pacedFrom(frame.epochs(), epoch));
    return comparable(area, newest, Walkers.comparedWith(frame.epochs(), epoch))
        .thenCompose(
            found ->
                found
                    .map(
                        then ->
                            lately.thenCompose(late -> near(area, newest, then, late.orElse(then))))
                    .orElse(completedFuture(List.of())));
  }

  private CompletableFuture<List<Crowd>> near(
      Area area, EpochSnapshot newest, EpochSummary then, EpochSummary lately) {
    ReferenceFrame frame = newest.frame();
    Stream<Integer> cells =
        DualSpaceIndex.reach(frame, LeavingCrowds.ground(frame.grid(), area.shape().envelope()), 0)
            .stream();
    Stream<Integer> places =
        newest.summary().partitions().stream().filter(Partitions::holdsPlaces).filter(lately::has);
    return Futures.joined(
        Stream.concat(cells, places)
            .map(
                partition ->
                    Futures.cached(
                        crowds,
                        List.of(key(newest.summary(), partition), key(lately, partition)),
                        () ->
                            Partitions.holdsPlaces(partition)
                                ? new EmptyingPlaces(loop, readers, newest).since(lately, partition)
                                : inSquares(newest, then, lately, partition))));
  }

  /** An earlier epoch, unless it has other rules or lacks some of the area's people. */
  private CompletableFuture<Optional<EpochSummary>> comparable(
      Area area, EpochSnapshot newest, long epoch) {
    long kept = Math.max(readers.follower().range().oldest(), epoch);
    return readers
        .past()
        .summaries(kept, kept + 1)
        .thenApply(
            found ->
                found.stream()
                    .filter(
                        then -> !then.gap() && then.totals().hasRulesOf(newest.summary().totals()))
                    .filter(then -> !Double.isNaN(Lessons.reached(area, then)))
                    .findAny());
  }

  private CompletableFuture<List<Crowd>> inSquares(
      EpochSnapshot newest, EpochSummary then, EpochSummary lately, int partition) {

    CompletableFuture<Walkers> now = walkers(readers.snapshots().read(newest, List.of(partition)));
    CompletableFuture<Walkers> first = earlier(then, partition);
    CompletableFuture<Walkers> second = earlier(lately, partition);
    return CompletableFuture.allOf(now, first, second)
        .thenApply(done -> now.join().since(first.join(), second.join()));
  }

  private CompletableFuture<Walkers> earlier(EpochSummary then, int partition) {
    return Futures.cached(
        earlier,
        key(then, partition),
        () -> walkers(readers.snapshots().readOnce(then, List.of(partition))));
  }

  private CompletableFuture<Walkers> walkers(CompletableFuture<EpochSnapshot> onePartition) {
    return onePartition.thenCompose(
        read ->
            loop.offload(
                () ->
                    new Walkers(
                        read.frame(),
                        read.blocks().get(0),
                        AreaEstimator.admitted(read.summary().totals()))));
  }

  private Key key(EpochSummary summary, int partition) {
    return new Key(readers.follower().history(), summary.epoch(), partition);
  }

  private static <K, T> Cache<K, T> newCache() {
    return CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_KEPT).build();
  }
}
