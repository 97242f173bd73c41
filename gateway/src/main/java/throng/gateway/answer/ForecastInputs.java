package throng.gateway.answer;

import static com.google.common.collect.Iterables.getLast;

import java.util.List;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;
import throng.gateway.read.PlaceHours;
import throng.gateway.read.SpanCounts;
import throng.index.forecast.Experience;
import throng.index.forecast.LeavingCrowds;
import throng.index.geometry.ReferenceFrames;
import throng.protocol.EpochSummary;

/**
 * What a forecast has of the past.
 *
 * @param today by epoch, the {@link Lessons} of the first of each of the last hours' slots
 * @param phones in the whole service area in the newest epoch
 */
public record ForecastInputs(
    Recent recent,
    LongToDoubleFunction today,
    Experience experience,
    List<LeavingCrowds.Crowd> crowds,
    double phones) {

  /** Whether the forecast needs the prediction to have the sums of the newest epoch's estimate. */
  public boolean needsEstimateOf(long newest) {
    return recent.place == null
        ? recent.cells.isEmpty() || getLast(getLast(recent.cells).present()).epoch() != newest
        : recent.place.hours.place().minStayMillis() > 0;
  }

  /** Every epoch of the last minutes: a place's own counts if it has them, or else the cells'. */
  public record Recent(List<SpanCounts> cells, @Nullable OwnCounts place) {}

  /** A place's counts, with the summaries of their epochs. */
  public record OwnCounts(PlaceHours hours, List<EpochSummary> summaries, ReferenceFrames frames) {}
}
