package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import throng.gateway.read.EpochSnapshot;
import throng.index.geometry.Figure;
import throng.index.prediction.Forecast;
import throng.index.prediction.HeatMap;
import throng.index.prediction.Raster;
import throng.index.prediction.StraightLines;
import throng.model.Coverage;
import throng.model.EpochTotals;

/**
 * Each cell's {@link Estimate}, by row and then column; null where too few were released to say.
 */
public record GridEstimate(
    List<List<@Nullable BigDecimal>> value,
    List<List<@Nullable BigDecimal>> low,
    List<List<@Nullable BigDecimal>> high) {
  /**
   * Nothing for an epoch of version 1. A later epoch is forecast from the source alone.
   *
   * @param coverage that of the whole view
   */
  static @Nullable GridEstimate of(GridSums sums, Coverage coverage) {
    EpochSnapshot source = sums.source();
    if (!(source.summary().totals() instanceof EpochTotals.V2 totals)) {
      return null;
    }
    long newest = source.summary().epoch();
    HeatMap now = sums.at(newest);
    HeatMap map = sums.at(sums.epoch());
    Raster raster = map.raster();
    List<Estimate> cells = new ArrayList<>();
    for (int row = 0; row < raster.rows(); row++) {
      for (int column = 0; column < raster.columns(); column++) {
        EpochEstimate estimate =
            CellEstimator.estimate(
                source.frame(),
                totals,
                now.evidence(column, row),
                Figure.of(source.frame().grid(), now.cell(column, row)),
                now.min(column, row),
                now.max(column, row));
        EstimateSum cell = new EstimateSum();
        cell.add(
            sums.epoch() == newest ? estimate : forecast(sums, column, row, estimate), coverage);
        cells.add(requireNonNull(cell.statedMean(map.min(column, row), map.max(column, row))));
      }
    }
    return new GridEstimate(
        rows(cells, raster, Estimate::exactValue),
        rows(cells, raster, Estimate::exactLow),
        rows(cells, raster, Estimate::exactHigh));
  }

  /**
   * Vectors alone bring nobody who is not in the service area, so it needs no total. It has no
   * past, and takes a cell's people to come and go within a trend's length.
   */
  private static EpochEstimate forecast(GridSums sums, int column, int row, EpochEstimate now) {
    StraightLines straight =
        new StraightLines(
            sums.source().frame().epochs(),
            sums.source().summary().epoch(),
            now.present().value(),
            Double.POSITIVE_INFINITY,
            epoch -> sums.at(epoch).count(column, row) / now.grounds().admitted());
    Forecast forecast =
        new Forecast(
            now.present(),
            earlier -> Double.NaN,
            now.present().value(),
            now.present().value(),
            straight,
            sums.epoch() + 1);
    return now.later(forecast.estimate(sums.epoch()));
  }

  private static List<List<@Nullable BigDecimal>> rows(
      List<Estimate> cells, Raster raster, ToDoubleFunction<Estimate> part) {
    List<List<@Nullable BigDecimal>> rows = new ArrayList<>();
    for (List<Estimate> row : Lists.partition(cells, raster.columns())) {
      List<@Nullable BigDecimal> numbers = new ArrayList<>(row.size());
      for (Estimate cell : row) {
        double number = part.applyAsDouble(cell);
        numbers.add(cell.known() && Double.isFinite(number) ? Decimals.of(number) : null);
      }
      rows.add(numbers);
    }
    return rows;
  }
}
