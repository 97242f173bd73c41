package throng.gateway;

import static java.util.Collections.emptyIterator;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.gateway.forecast.ForecastReader;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.ManifestFollower;
import throng.gateway.read.StorageReaders;
import throng.gateway.read.StoredRange;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.Box;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Place;
import throng.net.loop.Loop;

/**
 * Reads the earlier days that forecasts learn from, around every tile in which an epoch has objects
 * and then of every place. The busiest tiles come first.
 */
public final class PastSweep {
  /** It gives up after so long. */
  public static final long MAX_MILLIS = 90_000;

  /** By default, a circle of this radius reaches from a tile's middle into the next tiles. */
  private static final double RADIUS_CELLS = 10;

  /** Under a shorter history, no forecast has an earlier day. */
  private static final long LEAST_PAST_HOURS = 20;

  private static final int LOOKED_BACK_HOURS = 8 * 24;

  private final Loop loop;
  private final StorageReaders readers;
  private final ManifestFollower follower;
  private final ForecastReader forecasts;

  /** The last that was started. Any earlier one stops. */
  private CompletableFuture<Void> current = completedFuture(null);

  private long newest;
  private boolean closed;

  public PastSweep(Loop loop, StorageReaders readers, ForecastReader forecasts) {
    this.loop = loop;
    this.readers = readers;
    this.forecasts = forecasts;
    follower = readers.follower();
  }

  /**
   * From now on, sweeps again whenever epochs go on after an outage of over an hour. Forecasts then
   * learn from other hours than those that were read.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for it, and it never fails.
  void repeatAfterOutages() {
    newest = follower.range().newest();
    follower.onManifest(
        manifest -> {
          if (manifest.epoch() - newest > follower.frame().epochsPerSpan()) {
            loop.execute(this::run);
          }
          newest = manifest.epoch();
        });
  }

  void close() {
    closed = true;
    current.complete(null);
  }

  /** Completes when all is read, or its time is up. What fails is left out. */
  CompletableFuture<Void> run() {
    StoredRange range = follower.range();
    long hour = follower.frame().epochsPerSpan();
    current.complete(null);
    if (closed || range.isEmpty() || range.newest() - range.oldest() < LEAST_PAST_HOURS * hour) {
      return current;
    }
    CompletableFuture<Void> ended = new CompletableFuture<>();
    current = ended;
    long untilMillis = loop.elapsedMillis() + MAX_MILLIS;
    loop.when(
        lastCounted(
                Math.max(range.oldest(), range.newest() - LOOKED_BACK_HOURS * hour),
                range.newest() + 1)
            .thenCompose(epoch -> WarmUp.sample(readers, epoch)),
        found -> next(found.map(this::reads).orElse(emptyIterator()), untilMillis, ended),
        failure -> ended.complete(null));
    return ended;
  }

  /** The last of the epochs {@code [from, to)} that is no gap, as the newest is after an outage. */
  private CompletableFuture<Optional<EpochSnapshot>> lastCounted(long from, long to) {
    if (from >= to) {
      return completedFuture(Optional.empty());
    }
    long start = Math.max(from, to - follower.frame().epochsPerSpan());
    return readers
        .past()
        .summaries(start, to)
        .thenCompose(
            all ->
                Streams.findLast(all.stream().filter(each -> !each.gap()))
                    .map(last -> readers.snapshots().find(last.epoch()))
                    .orElseGet(() -> lastCounted(from, start)));
  }

  private Iterator<CompletableFuture<?>> reads(EpochSnapshot epoch) {
    ReferenceFrame frame = epoch.frame();
    return Iterators.concat(
        Iterators.transform(occupied(epoch), tile -> read(() -> around(frame, tile), null)),
        Iterators.transform(
            WarmUp.countedPlaces(follower).iterator(),
            place -> read(() -> Area.of(frame, place), place)));
  }

  private void next(
      Iterator<CompletableFuture<?>> reads, long untilMillis, CompletableFuture<Void> ended) {
    if (reads.hasNext() && !ended.isDone() && loop.elapsedMillis() <= untilMillis) {
      Runnable goOn = () -> next(reads, untilMillis, ended);
      loop.when(reads.next(), done -> goOn.run(), failure -> goOn.run());
    } else {
      ended.complete(null);
    }
  }

  private CompletableFuture<?> read(Supplier<Area> area, @Nullable Place place) {
    return loop.offload(area::get)
        .thenCompose(made -> forecasts.readPast(made, place, comingEpoch()));
  }

  /** While the proxies are down, only the clock tells which hour forecasts will next be of. */
  private long comingEpoch() {
    long stored = follower.range().newest();
    return follower.frames().parameters().clock() == ClockSource.WALL
        ? Math.max(stored, follower.frames().epochs().at(readers.resolver().clusterMillis()))
        : stored;
  }

  private static Iterator<Integer> occupied(EpochSnapshot epoch) {
    Multiset<Integer> tiles = LinkedHashMultiset.create();
    for (Block block : epoch.blocks()) {
      for (int i = 0; i < block.objects().size(); i++) {
        tiles.add(epoch.frame().grid().tile(block.objects().region(i)));
      }
    }
    return Multisets.copyHighestCountFirst(tiles).elementSet().iterator();
  }

  private static Area around(ReferenceFrame frame, int tile) {
    Grid grid = frame.grid();
    Box box = grid.servedTileBox(tile);
    return Area.circle(
        frame,
        grid.longitude(box.west() / 2.0 + box.east() / 2.0),
        grid.latitude(box.south() / 2.0 + box.north() / 2.0),
        RADIUS_CELLS * grid.minCell(),
        "area");
  }
}
