package throng.gateway.forecast;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.gateway.answer.Answer.Usual;
import throng.gateway.forecast.SlotReader.People;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionPlan.Part;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Window;
import throng.index.forecast.UsualLevel;

/**
 * Reads the {@link UsualLevel} of each point of one plan, from the hours that forecasts learn from.
 *
 * @param history the number of the one that the gateway follows
 * @param earliest the first epoch that the asker may learn of
 */
record UsualReader(
    SlotReader slots, int history, QuestionPlan plan, UsualLevel level, long earliest) {
  /** The epochs {@code [first, end)} of a point that are in one part of the plan. */
  private record Stretch(int point, long first, long end, double shareOfPoint) {}

  /** By point, the level and the share of its time that was withheld. */
  private static final class Sums {
    final double[] people;
    final double[] withheld;

    Sums(int points) {
      people = new double[points];
      withheld = new double[points];
    }

    List<Usual> levels() {
      return IntStream.range(0, people.length)
          .mapToObj(i -> Usual.of(people[i], withheld[i]))
          .toList();
    }
  }

  double cost() {
    return plan.parts().stream()
        .mapToDouble(
            part ->
                ForecastReader.cost(
                    subject(part),
                    slots.unread(
                        subject(part), hours(part), level.stride(), plan.window().newest()),
                    level.stride()))
        .sum();
  }

  /** Getting the levels is the work of making them, on any thread. */
  CompletableFuture<Supplier<List<Usual>>> read(QuestionWorker worker) {
    List<People> byPart = new ArrayList<>();
    CompletableFuture<Void> read = completedFuture(null);
    for (Part part : plan.parts()) {
      read = read.thenCompose(done -> people(part, worker)).thenAccept(byPart::add);
    }
    return read.thenApply(done -> () -> levels(byPart));
  }

  private List<Usual> levels(List<People> byPart) {
    Sums sums = new Sums((int) Math.max(1, plan.points()));
    for (int part = 0; part < byPart.size(); part++) {
      add(plan.parts().get(part), byPart.get(part), sums);
    }
    return sums.levels();
  }

  private CompletableFuture<People> people(Part part, QuestionWorker worker) {
    return slots.read(
        subject(part),
        hours(part),
        level.stride(),
        plan.window().newest(),
        Experiences.TIMEOUTS,
        worker);
  }

  private void add(Part part, People people, Sums sums) {
    stretches(part)
        .forEach(
            each -> {
              sums.people[each.point] +=
                  each.shareOfPoint * level.mean(each.first, each.end, allowed(people));
              sums.withheld[each.point] +=
                  each.shareOfPoint * level.share(each.first, each.end, allowed(people::withheld));
            });
  }

  private LongToDoubleFunction allowed(LongToDoubleFunction people) {
    return epoch -> epoch < earliest ? Double.NaN : people.applyAsDouble(epoch);
  }

  private List<Long> hours(Part part) {
    return slots.hours(level.slotsSampled(part.first(), part.end()), plan.window().newest());
  }

  private Stream<Stretch> stretches(Part part) {
    return IntStream.rangeClosed(plan.pointOf(part.first()), plan.pointOf(part.end() - 1))
        .mapToObj(
            point -> {
              Window step = plan.windowOf(point);
              long first = Math.max(step.first(), part.first());
              long end = Math.min(step.end(), part.end());
              return new Stretch(point, first, end, (double) (end - first) / step.length());
            });
  }

  private Subject subject(Part part) {
    return Subject.of(part.area(), part.place(), history);
  }
}
