package throng.gateway.answer;

import com.google.common.collect.Streams;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.gateway.read.ExcludedShares;
import throng.gateway.read.ExcludedShares.Timeline;
import throng.index.forecast.UsualLevel;

/**
 * Says in an answer, and in each of its points, how much of its ground is excluded. Where all is,
 * there are no numbers: they would be of the phones around it, and would read as an empty place.
 */
public final class ExcludedMarks {
  private final QuestionPlan plan;

  /** One for each of the plan's parts. */
  private final List<Timeline> timelines;

  private ExcludedMarks(QuestionPlan plan, ExcludedShares shares) {
    this.plan = plan;
    timelines =
        plan.parts().stream()
            .map(QuestionPlan.Part::area)
            .map(area -> shares.in(area.frame(), area.shape().envelope()).of(area.shape()))
            .toList();
  }

  public static Answer add(Answer answer, QuestionPlan plan, ExcludedShares shares) {
    return shares.isEmpty() ? answer : new ExcludedMarks(plan, shares).mark(answer);
  }

  public static boolean isAll(@Nullable BigDecimal share) {
    return share != null && share.compareTo(BigDecimal.ONE) == 0;
  }

  private Answer mark(Answer answer) {
    BigDecimal share = shareIn(plan.window());
    if (share == null && !plan.series().usual()) {
      return answer;
    }
    boolean all = isAll(share);
    Answer.Outlook forecast = answer.forecast();
    List<Answer.Point> series = answer.series();
    return new Answer(
        answer.from(),
        answer.to(),
        answer.closed(),
        answer.asOf(),
        all ? unknown(answer.people()) : answer.people(),
        all
            ? new Answer.Peak(null, answer.peak().over(), null, null, null, noEstimate())
            : answer.peak(),
        all ? new Answer.Mean(null, null, null, noEstimate()) : answer.mean(),
        usual(answer.usual(), plan.window()),
        series == null ? null : Streams.mapWithIndex(series.stream(), this::mark).toList(),
        all && forecast != null
            ? new Answer.Outlook(forecast.from(), null, null, null, forecast.earlierDays())
            : forecast,
        answer.gaps(),
        answer.complete(),
        answer.coverage(),
        all ? null : answer.withheldAtMost(),
        answer.dataShare(),
        answer.clipped(),
        all ? null : answer.blur(),
        !all && answer.uncounted(),
        share,
        extras(answer.extras(), all));
  }

  private Answer.Point mark(Answer.Point point, long index) {
    Window step = plan.windowOf((int) index);
    BigDecimal share = shareIn(step);
    boolean all = isAll(share);
    Answer.People people = point.people();
    return new Answer.Point(
        point.time(),
        all ? null : point.count(),
        all ? null : point.min(),
        all ? null : point.max(),
        all ? null : point.peak(),
        point.predicted(),
        all ? null : point.forecast(),
        point.complete(),
        point.coverage(),
        all ? null : point.withheldAtMost(),
        point.dataShare(),
        all ? noEstimate() : point.estimate(),
        usual(point.usual(), step),
        all && people != null ? unknown(people) : people,
        share,
        extras(point.extras(), all));
  }

  private static @Nullable Extras extras(@Nullable Extras extras, boolean all) {
    return all && extras != null ? extras.withArrivals(Estimate.UNKNOWN) : extras;
  }

  private @Nullable Estimate noEstimate() {
    return plan.estimates() ? Estimate.UNKNOWN : null;
  }

  private Answer.People unknown(Answer.People people) {
    return new Answer.People(null, null, null, people.method(), noEstimate());
  }

  /** Nothing is usual if all was excluded at this time of this week, or of one that it is from. */
  private Answer.@Nullable Usual usual(Answer.@Nullable Usual usual, Window window) {
    long day = Duration.ofDays(1).toMillis() / plan.epochs().lengthMillis();
    return usual != null
            && Stream.concat(Stream.of(0), UsualLevel.DAYS_AGO.stream())
                .mapToLong(days -> days * day)
                .mapToObj(
                    back -> new Window(window.first() - back, window.end() - back, window.newest()))
                .anyMatch(earlier -> isAll(shareIn(earlier)))
        ? Answer.Usual.UNKNOWN
        : usual;
  }

  private @Nullable BigDecimal shareIn(Window window) {
    double epochs = 0;
    for (int i = 0; i < timelines.size(); i++) {
      long first = Math.max(window.first(), plan.parts().get(i).first());
      long end = Math.min(window.end(), plan.parts().get(i).end());
      // The first shape also stands for the weeks before the question.
      first = i == 0 ? window.first() : first;
      epochs +=
          first < end ? timelines.get(i).epochsIn(new Window(first, end, window.newest())) : 0;
    }
    return ExcludedShares.stated(epochs, window);
  }
}
