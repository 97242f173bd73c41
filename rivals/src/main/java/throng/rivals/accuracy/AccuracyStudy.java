package throng.rivals.accuracy;

import static throng.rivals.accuracy.MarkdownTable.percent;
import static throng.rivals.accuracy.MarkdownTable.spread;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import throng.rivals.accuracy.FutureTrial.Method;
import throng.rivals.accuracy.FutureTrial.Scene;

/**
 * Compares Throng's answers with the simulator's uncloaked truth in both cities, and prints
 * Markdown tables. It fails if a {@code distinct} count is ever out of its bounds. For arguments,
 * see {@link Cohort#parse}.
 */
public final class AccuracyStudy {
  /** The forecast and the designs were tuned on seeds under this. */
  private static final long FIRST_SEED = 101;

  private static final int WINDOW_MINUTES = 20;

  private final MarkdownTable past =
      new MarkdownTable(
          "People present, and visits in 20 minutes (errors are median / 95th percentile)",
          "City, phones",
          "Areas",
          "Answers",
          "Error",
          "Width of [min, max]",
          "Error of visits",
          "Bias of visits");
  private final MarkdownTable distinct =
      new MarkdownTable(
          "Different people in named places",
          "City, phones",
          "Answers",
          "Out of bounds",
          "Error, 500+ people");
  private final MarkdownTable future =
      new MarkdownTable(
          "People present 5 / 15 minutes ahead (all but the first as a ratio to the first)",
          "City, phones",
          "Areas",
          "Answers",
          "Error of the same as now",
          "Straight lines",
          "Forecast",
          "After a like day",
          "After an unlike day");
  private long outOfBounds;

  /** One cohort's samples, and the work that fills them. */
  private record Results(
      Cohort cohort, Samples<AccuracyMeasure> stored, Samples<Method> predicted) {
    Stream<Runnable> trials() {
      Map<Design, Samples<AccuracyMeasure>> designs = Map.of(Design.SHIPPED, stored);
      return cohort
          .populations()
          .flatMap(
              each ->
                  Stream.<Runnable>of(
                      () -> new FutureTrial(each, predicted).run(),
                      () -> new PastTrial(each, WINDOW_MINUTES, designs).run()));
    }
  }

  private AccuracyStudy() {}

  public static void main(String[] arguments) {
    List<Results> all =
        Cohort.parse(arguments, FIRST_SEED, "400000/2", "4000000/1").stream()
            .map(cohort -> new Results(cohort, new Samples<>(), new Samples<>()))
            .toList();
    List<Runnable> trials = all.stream().flatMap(Results::trials).toList();
    AtomicInteger done = new AtomicInteger();
    // The last are the largest, so they start first.
    Lists.reverse(trials).stream()
        .map(
            trial ->
                ForkJoinPool.commonPool()
                    .submit(
                        () -> {
                          trial.run();
                          System.err.printf(
                              "accuracy: %d of %d trials done%n",
                              done.incrementAndGet(), trials.size());
                        }))
        .toList()
        .forEach(ForkJoinTask::join);

    AccuracyStudy study = new AccuracyStudy();
    for (Results results : all) {
      study.addPast(results.cohort, results.stored);
      study.addFuture(results.cohort, results.predicted);
    }
    List.of(study.past, study.distinct, study.future).forEach(System.out::println);
    if (study.outOfBounds > 0) {
      System.exit(1);
    }
  }

  private void addPast(Cohort cohort, Samples<AccuracyMeasure> samples) {
    for (String group : Group.every()) {
      if (samples.count(group, AccuracyMeasure.PRESENT) > 0) {
        past.add(
            cohort,
            group,
            samples.count(group, AccuracyMeasure.PRESENT),
            spread(samples, group, AccuracyMeasure.PRESENT),
            percent(samples.median(group, AccuracyMeasure.WIDTH)),
            spread(samples, group, AccuracyMeasure.VISITS),
            percent(samples.median(group, AccuracyMeasure.VISITS)));
      }
    }
    long wrong = (long) samples.sum(Group.ALL, AccuracyMeasure.DISTINCT_OUT_OF_BOUNDS);
    outOfBounds += wrong;
    distinct.add(
        cohort,
        samples.count(Group.ALL, AccuracyMeasure.DISTINCT_OUT_OF_BOUNDS),
        wrong,
        spread(samples, Group.ALL, AccuracyMeasure.DISTINCT));
  }

  private void addFuture(Cohort cohort, Samples<Method> samples) {
    for (Scene scene : Scene.values()) {
      List<String> groups = FutureTrial.MINUTES_AHEAD.stream().map(scene::group).toList();
      int answers = samples.count(groups.get(0), Method.TRUTH);
      if (answers > 0) {
        future.add(
            cohort,
            scene.label,
            answers,
            both(
                groups,
                group ->
                    percent(
                        100
                            * samples.sum(group, Method.SAME_AS_NOW)
                            / samples.sum(group, Method.TRUTH))),
            ratios(samples, groups, Method.STRAIGHT_LINES),
            ratios(samples, groups, Method.FORECAST),
            ratios(samples, groups, Method.AFTER_A_LIKE_DAY),
            ratios(samples, groups, Method.AFTER_AN_UNLIKE_DAY));
      }
    }
  }

  private static String ratios(Samples<Method> samples, List<String> groups, Method method) {
    return both(
        groups,
        group ->
            String.format(
                Locale.ROOT,
                "%.2f",
                samples.sum(group, method) / samples.sum(group, Method.SAME_AS_NOW)));
  }

  private static String both(List<String> groups, UnaryOperator<String> figure) {
    return String.join(" / ", groups.stream().map(figure).toList());
  }
}
