package throng.gateway.answer;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import throng.gateway.read.EpochSnapshot;
import throng.index.counts.Approximation;
import throng.index.estimate.AreaEstimator;
import throng.index.prediction.Forecast;
import throng.index.prediction.HeatMap;
import throng.index.prediction.Raster;
import throng.model.EpochTotals;
import throng.model.Epochs;

/**
 * Each cell's {@link Estimate}, by row and then column; null where too few were released to say.
 */
public record GridEstimate(
    List<List<@Nullable Long>> value,
    List<List<@Nullable Long>> low,
    List<List<@Nullable Long>> high) {
  /** What a forecast with no history needs of the newest epoch's objects. */
  private record Moves(Epochs epochs, long newest, HeatMap now, HeatMap near, HeatMap far) {
    static Moves of(GridSums sums) {
      EpochSnapshot source = sums.source();
      Epochs epochs = source.frame().epochs();
      long newest = source.summary().epoch();
      long near = Forecast.trendEpochs(epochs);
      return new Moves(
          epochs,
          newest,
          sums.at(newest),
          sums.at(newest + near),
          sums.at(newest + Forecast.FAR * near));
    }

    Approximation forecast(int column, int row, Approximation present, long epoch) {
      long nearEpoch = newest + Forecast.trendEpochs(epochs);
      return new Forecast(
              epochs,
              newest,
              present,
              earlier -> Double.NaN,
              later ->
                  (later == nearEpoch ? near : far).count(column, row) - now.count(column, row))
          .estimate(epoch);
    }
  }

  /** Nothing for an epoch of version 1. A later epoch is forecast from the source alone. */
  static @Nullable GridEstimate of(GridSums sums) {
    EpochSnapshot source = sums.source();
    long epoch = sums.epoch();
    HeatMap map = sums.at(epoch);
    if (!(source.summary().totals() instanceof EpochTotals.V2 totals)) {
      return null;
    }
    Raster raster = map.raster();
    AreaEstimator estimator = new AreaEstimator(totals, source.frame().grid().tiles());
    Moves moves = epoch == source.summary().epoch() ? null : Moves.of(sums);
    HeatMap now = moves == null ? map : moves.now;
    List<Estimate> cells = new ArrayList<>();
    for (int row = 0; row < raster.rows(); row++) {
      for (int column = 0; column < raster.columns(); column++) {
        AreaEstimator.Evidence evidence = now.evidence(column, row);
        if (estimator.isBlank(evidence)) {
          cells.add(Estimate.UNKNOWN);
        } else {
          Approximation present =
              estimator.estimate(evidence, now.min(column, row), now.max(column, row));
          cells.add(
              Estimate.of(moves == null ? present : moves.forecast(column, row, present, epoch)));
        }
      }
    }
    return new GridEstimate(
        rows(cells, raster, Estimate::value),
        rows(cells, raster, Estimate::low),
        rows(cells, raster, Estimate::high));
  }

  private static List<List<@Nullable Long>> rows(
      List<Estimate> cells, Raster raster, ToLongFunction<Estimate> part) {
    List<List<@Nullable Long>> rows = new ArrayList<>();
    for (List<Estimate> row : Lists.partition(cells, raster.columns())) {
      List<@Nullable Long> numbers = new ArrayList<>(row.size());
      row.forEach(cell -> numbers.add(cell.known() ? part.applyAsLong(cell) : null));
      rows.add(numbers);
    }
    return rows;
  }
}
