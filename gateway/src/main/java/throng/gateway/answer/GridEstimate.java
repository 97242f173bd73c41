package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.index.prediction.HeatMap;
import throng.index.prediction.Raster;
import throng.model.Coverage;

/**
 * Each cell's {@link Estimate}, by row and then column; null where too few were released to say.
 */
public record GridEstimate(
    List<List<@Nullable BigDecimal>> value,
    List<List<@Nullable BigDecimal>> low,
    List<List<@Nullable BigDecimal>> high) {
  /**
   * Nothing for an epoch of version 1.
   *
   * @param coverage that of the whole view
   */
  static @Nullable GridEstimate of(GridSums sums, Coverage coverage, GridPast past) {
    if (!sums.hasEstimates()) {
      return null;
    }
    boolean stored = sums.epoch() == sums.source().summary().epoch();
    double reached = stored ? 1 : Lessons.reached(sums.question().view(), sums.source().summary());
    HeatMap map = sums.at(sums.epoch());
    Raster raster = map.raster();
    List<Estimate> cells = new ArrayList<>();
    for (int row = 0; row < raster.rows(); row++) {
      for (int column = 0; column < raster.columns(); column++) {
        EstimateSum cell = new EstimateSum();
        cell.add(
            stored ? sums.present(column, row) : past.forecast(sums, column, row, reached),
            coverage);
        cells.add(requireNonNull(cell.statedMean(map.min(column, row), map.max(column, row))));
      }
    }
    return of(cells, raster);
  }

  static GridEstimate of(List<Estimate> cells, Raster raster) {
    return new GridEstimate(
        rows(cells, raster, Estimate::statedValue),
        rows(cells, raster, Estimate::statedLow),
        rows(cells, raster, Estimate::statedHigh));
  }

  /** One cell's, as it is stated. */
  Estimate at(int column, int row) {
    BigDecimal stated = value.get(row).get(column);
    BigDecimal top = high.get(row).get(column);
    return stated == null
        ? Estimate.UNKNOWN
        : new Estimate(
            stated.doubleValue(),
            requireNonNull(low.get(row).get(column)).doubleValue(),
            top == null ? Double.POSITIVE_INFINITY : top.doubleValue(),
            Extras.FIRST_ESTIMATOR);
  }

  private static List<List<@Nullable BigDecimal>> rows(
      List<Estimate> cells, Raster raster, Function<Estimate, @Nullable BigDecimal> part) {
    return GridAnswer.rows(
        raster, (column, row) -> part.apply(cells.get(row * raster.columns() + column)));
  }
}
