package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.QuestionWorker;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SnapshotCache;
import throng.index.estimate.AreaDoubt;
import throng.index.estimate.Surroundings;
import throng.index.forecast.Vectors;
import throng.index.geometry.Figure;
import throng.index.geometry.Rectangle;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.HeatMap;
import throng.model.EpochTotals;
import throng.model.Grid;

/**
 * Adds up a heat map from a few partitions at a time, so that a country's needs no more memory than
 * a city's. One thread uses it at a time.
 */
public final class GridSums {
  private final GridQuestion question;
  private final EpochSnapshot source;
  private final long epoch;

  /** For the epoch that was asked about and, if that is predicted, those that a forecast needs. */
  private final NavigableMap<Long, HeatMap> maps = new TreeMap<>();

  private final @Nullable RegionList regions;

  /** {@code source} is the epoch itself or, if that is predicted, the newest. */
  public GridSums(GridQuestion question, EpochSnapshot source, long epoch) {
    this.question = question;
    this.source = source;
    this.epoch = epoch;
    long first = source.summary().epoch();
    maps.put(epoch, new HeatMap(question.raster()));
    if (epoch > first && source.frame().rules().version() > 1) {
      long near = source.frame().epochs().perSlot();
      for (long needed : List.of(first, first + near, first + Vectors.FAR * near)) {
        maps.computeIfAbsent(needed, absent -> new HeatMap(question.raster()));
      }
    }
    regions =
        question.regions()
            ? new RegionList(source.frame(), question.raster(), epoch - first)
            : null;
  }

  /**
   * Adds every partition that it needs. It reads the next few only once the last have been added.
   */
  public CompletableFuture<Void> addAll(
      Function<List<Integer>, CompletableFuture<EpochSnapshot>> read, QuestionWorker worker) {
    CompletableFuture<Void> added = CompletableFuture.completedFuture(null);
    for (List<Integer> batch : Lists.partition(partitions(), SnapshotCache.BATCH)) {
      added =
          added
              .thenCompose(done -> read.apply(batch))
              .thenCompose(some -> worker.offLoop().run(() -> add(some)));
    }
    return added;
  }

  private List<Integer> partitions() {
    return DualSpaceIndex.reach(
        source.frame(), question.raster().served(), maps.lastKey() - source.summary().epoch());
  }

  private void add(EpochSnapshot some) {
    maps.forEach(some.index()::heat);
    if (regions != null) {
      some.blocks().forEach(regions::add);
    }
  }

  /** Call it once, when all partitions are in. */
  void addRest() {
    maps.values().forEach(map -> map.addRest(source.frame(), source.summary().totals()));
  }

  /** Epochs of version 1 have none. */
  boolean hasEstimates() {
    return source.summary().totals() instanceof EpochTotals.V2;
  }

  /** A cell's estimate in the source itself. */
  EpochEstimate present(int column, int row) {
    HeatMap now = at(source.summary().epoch());
    Grid grid = source.frame().grid();
    Rectangle cell = now.cell(column, row);
    return CellEstimator.estimate(
        source.frame(),
        (EpochTotals.V2) source.summary().totals(),
        now.evidence(column, row),
        Figure.of(grid, cell),
        now.min(column, row),
        now.max(column, row),
        AreaDoubt.of(source.summary().totals(), new Surroundings(grid, cell)));
  }

  GridQuestion question() {
    return question;
  }

  EpochSnapshot source() {
    return source;
  }

  long epoch() {
    return epoch;
  }

  HeatMap at(long movedTo) {
    return requireNonNull(maps.get(movedTo));
  }

  /** The objects in the view, if they were asked for. Call it once, when all partitions are in. */
  @Nullable List<RegionList.Region> regions() {
    return regions == null ? null : regions.withRest(source.summary().totals());
  }
}
