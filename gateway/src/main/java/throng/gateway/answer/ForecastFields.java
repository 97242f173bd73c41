package throng.gateway.answer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;

/**
 * An answer's {@code forecast} fields, which restate the estimate of its predicted epochs alone.
 */
record ForecastFields(QuestionPlan plan) {
  /** Their numbers are null unless the forecast has a past to go on. */
  Answer addTo(Answer answer, Optional<Projection> forecast) {
    if (!plan.forecast()) {
      return answer;
    }
    int earlierDays = forecast.map(Projection::earlierDays).orElse(0);
    return forecast
        .filter(
            known -> known.hasPast() && !known.present().stream().allMatch(EpochEstimate::isBlank))
        .map(known -> addTo(answer, known))
        .orElseGet(
            () ->
                answer.with(
                    new Answer.Outlook(time(0), null, null, null, earlierDays), answer.series()));
  }

  private Answer addTo(Answer answer, Projection forecast) {
    double[] counts = forecast.present().stream().mapToDouble(at -> at.present().value()).toArray();
    int peak = 0;
    for (int i = 1; i < counts.length; i++) {
      peak = counts[i] > counts[peak] ? i : peak;
    }
    return answer.with(
        new Answer.Outlook(
            time(0),
            Decimals.of(counts[peak]),
            time(peak),
            Decimals.of(mean(counts, 0, counts.length)),
            forecast.earlierDays()),
        series(answer.series(), counts));
  }

  private @Nullable List<Answer.Point> series(@Nullable List<Answer.Point> exact, double[] counts) {
    if (exact == null) {
      return null;
    }
    List<Answer.Point> series = new ArrayList<>();
    long split = plan.window().split();
    for (Answer.Point point : exact) {
      Window step = plan.windowOf(series.size());
      series.add(
          point.predicted()
              ? point.with(Decimals.of(mean(counts, step.first() - split, step.end() - split)))
              : point);
    }
    return series;
  }

  private static double mean(double[] counts, long from, long to) {
    return Arrays.stream(counts, (int) Math.max(0, from), (int) Math.min(counts.length, to))
        .average()
        .orElseThrow();
  }

  /** The start of one of the predicted epochs. */
  private Instant time(int index) {
    return plan.epochs().start(plan.window().split() + index);
  }
}
