package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.EpochEstimate.Basis;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.counts.RestShare;
import throng.index.counts.Total;
import throng.index.counts.Visits;
import throng.index.estimate.EntryEstimator;
import throng.index.prediction.Forecast;
import throng.index.prediction.Prediction;
import throng.model.Durations;
import throng.protocol.EpochSummary;

/**
 * Takes a window's epochs in order of time, and makes the {@link Answer}. Epochs that it is never
 * given are gaps. It keeps one {@link PartialSum} for each point of the series, and nothing by
 * epoch.
 */
public final class AnswerBuilder {
  private static final Approximation NOBODY = new Approximation(0, 0);

  private final QuestionPlan plan;
  private final Window window;

  private final EpochEstimator estimator;
  private final EntryEstimator entries = new EntryEstimator();
  private final PartialSum[] steps;
  private final List<Answer.Gap> gaps = new ArrayList<>();
  private long next;
  private boolean clipped;
  private @Nullable Total firstEpoch;
  private Total lastStoredEpoch = Total.ZERO;
  private Approximation firstEstimate = NOBODY;
  private Optional<Forecast> forecast = Optional.empty();

  /** The sum of the stored epochs, if predicted ones have followed them. */
  private @Nullable Total stored;

  /** Those who meet the area in the predicted part; in a mixed window, from the newest epoch on. */
  private @Nullable Total passing;

  public AnswerBuilder(QuestionPlan plan, EpochEstimator estimator) {
    this.estimator = estimator;
    this.plan = plan;
    clipped = plan.clipped();
    window = plan.window();
    next = window.first();
    steps = new PartialSum[(int) Math.max(1, plan.points())];
    Arrays.setAll(steps, point -> new PartialSum());
  }

  /** Adds stored epochs, which lie in one of the plan's parts. */
  public void add(SpanCounts spanCounts) {
    Counts counts = spanCounts.counts().get();
    Area area = spanCounts.area();
    clipped |= area.clipped();
    for (EpochSummary summary : spanCounts.present()) {
      EpochEstimate estimate = estimator.estimate(area, counts, summary);
      lastStoredEpoch = addEpoch(summary.epoch(), counts, estimate, area, summary);
      entries.add(area.frame(), area.outlineCells(), counts, summary.epoch(), summary.totals());
    }
  }

  /**
   * Adds the epochs after the {@code newest}.
   *
   * @param prediction from all its objects but the rest object
   * @param history what {@link throng.gateway.read.ForecastInputs} read for the plan
   */
  public AnswerBuilder add(
      EpochSnapshot newest, Prediction prediction, Optional<List<SpanCounts>> history) {
    stored = whole().total();
    QuestionPlan ahead = plan.predictedIn(newest.frame()).orElseThrow();
    forecast = new Forecaster(ahead, estimator, history).forecast(newest, prediction);
    for (long epoch = window.split(); epoch < window.end(); epoch++) {
      EpochEstimate estimate =
          forecast.isPresent()
              ? new EpochEstimate(forecast.get().estimate(epoch), Basis.RELEASED)
              : new EpochEstimate(NOBODY, Basis.UNFORESEEN);
      addEpoch(epoch, prediction.counts(), estimate, ahead.area(), newest.summary());
    }
    passing =
        prediction
            .passing()
            .plus(
                ahead
                    .area()
                    .rest(newest.summary().totals(), prediction.counts(), window.split())
                    .total());
    return this;
  }

  /** Ends the timeline. */
  public Answer answer(Optional<Answer.People> distinct) {
    skipTo(window.end());
    PartialSum whole = whole();
    Answer answer =
        new Answer(
            time(window.first()),
            time(window.end()),
            window.closed(),
            window.closed() ? null : time(window.newest()),
            people(whole, distinct),
            peak(whole),
            whole.mean(),
            plan.step() == 0 ? null : series(),
            null,
            List.copyOf(gaps),
            whole.coverage(),
            whole.withheldAtMost(),
            whole.dataShare(window.length()),
            clipped);
    return plan.forecast() ? new ForecastFields(plan).addTo(answer, forecast) : answer;
  }

