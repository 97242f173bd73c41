package throng.index.prediction;

import java.util.function.LongToDoubleFunction;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/**
 * What the stored vectors add to every forecast, an area's or a named place's. Its range holds what
 * they bring and take away, and its value rises with a crowd that is on its way in.
 *
 * @param now the people present in the newest epoch
 * @param total the phones in the whole service area then
 * @param count the count of the moved objects, shed phones included. It is asked about the newest
 *     epoch, a {@link Forecast}'s two horizons, and the epoch that is forecast.
 */
public record StraightLines(
    Epochs epochs, long newest, double now, double total, LongToDoubleFunction count) {
  /** Straight lines bring some to any area. A crowd is this share of those there, and so many. */
  private static final double USUAL_INFLOW = 0.5;

  private static final double FEW = 100;

  /** A crowd may be narrower than its regions, and others may join it. */
  private static final double MOST_ARRIVING = 2;

  /** Those whom straight lines have brought by an epoch, less those whom they have taken away. */
  public double change(long epoch) {
    double first = count.applyAsDouble(newest);
    double change = count.applyAsDouble(epoch) - first;
    // Wide regions put only a part of a small place's crowd inside it. That part speaks for all.
    return change < 0 ? change * Math.max(1, now / first) : change;
  }

  /** Takes what the past alone would lead one to expect. */
  public Approximation applyTo(Approximation expected, long epoch) {
    double value = expected.value() + Math.max(0, arriving(epoch) - rise(expected));
    return widen(expected, epoch).at(Math.min(total, value));
  }

  /** As {@link #applyTo}, but a crowd that is on its way in leaves the value as it is. */
  public Approximation widen(Approximation expected, long epoch) {
    Approximation forecast = expected.holding(Math.min(total, now + change(epoch)));
    double most = arriving(epoch);
    // Those who have come may stay.
    long near = Forecast.trendEpochs(epochs);
    for (long earlier : new long[] {newest + near, newest + Forecast.FAR * near}) {
      most = earlier < epoch ? Math.max(most, arriving(earlier)) : most;
    }
    forecast = forecast.holding(Math.min(total, now + MOST_ARRIVING * most));
    return forecast.at(Math.min(total, expected.value()));
  }

  private double rise(Approximation expected) {
    return Math.max(0, expected.value() - now);
  }

  private double arriving(long epoch) {
    double brought = Math.max(0, change(epoch));
    double usual = USUAL_INFLOW * now + FEW;
    return brought * Course.belief(brought, usual * usual);
  }
}
