package throng.gateway.forecast;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;

/** Finds the crowds that have lately set out on foot, once for each partition of an epoch. */
final class CrowdReader {
  /** Every partition of a country, in two epochs. */
  private static final int MAX_KEPT = 512;

  private record Key(int history, long epoch, int partition) {}

  private final Loop loop;
  private final StorageReaders readers;
  private final Cache<Key, CompletableFuture<Walkers>> earlier = newCache();
  private final Cache<Key, CompletableFuture<List<Crowd>>> crowds = newCache();

  CrowdReader(Loop loop, StorageReaders readers) {
    this.loop = loop;
    this.readers = readers;
  }

  /** All that can be within a walk of an area, which is in the newest epoch's frame. */
  CompletableFuture<List<Crowd>> near(Area area, EpochSnapshot newest) {
    ReferenceFrame frame = newest.frame();
    long epoch = newest.summary().epoch();
    long before =
        Math.max(readers.follower().range().oldest(), Walkers.comparedWith(frame.epochs(), epoch));
    return readers
        .past()
        .summaries(before, before + 1)
        .thenCompose(
            found ->
                found.stream()
                    .filter(
                        then -> !then.gap() && then.totals().hasRulesOf(newest.summary().totals()))
                    .filter(then -> !Double.isNaN(Lessons.reached(area, then)))
                    .findAny()
                    .map(then -> near(area, newest, then))
                    .orElse(completedFuture(List.of())));
  }

  private CompletableFuture<List<Crowd>> near(Area area, EpochSnapshot newest, EpochSummary then) {
    ReferenceFrame frame = newest.frame();
    return DualSpaceIndex.reach(
            frame, LeavingCrowds.ground(frame.grid(), area.shape().envelope()), 0)
        .stream()
        .map(partition -> crowds(newest, then, partition))
        .reduce(
            completedFuture(List.of()),
            (some, more) ->
                some.thenCombine(
                    more, (a, b) -> ImmutableList.<Crowd>builder().addAll(a).addAll(b).build()));
  }

  private CompletableFuture<List<Crowd>> crowds(
      EpochSnapshot newest, EpochSummary then, int partition) {
    List<Integer> only = List.of(partition);
    return cached(
        crowds,
        key(newest.summary(), partition),
        () ->
            walkers(readers.snapshots().read(newest, only))
                .thenCombine(
                    cached(
                        earlier,
                        key(then, partition),
                        () -> walkers(readers.snapshots().readOnce(then, only))),
                    Walkers::since));
  }

  private CompletableFuture<Walkers> walkers(CompletableFuture<EpochSnapshot> onePartition) {
    return onePartition.thenCompose(
        read ->
            loop.offload(
                () ->
                    new Walkers(
                        read.frame(),
                        read.blocks().get(0).objects(),
                        AreaEstimator.admitted(read.summary().totals()))));
  }

  private Key key(EpochSummary summary, int partition) {
    return new Key(readers.follower().history(), summary.epoch(), partition);
  }

  private static <T> CompletableFuture<T> cached(
      Cache<Key, CompletableFuture<T>> cache, Key key, Supplier<CompletableFuture<T>> read) {
    CompletableFuture<T> known = cache.getIfPresent(key);
    if (known == null || known.isCompletedExceptionally()) {
      known = read.get();
      cache.put(key, known);
    }
    return known;
  }

  private static <T> Cache<Key, T> newCache() {
    return CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_KEPT).build();
  }
}