  private Total addEpoch(
      long epoch, Counts counts, EpochEstimate estimate, Area area, EpochSummary source) {
    skipTo(epoch);
    next = epoch + 1;
    RestShare rest = area.rest(source.totals(), counts, epoch);
    Total total = counts.total(epoch).plus(rest.total());
    if (firstEpoch == null) {
      firstEpoch = total;
      firstEstimate = estimate.present();
    }
    steps[(int) plan.pointOf(epoch)].add(
        epoch, total, estimate, area.coverage(source.totals()), rest.withheldAtMost());
    return total;
  }

  private void skipTo(long epoch) {
    if (epoch > next) {
      gaps.add(new Answer.Gap(time(next), time(epoch)));
    }
  }

  private PartialSum whole() {
    PartialSum whole = new PartialSum();
    for (PartialSum step : steps) {
      whole.add(step);
    }
    return whole;
  }

  private Answer.People people(PartialSum whole, Optional<Answer.People> distinct) {
    Answer.Method method;
    if (window.first() > window.newest()) {
      method = Answer.Method.PREDICTED;
    } else if (window.length() == 1) {
      method = Answer.Method.SNAPSHOT;
    } else {
      method = distinct.isPresent() ? Answer.Method.DISTINCT : Answer.Method.VISITS;
    }
    if (whole.isEmpty()) {
      return new Answer.People(null, null, null, method, null);
    }
    return switch (method) {
      case SNAPSHOT -> people(whole.total(), method).with(whole.estimates().statedPeak());
      case PREDICTED -> people(requireNonNull(passing), method).with(visitors(whole));
      case DISTINCT -> distinct.orElseThrow();
      case VISITS -> visits(whole).with(visitors(whole));
    };
  }

  private static Answer.People people(Total total, Answer.Method method) {
    return Answer.People.of(total.count(), total.min(), total.max(), method);
  }

  private Answer.People visits(PartialSum whole) {
    double count =
        Visits.estimate(
            requireNonNull(firstEpoch), lastStoredEpoch, stored == null ? whole.total() : stored);
    if (passing != null) {
      count += Math.max(0, passing.count() - lastStoredEpoch.count());
    }
    // Vectors miss those who arrive without one, but all who were there at once had come.
    count = Math.max(count, whole.peak());
    long max = whole.total().max();
    return Answer.People.of(
        Math.min((double) max, count), whole.peakMin(), max, Answer.Method.VISITS);
  }

  /** Those at the start and those who enter, and no fewer than were there at once. */
  private @Nullable Estimate visitors(PartialSum whole) {
    Approximation visits = firstEstimate.plus(entries.entries());
    if (passing != null) {
      Total before =
          window.first() <= window.newest() ? lastStoredEpoch : requireNonNull(firstEpoch);
      visits = visits.plus(EntryEstimator.coming(passing.count() - before.count()));
    }
    Approximation peak = whole.estimates().peak();
    return whole
        .estimates()
        .basis()
        .state(
            new Approximation(
                Math.max(visits.value(), peak.value()), Math.max(visits.sd(), peak.sd())));
  }

  private Answer.Peak peak(PartialSum whole) {
    String over = Durations.text(plan.epochs().lengthMillis());
    return whole.isEmpty()
        ? new Answer.Peak(null, over, null, null, null, null)
        : new Answer.Peak(
            time(whole.peakEpoch()),
            over,
            Decimals.of(whole.peak()),
            Decimals.of((double) whole.peakMin()),
            Decimals.of((double) whole.peakMax()),
            whole.estimates().statedPeak());
  }

  private List<Answer.Point> series() {
    List<Answer.Point> series = new ArrayList<>(steps.length);
    long first = window.first();
    for (PartialSum step : steps) {
      long end = Math.min(window.end(), first + plan.step());
      Answer.Mean mean = step.mean();
      series.add(
          new Answer.Point(
              time(first),
              mean.count(),
              mean.min(),
              mean.max(),
              step.isEmpty() ? null : Decimals.of(step.peak()),
              end > window.newest() + 1,
              null,
              step.coverage(),
              step.withheldAtMost(),
              step.dataShare(end - first),
              mean.estimate()));
      first = end;
    }
    return series;
  }

  private Instant time(long epoch) {
    return plan.epochs().start(epoch);
  }
}
