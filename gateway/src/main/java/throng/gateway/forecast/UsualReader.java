package throng.gateway.forecast;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.QuestionPlan.Part;
import throng.gateway.question.QuestionWorker;
import throng.index.forecast.UsualLevel;

/**
 * Reads the {@link UsualLevel} of each point of one plan, from the hours that forecasts learn from.
 *
 * @param history the number of the one that the gateway follows
 */
record UsualReader(SlotReader slots, int history, QuestionPlan plan, UsualLevel level) {
  /** The epochs {@code [first, end)} of a point that are in one part of the plan. */
  private record Stretch(int point, long first, long end, double shareOfPoint) {}

  double cost() {
    return plan.parts().stream()
        .mapToDouble(
            part ->
                ForecastReader.cost(
                    subject(part),
                    slots.unread(subject(part), hours(part), plan.window().newest())))
        .sum();
  }

  CompletableFuture<double[]> read(QuestionWorker worker) {
    CompletableFuture<double[]> read =
        completedFuture(new double[(int) Math.max(1, plan.points())]);
    for (Part part : plan.parts()) {
      read =
          read.thenCompose(
              sums ->
                  people(part, worker)
                      .thenCompose(people -> worker.compute(() -> add(part, people, sums))));
    }
    return read;
  }

  private CompletableFuture<LongToDoubleFunction> people(Part part, QuestionWorker worker) {
    return slots.read(
        subject(part),
        hours(part),
        plan.epochs().perSlot(),
        plan.window().newest(),
        Experiences.TIMEOUTS,
        worker);
  }

  private double[] add(Part part, LongToDoubleFunction people, double[] sums) {
    stretches(part)
        .forEach(
            each ->
                sums[each.point] += each.shareOfPoint * level.mean(each.first, each.end, people));
    return sums;
  }

  private List<Long> hours(Part part) {
    return slots.hours(level.slotsSampled(part.first(), part.end()), plan.window().newest());
  }

  private Stream<Stretch> stretches(Part part) {
    long step = plan.step() == 0 ? plan.window().length() : plan.step();
    return LongStream.rangeClosed(plan.pointOf(part.first()), plan.pointOf(part.end() - 1))
        .mapToObj(
            point -> {
              long from = plan.window().first() + point * step;
              long to = Math.min(plan.window().end(), from + step);
              long first = Math.max(from, part.first());
              long end = Math.min(to, part.end());
              return new Stretch((int) point, first, end, (double) (end - first) / (to - from));
            });
  }

  private Subject subject(Part part) {
    return Subject.of(part.area(), part.place(), history);
  }
}
