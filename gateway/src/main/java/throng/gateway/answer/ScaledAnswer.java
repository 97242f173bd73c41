package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.gateway.scale.Factor;
import throng.gateway.scale.Factors;

/** Turns an answer's estimates from phones into people. Its exact counts stay as they are. */
public record ScaledAnswer(QuestionPlan plan, Factors factors) {
  public Answer of(Answer answer) {
    Factor whole = factors.over(plan.window());
    Answer.Mean mean = answer.mean();
    Estimate average = times(mean.estimate(), whole);
    List<Answer.Point> series = answer.series();
    return new Answer(
        answer.from(),
        answer.to(),
        answer.closed(),
        answer.asOf(),
        times(answer.people(), whole),
        peak(answer.peak(), whole, average),
        new Answer.Mean(mean.count(), mean.min(), mean.max(), average),
        times(answer.usual(), whole),
        series == null ? null : Streams.mapWithIndex(series.stream(), this::point).toList(),
        forecast(answer.forecast()),
        answer.gaps(),
        answer.complete(),
        answer.coverage(),
        answer.withheldAtMost(),
        answer.dataShare(),
        answer.clipped(),
        answer.blur(),
        answer.uncounted(),
        answer.excluded(),
        times(answer.extras(), whole));
  }

  /** Where the scale changes, a lower crowd of phones at another time may have been more people. */
  private Answer.Peak peak(Answer.Peak peak, Factor whole, @Nullable Estimate mean) {
    Estimate then = times(peak.estimate(), whole.at(factorAt(peak.time(), whole).value()));
    boolean underMean =
        then != null && mean != null && then.known() && mean.exactValue() > then.exactValue();
    return new Answer.Peak(
        peak.time(),
        peak.over(),
        peak.count(),
        peak.min(),
        peak.max(),
        underMean && whole.least() < whole.most() ? times(peak.estimate(), whole) : then);
  }

  private Factor factorAt(@Nullable Instant time, Factor otherwise) {
    if (time == null) {
      return otherwise;
    }
    long epoch = plan.epochs().at(time.toEpochMilli());
    return factors.over(new Window(epoch, epoch + 1, plan.window().newest()));
  }

  private Answer.@Nullable Outlook forecast(Answer.@Nullable Outlook forecast) {
    if (forecast == null) {
      return null;
    }
    Window window = plan.window();
    Factor ahead = factors.over(new Window(window.split(), window.end(), window.newest()));
    return new Answer.Outlook(
        forecast.from(),
        times(forecast.peak(), factorAt(forecast.peakTime(), ahead)),
        forecast.peakTime(),
        times(forecast.mean(), ahead),
        forecast.earlierDays());
  }

  private Answer.Point point(Answer.Point point, long index) {
    Factor factor = factors.ofPoint(plan, (int) index);
    Answer.People people = point.people();
    return new Answer.Point(
        point.time(),
        point.count(),
        point.min(),
        point.max(),
        point.peak(),
        point.predicted(),
        times(point.forecast(), factor),
        point.complete(),
        point.coverage(),
        point.withheldAtMost(),
        point.dataShare(),
        times(point.estimate(), factor),
        times(point.usual(), factor),
        people == null ? null : times(people, factor),
        point.excluded(),
        times(point.extras(), factor));
  }

  private static Answer.People times(Answer.People people, Factor factor) {
    return people.with(times(people.estimate(), factor));
  }

  private static @Nullable Estimate times(@Nullable Estimate estimate, Factor factor) {
    return estimate == null ? null : estimate.times(factor);
  }

  private static @Nullable BigDecimal times(@Nullable BigDecimal phones, Factor factor) {
    return phones == null ? null : Decimals.of(phones.multiply(factor.stated()).doubleValue());
  }

  private static Answer.@Nullable Usual times(Answer.@Nullable Usual usual, Factor factor) {
    Long level = usual == null ? null : usual.level();
    return level == null
        ? usual
        : new Answer.Usual(Math.round(level * factor.stated().doubleValue()), false);
  }

  private static Extras times(@Nullable Extras ofPhones, Factor factor) {
    Extras extras = requireNonNull(ofPhones);
    Extras.Arrivals arrivals = extras.arrivals();
    return new Extras(
        extras.unit(),
        factor,
        extras.completeShare(),
        arrivals == null ? null : new Extras.Arrivals(arrivals.estimate().times(factor)));
  }
}
