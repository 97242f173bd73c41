package throng.index.places;

import com.google.common.collect.Range;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;
import throng.index.prediction.Forecast;
import throng.model.Epochs;
import throng.model.Place;

/**
 * The samples of a place that a forecast may compare. It leaves out epochs that lost many reports.
 * It also leaves out those that follow such a loss, the place's start or the proxies' own too
 * closely for a {@code min_stay} to have passed, since the phones that were there are not yet all
 * present.
 */
public final class SettledHistory implements PlaceHistory {
  /** Stays outlast a shorter one. */
  private static final long LONG_GAP_MILLIS = 60_000;

  private final NavigableMap<Long, PlaceSample> samples = new TreeMap<>();
  private final PlaceHistory settled = PlaceHistory.of(samples);
  private final LongToDoubleFunction reached;
  private final long newest;
  private final long minStayMillis;

  /**
   * Those that a forecast of the epochs before {@code until} reads.
   *
   * @param reached the share of the place's phones that an epoch with a sample did not lose
   */
  public SettledHistory(
      PlaceAnswers stored, LongToDoubleFunction reached, long newest, long until) {
    this.reached = reached;
    this.newest = newest;
    minStayMillis = stored.errors().minStayMillis();
    if (!Forecast.isWhole(reached.applyAsDouble(newest))) {
      return;
    }
    Epochs epochs = stored.epochs();
    long settling = Place.settlingEpochs(epochs, minStayMillis);
    for (Range<Long> run : PlaceForecast.reads(epochs, minStayMillis, newest, until).asRanges()) {
      PlaceSample before = null;
      long unbrokenSince = run.lowerEndpoint();
      for (PlaceSample sample :
          stored.history().between(run.lowerEndpoint(), run.upperEndpoint()).toList()) {
        if (Forecast.isWhole(reached.applyAsDouble(sample.epoch()))) {
          if (before == null
              || before.since() != sample.since()
              || before.admitted() < Forecast.LEAST_REACHED * sample.admitted()
              || (sample.epoch() - before.epoch()) * epochs.lengthMillis() > LONG_GAP_MILLIS) {
            unbrokenSince = sample.epoch();
          }
          if (sample.epoch() - unbrokenSince >= settling) {
            samples.put(sample.epoch(), sample);
          }
          before = sample;
        }
      }
    }
  }

  @Override
  public @Nullable PlaceSample first(long from, long to) {
    return settled.first(from, to);
  }

  @Override
  public @Nullable PlaceSample last(long from, long to) {
    return settled.last(from, to);
  }

  boolean hasMinStay() {
    return minStayMillis > 0;
  }

  /** The phones present in an epoch, had it lost as many as the newest did, or NaN. */
  double present(long epoch) {
    PlaceSample sample = samples.get(epoch);
    return sample == null
        ? Double.NaN
        : sample.present().expected()
            / sample.kept().value()
            * reached.applyAsDouble(newest)
            / reached.applyAsDouble(epoch);
  }
}
