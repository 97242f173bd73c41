package throng.gateway.answer;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Window;
import throng.gateway.read.PlaceHours;
import throng.index.counts.Approximation;
import throng.index.places.PlaceForecast;
import throng.index.prediction.Forecast;
import throng.model.Epochs;

/**
 * What a forecast says of a window's predicted epochs, whether it was made from cells or from a
 * named place's own counts.
 *
 * @param present in each of those epochs
 * @param hasTrend whether there was a recent past to go on
 * @param coming those who will come after the newest epoch, or after the window's first if that is
 *     later; null where only straight lines can tell
 */
public record Projection(
    List<Approximation> present,
    boolean hasTrend,
    int earlierDays,
    @Nullable Approximation coming) {

  static Projection of(Forecast forecast, Window window) {
    return new Projection(
        predicted(window).mapToObj(forecast::estimate).toList(),
        forecast.hasTrend(),
        forecast.earlierDays(),
        null);
  }

  /** Nothing, if the place has released too few. */
  static Optional<Projection> of(Epochs epochs, PlaceHours hours, Window window) {
    long newest = window.newest();
    long from = Math.max(window.first(), newest);
    PlaceForecast forecast = new PlaceForecast(epochs, hours, newest);
    List<Approximation> present =
        predicted(window).mapToObj(forecast::present).filter(Objects::nonNull).toList();
    Approximation first = forecast.present(from);
    Approximation all = forecast.visitors(from, window.end());
    if (present.size() < window.predicted() || first == null || all == null) {
      return Optional.empty();
    }
    return Optional.of(
        new Projection(
            present,
            hours.at(newest - Forecast.trendEpochs(epochs)) != null,
            forecast.earlierDays(),
            all.without(first)));
  }

  private static LongStream predicted(Window window) {
    return LongStream.range(window.split(), window.end());
  }
}
