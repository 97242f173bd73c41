package throng.rivals.accuracy;

import static throng.rivals.accuracy.Population.EPOCHS;

import java.time.Instant;
import java.util.function.LongToDoubleFunction;
import throng.index.counts.Approximation;
import throng.index.estimate.AreaEstimator;
import throng.index.forecast.Experience;
import throng.index.forecast.Forecast;
import throng.index.forecast.LeavingCrowds;
import throng.index.forecast.Precedents;
import throng.index.forecast.Today;
import throng.index.forecast.Vectors;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Parameters;

/** Forecasts from a named place's own counts alone. With no cells, no vector has a say. */
final class PlaceForecasts {
  private static final double FEWEST =
      AreaEstimator.hidden(
          Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.FEED).initialRules());

  private PlaceForecasts() {}

  /** Takes the estimate's value in each earlier epoch, or NaN. */
  static Forecast of(
      long newest, Approximation now, LongToDoubleFunction earlier, Precedents precedents) {
    Instant hour = Experience.hourOf(EPOCHS, newest);
    return new Forecast(
        new Today(EPOCHS, newest, now, earlier),
        Experience.learn(EPOCHS, hour, precedents, earlier, FEWEST),
        new Vectors(EPOCHS, newest, now.value(), epoch -> 0, Vectors.Counted.BY_OUTLINE),
        LeavingCrowds.NONE,
        Double.POSITIVE_INFINITY);
  }
}
