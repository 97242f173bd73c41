package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import throng.gateway.answer.Grounds.Basis;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.gateway.read.PlaceHours;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.entries.EntryEstimator;
import throng.index.estimate.AreaEstimator;
import throng.index.forecast.Course;
import throng.index.forecast.Experience;
import throng.index.forecast.Forecast;
import throng.index.forecast.LeavingCrowds;
import throng.index.forecast.Today;
import throng.index.forecast.Vectors;
import throng.index.forecast.Vectors.Counted;
import throng.index.places.Arrivals;
import throng.index.places.PlaceHistory;
import throng.index.places.PlaceSample;
import throng.index.prediction.Prediction;
import throng.model.Epochs;
import throng.protocol.EpochSummary;

/**
 * Makes the forecast that is the estimate of an open window's predicted epochs.
 *
 * @param predicted from the newest epoch's objects
 */
record Forecaster(
    QuestionPlan plan, EpochSummary newest, Prediction predicted, ForecastInputs past) {
  /** Cells spread some of a place's crowd beyond its walls. */
  private static final double PACKED = 1.5;

  /** A crowd on a corner of regions may be held back in each, and released only in a wider one. */
  private static final int QUARTERS = 4;

  Projection forecast() {
    ForecastInputs.OwnCounts own = past.recent().place();
    return own == null ? fromCells() : fromPlace(own);
  }

  private Projection fromCells() {
    long epoch = newest.epoch();
    List<SpanCounts> spans = past.recent().cells();
    List<Counts> counted = spans.stream().map(span -> span.counts().get()).toList();
    EpochEstimate now =
        CellEstimator.estimate(
            plan.area(),
            past.needsEstimateOf(epoch) ? predicted.at(epoch) : Iterables.getLast(counted),
            newest);
    Map<Long, Double> recent = new HashMap<>();
    EntryEstimator entries = new EntryEstimator();
    List<Double> entered = new ArrayList<>();
    for (int i = 0; i < spans.size() && isTaught(); i++) {
      SpanCounts span = spans.get(i);
      Counts counts = counted.get(i);
      for (EpochSummary summary : span.present()) {
        double people = Lessons.of(span.area(), counts, summary).people();
        if (!Double.isNaN(people)) {
          recent.put(summary.epoch(), people);
          entries.add(span.area(), counts, summary.epoch(), summary.totals(), people);
          entered.add(entries.entries().value());
        }
      }
    }
    Today today = today(now, recent);
    List<EpochEstimate> later = later(now, forecast(now, today, Counted.BY_CELLS)::estimate);
    double atFirst = atFirst(now, later);
    double most =
        later.stream().mapToDouble(each -> each.present().value()).reduce(atFirst, Math::max);
    Approximation coming =
        entries.carriedOn(ahead(), plan.epochs().perSlot() / 2, steady(entered), most - atFirst);
    return projection(now, today, later, coming);
  }

  /** Of the entries by each epoch, those that are no step. */
  private double steady(List<Double> entered) {
    return entered.isEmpty()
        ? 0
        : new Course(at -> entered.get((int) at)).trend(0, entered.size() - 1);
  }

  private Projection fromPlace(ForecastInputs.OwnCounts own) {
    PlaceHours hours = own.hours();
    PlaceSample sample = requireNonNull(hours.at(newest.epoch()));
    EpochEstimate now =
        PlaceEstimator.estimate(
            plan.area(), PlaceEstimator.answers(plan.area(), hours), sample, newest.totals());
    Map<Long, Double> recent = new HashMap<>();
    NavigableMap<Long, PlaceSample> samples = new TreeMap<>();
    for (EpochSummary summary : isTaught() ? own.summaries() : List.<EpochSummary>of()) {
      Area outline = plan.area().in(own.frames().of(summary.totals())).orElse(null);
      if (outline != null && Lessons.sample(outline, hours, summary).isPresent()) {
        samples.put(summary.epoch(), requireNonNull(hours.at(summary.epoch())));
        if (summary.epoch() >= newest.epoch() - plan.epochs().perSlot()) {
          recent.put(summary.epoch(), Lessons.of(outline, hours, summary).people());
        }
      }
    }
    boolean waits = hours.place().minStayMillis() > 0;
    Today today = today(now, recent);
    Forecast forecast = forecast(now, today, waits ? Counted.ONCE_STAYED : Counted.BY_OUTLINE);
    double waiting = waits ? waiting(now.present()) : 0;
    // Whoever is in a region that meets the place may be inside, so a blank is not sure to last.
    boolean mayFill = waits && predicted.at(newest.epoch()).total(newest.epoch()).max() > 0;
    double total = phones(now);
    List<EpochEstimate> later =
        later(
            mayFill ? new EpochEstimate(now.present(), now.grounds().or(Basis.RELEASED)) : now,
            epoch -> {
              Approximation present = forecast.estimate(epoch);
              return present.holding(
                  Math.max(present.high(), Math.min(total, present.high() + waiting)));
            });
    // With no rate to go by, anybody may come.
    double anybody = ahead() == 0 || Double.isInfinite(total) ? 0 : total;
    Approximation coming =
        Arrivals.anEpoch(plan.epochs(), PlaceHistory.of(samples), sample)
            .map(rate -> rate.times((double) ahead()))
            .orElse(Approximation.between(0, 0, anybody));
    return projection(now, today, later, coming);
  }

  /** Earlier epochs are as if they had lost as many as the newest, or a loss would be a trend. */
  private Today today(EpochEstimate now, Map<Long, Double> recent) {
    Epochs epochs = plan.epochs();
    double reached = Lessons.reached(plan.area(), newest);
    return new Today(
        epochs,
        newest.epoch(),
        now.present(),
        epoch -> reached * recent.getOrDefault(epoch, past.today().applyAsDouble(epoch)));
  }

  private Forecast forecast(EpochEstimate now, Today today, Counted counted) {
    double admitted = now.grounds().admitted();
    return new Forecast(
        today,
        experience(),
        new Vectors(
            plan.epochs(),
            newest.epoch(),
            now.present().value(),
            epoch -> predicted.at(epoch).count(epoch) / admitted,
            counted),
        LeavingCrowds.around(plan.area().frame().grid(), plan.area().shape(), past.crowds()),
        phones(now));
  }

  private Projection projection(
      EpochEstimate now, Today today, List<EpochEstimate> later, Approximation coming) {
    return new Projection(
        later,
        today.hasTrend() || experience().precedents() > 0,
        experience().precedents(),
        coming,
        elsewhere(now, later),
        past.recent().place() != null);
  }

  /** A newest epoch that is short can't be compared with others. */
  private boolean isTaught() {
    return !Double.isNaN(Lessons.reached(plan.area(), newest));
  }

  private Experience experience() {
    return isTaught() ? past.experience() : Experience.NONE;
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

  private double phones(EpochEstimate now) {
    return past.phones() / now.grounds().admitted();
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
    return Math.max(0, phones(now) - atFirst(now, later));
  }

  /** The epochs in which people may come. */
  private long ahead() {
    Window window = plan.window();
    return window.end() - 1 - Math.max(window.first(), window.newest());
  }
}
