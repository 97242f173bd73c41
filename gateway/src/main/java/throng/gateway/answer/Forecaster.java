package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import throng.gateway.answer.Grounds.Basis;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.gateway.read.ForecastInputs;
import throng.gateway.read.PlaceHours;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.estimate.AreaEstimator;
import throng.index.estimate.EntryEstimator;
import throng.index.places.PlaceAnswers;
import throng.index.places.PlaceForecast;
import throng.index.places.PlaceSample;
import throng.index.places.SettledHistory;
import throng.index.prediction.Course;
import throng.index.prediction.Forecast;
import throng.index.prediction.Prediction;
import throng.index.prediction.StraightLines;
import throng.protocol.EpochSummary;

/**
 * Makes the forecast that is the estimate of an open window's predicted epochs.
 *
 * @param predicted from the newest epoch's objects
 */
record Forecaster(
    QuestionPlan plan, EpochSummary newest, Prediction predicted, ForecastInputs.Past past) {
  /** Cells spread some of a place's crowd beyond its walls. */
  private static final double PACKED = 1.5;

  /** A crowd on a corner of regions may be held back in each, and released only in a wider one. */
  private static final int QUARTERS = 4;

  Projection forecast() {
    return past.place() == null ? fromCells() : fromPlace(past.place());
  }

  private Projection fromCells() {
    long epoch = newest.epoch();
    EpochEstimate now = CellEstimator.estimate(plan.area(), predicted.at(epoch), newest);
    double reached = reached(plan.area(), newest);
    long recently = epoch - Forecast.trendEpochs(plan.epochs());
    Map<Long, Double> stored = new HashMap<>();
    EntryEstimator entries = new EntryEstimator();
    List<Double> entered = new ArrayList<>();
    for (SpanCounts span : Forecast.isWhole(reached) ? past.cells() : List.<SpanCounts>of()) {
      Counts counts = span.counts().get();
      for (EpochSummary summary : span.present()) {
        double then = reached(span.area(), summary);
        if (Forecast.isWhole(then)) {
          Approximation present = CellEstimator.estimate(span.area(), counts, summary).present();
          // As if it had lost as many as the newest, or a loss would be taken for a trend.
          stored.put(summary.epoch(), present.value() * reached / then);
          if (summary.epoch() >= recently) {
            entries.add(span.area(), counts, summary.epoch(), summary.totals(), present.value());
            entered.add(entries.entries().value());
          }
        }
      }
    }
    long yesterday = epoch - Forecast.dayEpochs(plan.epochs()) / 2;
    double fewest =
        stored.entrySet().stream()
            .filter(earlier -> yesterday < earlier.getKey() && earlier.getKey() < recently)
            .mapToDouble(Map.Entry::getValue)
            .reduce(now.present().value(), Math::min);
    Forecast forecast =
        new Forecast(
            now.present(),
            earlier -> stored.getOrDefault(earlier, Double.NaN),
            fewest,
            entries.atThisRate(epoch - recently).value(),
            straightLines(now),
            plan.window().end());
    List<EpochEstimate> later = later(now, forecast::estimate);
    double atFirst = atFirst(now, later);
    double most =
        later.stream().mapToDouble(each -> each.present().value()).reduce(atFirst, Math::max);
    return new Projection(
        later,
        forecast.hasTrend(),
        forecast.earlierDays(),
        entries.carriedOn(ahead(), (epoch - recently) / 2, steady(entered), most - atFirst),
        elsewhere(now, later),
        false);
  }

  /** Of the entries by each epoch, those that are no step. */
  private double steady(List<Double> entered) {
    return entered.isEmpty()
        ? 0
        : new Course(plan.epochs(), at -> entered.get((int) at)).trend(0, entered.size() - 1);
  }

  private Projection fromPlace(ForecastInputs.OwnCounts own) {
    PlaceHours hours = own.hours();
    Map<Long, Double> reached = new HashMap<>();
    for (EpochSummary summary : own.summaries()) {
      reached.put(
          summary.epoch(),
          plan.area()
              .in(own.frames().of(summary.totals()))
              .map(then -> reached(then, summary))
              .orElse(Double.NaN));
    }
    PlaceAnswers stored = PlaceEstimator.answers(plan.area(), hours);
    PlaceSample sample = requireNonNull(hours.at(newest.epoch()));
    EpochEstimate now = PlaceEstimator.estimate(stored, sample, newest);
    long until = plan.window().end();
    SettledHistory history =
        new SettledHistory(
            stored, epoch -> reached.getOrDefault(epoch, Double.NaN), newest.epoch(), until);
    PlaceForecast forecast =
        new PlaceForecast(history, sample, now.present(), straightLines(now), until);
    boolean waits = hours.place().minStayMillis() > 0;
    double waiting = waits ? waiting(now.present()) : 0;
    // Whoever is in a region that meets the place may be inside, so a blank is not sure to last.
    boolean mayFill = waits && predicted.at(newest.epoch()).total(newest.epoch()).max() > 0;
    double total = straightLines(now).total();
    List<EpochEstimate> later =
        later(
            mayFill ? new EpochEstimate(now.present(), now.grounds().or(Basis.RELEASED)) : now,
            epoch -> {
              Approximation present = forecast.estimate(epoch);
              return present.holding(
                  Math.max(present.high(), Math.min(total, present.high() + waiting)));
            });
    return new Projection(
        later,
        forecast.hasTrend(),
        forecast.earlierDays(),
        forecast.arrivals(ahead()),
        elsewhere(now, later),
        true);
  }

  /**
   * The most who may be inside a place, and have yet to prove their {@code min_stay}. Only the
   * cells show them, and not whether they will stay.
   */
  private double waiting(Approximation present) {
    long epoch = newest.epoch();
    Counts counts = predicted.at(epoch);
    EpochEstimate inside = CellEstimator.estimate(plan.area(), counts, newest);
    long released = counts.total(epoch).max();
    long rest = plan.area().rest(newest.totals(), counts, epoch).total().max();
    double admitted = inside.grounds().admitted();
    double hidden = AreaEstimator.hidden(plan.area().frame().rules());
    double packed = PACKED * Math.max(present.high(), inside.present().high());
    double spread =
        Math.min((released + hidden) / admitted, present.high() + QUARTERS * hidden / admitted);
    double most = Math.min(Math.max(packed, spread), (released + rest) / admitted);
    return Math.max(0, most - present.high());
  }

  private StraightLines straightLines(EpochEstimate now) {
    double admitted = now.grounds().admitted();
    return new StraightLines(
        plan.epochs(),
        newest.epoch(),
        now.present().value(),
        past.phones() / admitted,
        epoch -> predicted.at(epoch).count(epoch) / admitted);
  }

  private List<EpochEstimate> later(EpochEstimate now, LongFunction<Approximation> forecast) {
    return LongStream.range(plan.window().split(), plan.window().end())
        .mapToObj(forecast)
        .map(now::later)
        .toList();
  }

  /** Those present before the epochs in which people may come. */
  private double atFirst(EpochEstimate now, List<EpochEstimate> later) {
    return (plan.window().first() <= plan.window().newest() ? now : later.get(0)).present().value();
  }

  private double elsewhere(EpochEstimate now, List<EpochEstimate> later) {
    return Math.max(0, straightLines(now).total() - atFirst(now, later));
  }

  /** The epochs in which people may come. */
  private long ahead() {
    Window window = plan.window();
    return window.end() - 1 - Math.max(window.first(), window.newest());
  }

  /** The coverage, but for shedding, which estimates make up for. */
  private static double reached(Area area, EpochSummary summary) {
    return area.coverage(summary.totals()) / AreaEstimator.admitted(summary.totals());
  }
}
