package throng.gateway.answer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.counts.Counts;
import throng.index.prediction.Forecast;
import throng.protocol.EpochSummary;

/** Puts a {@link Forecast} beside the exact numbers of an open window, and changes none of them. */
public final class Forecaster {
  /** A larger loss may have fallen far more on some areas than on others. */
  private static final double MIN_COVERAGE = 0.875;

  private final QuestionPlan plan;
  private final Window window;

  /** As if no report had been lost, or a loss would be taken for a trend. */
  private final Map<Long, Double> stored = new HashMap<>();

  /** Takes what {@link throng.gateway.read.ForecastInputs} read for the plan. */
  public Forecaster(QuestionPlan plan, List<SpanCounts> forecastInputs) {
    this.plan = plan;
    window = plan.window();
    for (SpanCounts spanCounts : forecastInputs) {
      Counts counts = spanCounts.counts().get();
      for (EpochSummary summary : spanCounts.present()) {
        if (summary.coverage() >= MIN_COVERAGE) {
          double count = counts.count(summary.epoch()) + rest(summary);
          stored.put(summary.epoch(), count / summary.coverage());
        }
      }
    }
  }

  /**
   * The answer with its {@code forecast} fields.
   *
   * @param newest empty if that is a gap
   * @param predicted the epochs that its objects have already been moved to
   */
  public Answer addTo(Answer exact, Optional<EpochSnapshot> newest, Counts predicted) {
    return newest
        .filter(snapshot -> snapshot.summary().coverage() >= MIN_COVERAGE)
        .flatMap(snapshot -> forecast(snapshot, predicted))
        .map(forecast -> addTo(exact, forecast))
        .orElseGet(
            () -> exact.with(new Answer.Estimate(time(0), null, null, null, 0), exact.series()));
  }

  private Optional<Forecast> forecast(EpochSnapshot newest, Counts predicted) {
    return Forecast.of(
        plan.epochs(),
        window.newest(),
        epoch -> stored.getOrDefault(epoch, Double.NaN) * newest.summary().coverage(),
        epoch -> {
          Counts moved = predicted;
          if (!moved.covers(epoch)) {
            moved = new Counts(epoch, 1);
            newest.index().count(plan.area(), moved);
          }
          return moved.count(epoch) + rest(newest.summary());
        });
  }

  private Answer addTo(Answer exact, Forecast forecast) {
    double[] counts =
        LongStream.range(window.split(), window.end()).mapToDouble(forecast::count).toArray();
    int peak = 0;
    for (int i = 1; i < counts.length; i++) {
      peak = counts[i] > counts[peak] ? i : peak;
    }
    return exact.with(
        new Answer.Estimate(
            time(0),
            Decimals.of(counts[peak]),
            time(peak),
            Decimals.of(mean(counts, 0, counts.length)),
            forecast.earlierDays()),
        series(exact.series(), counts));
  }

  private @Nullable List<Answer.Point> series(@Nullable List<Answer.Point> exact, double[] counts) {
    if (exact == null) {
      return null;
    }
    List<Answer.Point> series = new ArrayList<>();
    long from = window.first() - window.split();
    for (Answer.Point point : exact) {
      long to = from + plan.step();
      series.add(point.predicted() ? point.with(Decimals.of(mean(counts, from, to))) : point);
      from = to;
    }
    return series;
  }

  private static double mean(double[] counts, long from, long to) {
    return Arrays.stream(counts, (int) Math.max(0, from), (int) Math.min(counts.length, to))
        .average()
        .orElseThrow();
  }

  private double rest(EpochSummary summary) {
    return plan.area().rest(summary.rest()).count();
  }

  /** The start of one of the predicted epochs. */
  private Instant time(int index) {
    return plan.epochs().start(window.split() + index);
  }
}
