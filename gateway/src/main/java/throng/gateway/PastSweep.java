package throng.gateway;

import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.gateway.forecast.ForecastReader;
import throng.gateway.read.EpochSnapshot;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Place;
import throng.net.loop.Loop;

/**
 * Reads the earlier days that forecasts learn from, around every tile in which an epoch has objects
 * and then of every place. The busiest tiles come first.
 */
record PastSweep(Loop loop, ForecastReader forecasts) {
  /** By default, a circle of this radius reaches from a tile's middle into the next tiles. */
  private static final double RADIUS_CELLS = 10;

  /** Completes when all is read, or it is no longer {@code wanted}. What fails is left out. */
  CompletableFuture<Void> run(EpochSnapshot epoch, List<Place> places, BooleanSupplier wanted) {
    ReferenceFrame frame = epoch.frame();
    CompletableFuture<Void> ended = new CompletableFuture<>();
    next(
        Iterators.concat(
            Iterators.transform(occupied(epoch), tile -> read(() -> around(frame, tile), null)),
            Iterators.transform(
                places.iterator(), place -> read(() -> Area.of(frame, place), place))),
        wanted,
        ended);
    return ended;
  }

  private void next(
      Iterator<CompletableFuture<?>> reads, BooleanSupplier wanted, CompletableFuture<Void> ended) {
    if (reads.hasNext() && wanted.getAsBoolean()) {
      Runnable goOn = () -> next(reads, wanted, ended);
      loop.when(reads.next(), done -> goOn.run(), failure -> goOn.run());
    } else {
      ended.complete(null);
    }
  }

  private CompletableFuture<?> read(Supplier<Area> area, @Nullable Place place) {
    return loop.offload(area::get).thenCompose(made -> forecasts.readEarlierDays(made, place));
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
