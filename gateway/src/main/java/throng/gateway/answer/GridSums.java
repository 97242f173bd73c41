package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.GridQuestion;
import throng.gateway.read.EpochSnapshot;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.Forecast;
import throng.index.prediction.HeatMap;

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
      long near = Forecast.trendEpochs(source.frame().epochs());
      for (long needed : List.of(first, first + near, first + Forecast.FAR * near)) {
        maps.computeIfAbsent(needed, absent -> new HeatMap(question.raster()));
      }
    }
    regions =
        question.regions()
            ? new RegionList(source.frame(), question.raster(), epoch - first)
            : null;
  }

  /** The partitions to add. */
  public List<Integer> partitions() {
    return DualSpaceIndex.reach(
        source.frame(), question.raster().served(), maps.lastKey() - source.summary().epoch());
  }

  /** Adds some partitions of the source. */
  public void add(EpochSnapshot some) {
    maps.forEach(some.index()::heat);
    if (regions != null) {
      some.blocks().forEach(regions::add);
    }
  }

  /** Call it once, when all partitions are in. */
  void addRest() {
    maps.values().forEach(map -> map.addRest(source.frame(), source.summary().totals()));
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
