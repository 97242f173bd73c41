package throng.gateway.answer;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongToDoubleFunction;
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
 * @param whole false if storage did not give all of it, so that asking again may give more
 */
public record GridPast(
    Map<Long, float[]> maps,
    Precedents precedents,
    List<LeavingCrowds.Crowd> crowds,
    boolean whole) {
  /** For a stored epoch, which needs none. */
  public static final GridPast NONE = new GridPast(Map.of(), Precedents.NONE, List.of(), true);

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
    EpochEstimate now = sums.present(column, row);
    double admitted = now.grounds().admitted();
    Forecast forecast =
        new Forecast(
            new Today(epochs, newest, now.present(), earlier),
            Experience.glimpse(epochs, newest, sums.epoch(), precedents, earlier),
            new Vectors(
                epochs,
                newest,
                now.present().value(),
                epoch -> sums.at(epoch).count(column, row) / admitted,
                Vectors.Counted.BY_CELLS),
            LeavingCrowds.around(
                sums.source().frame().grid(), sums.at(newest).cell(column, row), crowds),
            Double.POSITIVE_INFINITY);
    return now.later(forecast.estimate(sums.epoch()));
  }
}
