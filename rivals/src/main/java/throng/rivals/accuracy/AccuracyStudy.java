package throng.rivals.accuracy;

import static throng.rivals.accuracy.AccuracyMeasure.COUNT_ERROR;
import static throng.rivals.accuracy.AccuracyMeasure.ERROR;
import static throng.rivals.accuracy.AccuracyMeasure.IN_RANGE;
import static throng.rivals.accuracy.AccuracyMeasure.WIDTH;
import static throng.rivals.accuracy.AccuracyMeasure.inRange;
import static throng.rivals.accuracy.AccuracyMeasure.ratio;
import static throng.rivals.accuracy.MarkdownTable.percent;
import static throng.rivals.accuracy.MarkdownTable.spread;

import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import throng.rivals.accuracy.FutureTrial.Method;
import throng.rivals.accuracy.FutureTrial.Scene;

/**
 * Compares the estimates for areas with where rough phones really were, in both cities, and prints
 * Markdown tables. For arguments, see {@link Cohort#parse}.
 */
public final class AccuracyStudy {
  /** The cloak and the estimates were tuned on seeds under this. */
  private static final long FIRST_SEED = 1101;

  private static final int WINDOW_MINUTES = 20;

  private final MarkdownTable past =
      new MarkdownTable(
          "People present, and visits in 20 minutes (errors are median / 95th percentile)",
          "City, phones",
          "Areas",
          "Answers",
          "Error",
          "In range",
          "Width",
          "Error of `count`",
          "Error of visits",
          "In range",
          "Width",
          "Error of their `count`");
  private final MarkdownTable outlines =
      new MarkdownTable(
          "Outlines along a crowd's edge",
          "City, phones",
          "Outline",
          "Answers",
          "Error",
          "In range",
          "Width");
  private final MarkdownTable movers =
      new MarkdownTable("Movers and bytes", "City, phones", "Measure", "Result");
  private final MarkdownTable future =
      new MarkdownTable(
          "People present 5 / 15 minutes ahead (methods as a ratio to the same as now)",
          "City, phones",
          "Areas",
          "Answers",
          "Error of the same as now",
          "Straight lines",
          "Forecast",
          "In range",
          "Width",
          "After a like day",
          "After an unlike day");

  private AccuracyStudy() {}

  public static void main(String[] arguments) {
    AccuracyStudy study = new AccuracyStudy();
    for (Cohort cohort : Cohort.parse(arguments, FIRST_SEED, "400000/2", "4000000/1")) {
      Samples<AccuracyMeasure> samples = new Samples<>();
      cohort
          .populations()
          .forEach(
              population -> {
                new PastTrial(population, WINDOW_MINUTES, samples).run();
                new OutlineTrial(population, samples).run();
                new MoversTrial(population, samples).run();
                new FutureTrial(population, samples).run();
              });
      System.err.println("accuracy: done with " + cohort);
      study.addPast(cohort, samples);
      study.addOutlines(cohort, samples);
      study.addFuture(cohort, samples);
    }
    List.of(study.past, study.outlines, study.movers, study.future).forEach(System.out::println);
  }

  private void addPast(Cohort cohort, Samples<AccuracyMeasure> samples) {
    for (String group : PastTrial.groups()) {
      String present = PastTrial.PRESENT + group;
      String visits = PastTrial.VISITS + group;
      if (samples.count(present, ERROR) > 0) {
        past.add(
            cohort,
            group,
            samples.count(present, ERROR),
            spread(samples, present, ERROR),
            percent(inRange(samples, present)),
            percent(samples.median(present, WIDTH)),
            spread(samples, present, COUNT_ERROR),
            spread(samples, visits, ERROR),
            percent(inRange(samples, visits)),
            percent(samples.median(visits, WIDTH)),
            spread(samples, visits, COUNT_ERROR));
      }
    }
    for (String measure :
        List.of(
            MoversTrial.VECTORS, MoversTrial.STADIUM, MoversTrial.MILLING, MoversTrial.MARCHING)) {
      movers.add(cohort, measure, percent(100 * ratio(samples, measure)));
    }
    movers.add(cohort, PastTrial.BYTES, Math.round(ratio(samples, PastTrial.BYTES)));
  }

  private void addOutlines(Cohort cohort, Samples<AccuracyMeasure> samples) {
    for (OutlineTrial.Outline outline : OutlineTrial.Outline.values()) {
      String group = outline.label;
      if (samples.count(group, ERROR) > 0) {
        outlines.add(
            cohort,
            group,
            samples.count(group, ERROR),
            spread(samples, group, ERROR),
            percent(inRange(samples, group)),
            percent(samples.median(group, WIDTH)));
      }
    }
  }

  private void addFuture(Cohort cohort, Samples<AccuracyMeasure> samples) {
    for (Scene scene : Scene.values()) {
      int answers =
          samples.count(scene.group(Method.FORECAST, FutureTrial.MINUTES_AHEAD.get(0)), IN_RANGE);
      if (answers > 0) {
        UnaryOperator<String> twoPlaces =
            group -> String.format(Locale.ROOT, "%.2f", ratio(samples, group));
        future.add(
            cohort,
            scene.label,
            answers,
            both(scene, Method.SAME_AS_NOW, group -> percent(100 * ratio(samples, group))),
            both(scene, Method.STRAIGHT_LINES, twoPlaces),
            both(scene, Method.FORECAST, twoPlaces),
            both(scene, Method.FORECAST, group -> percent(inRange(samples, group))),
            both(scene, Method.FORECAST, group -> percent(samples.median(group, WIDTH))),
            both(scene, Method.AFTER_A_LIKE_DAY, twoPlaces),
            both(scene, Method.AFTER_AN_UNLIKE_DAY, twoPlaces));
      }
    }
  }

  private static String both(Scene scene, Method method, UnaryOperator<String> figure) {
    return FutureTrial.MINUTES_AHEAD.stream()
        .map(minutes -> figure.apply(scene.group(method, minutes)))
        .collect(Collectors.joining(" / "));
  }
}
