package throng.gateway.answer;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.forecast.Experience;
import throng.index.forecast.Forecast;
import throng.index.forecast.LeavingCrowds;
import throng.index.forecast.Precedents;
import throng.index.forecast.Today;
import throng.index.forecast.Vectors;
import throng.index.prediction.Raster;
import throng.model.Epochs;

/**
 * What the forecast of a heat map has of the past.
 *
 * @param maps the {@link Lessons} of some epochs, by row and then column
 * @param precedents those that have their two epochs among them
 * @param phones in the whole service area in the newest epoch
 * @param cells those that have a past of their own, by their place in the maps
 */
public record GridPast(
    Map<Long, float[]> maps,
    Precedents precedents,
    List<LeavingCrowds.Crowd> crowds,
    double phones,
    Map<Integer, Cell> cells) {
  /** For a stored epoch, which needs none. */
  public static final GridPast NONE =
      new GridPast(Map.of(), Precedents.NONE, List.of(), Double.POSITIVE_INFINITY, Map.of());

  /** A cell's part of the {@link ForecastInputs} of a question about it. */
  public record Cell(
      Area area, List<SpanCounts> recent, LongToDoubleFunction today, Experience experience) {
    LongToDoubleFunction lessons() {
      Map<Long, Double> people =
          Maps.transformValues(Lessons.of(recent, (then, summary) -> true), Lessons.Lesson::people);
      return epoch -> people.getOrDefault(epoch, today.applyAsDouble(epoch));
    }
  }

  /** At most so many cells, whose people differ most among the maps. */
  public List<Integer> changingMost(int most) {
    double[] spread =
        new double[maps.values().stream().mapToInt(map -> map.length).max().orElse(0)];
    Arrays.setAll(
        spread,
        cell -> {
          DoubleSummaryStatistics people =
              maps.values().stream().mapToDouble(map -> map[cell]).summaryStatistics();
          return people.getMax() - people.getMin();
        });
    return IntStream.range(0, spread.length)
        .filter(cell -> spread[cell] >= 1)
        .boxed()
        .collect(
            Comparators.greatest(
                most,
                Comparator.<Integer>comparingDouble(cell -> spread[cell])
                    .thenComparing(Comparator.naturalOrder())));
  }

  public GridPast with(Map<Integer, Cell> some) {
    return new GridPast(maps, precedents, crowds, phones, some);
  }

  /** What a stored epoch teaches, if anything. Takes sums that have all their partitions. */
  public static Optional<float[]> lessons(GridSums sums) {
    double reached = Lessons.reached(sums.question().view(), sums.source().summary());
    if (Double.isNaN(reached) || !sums.hasEstimates()) {
      return Optional.empty();
    }
    sums.addRest();
    int columns = sums.question().raster().columns();
    float[] people = new float[sums.question().cells()];
    for (int cell = 0; cell < people.length; cell++) {
      people[cell] =
          (float) (sums.present(cell % columns, cell / columns).present().value() / reached);
    }
    return Optional.of(people);
  }

  /**
   * One cell's forecast.
   *
   * @param reached what {@link Lessons#reached} gives for the whole view in the newest epoch
   */
  EpochEstimate forecast(GridSums sums, int column, int row, double reached) {
    Epochs epochs = sums.source().frame().epochs();
    long newest = sums.source().summary().epoch();
    Raster raster = sums.question().raster();
    int cell = row * raster.columns() + column;
    LongToDoubleFunction earlier =
        epoch -> {
          float[] map = maps.get(epoch);
          return map == null ? Double.NaN : map[cell] * reached;
        };
    Experience experience = Experience.glimpse(epochs, newest, sums.epoch(), precedents, earlier);
    Cell own = cells.get(cell);
    if (own != null) {
      double share = Lessons.reached(own.area, sums.source().summary());
      LongToDoubleFunction lessons = own.lessons();
      earlier = epoch -> share * lessons.applyAsDouble(epoch);
      experience = Double.isNaN(share) ? Experience.NONE : own.experience;
    }
    EpochEstimate now = sums.present(column, row);
    double admitted = now.grounds().admitted();
    Forecast forecast =
        new Forecast(
            new Today(epochs, newest, now.present(), earlier),
            experience,
            new Vectors(
                epochs,
                newest,
                now.present().value(),
                epoch -> sums.at(epoch).count(column, row) / admitted,
                Vectors.Counted.BY_CELLS),
            LeavingCrowds.around(
                sums.source().frame().grid(), sums.at(newest).cell(column, row), crowds),
            phones);
    return now.later(forecast.estimate(sums.epoch()));
  }
}
