package throng.rivals.accuracy;

import static throng.rivals.accuracy.MarkdownTable.percent;

import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import throng.city.City;
import throng.model.Place;
import throng.rivals.accuracy.PlaceTrial.Row;
import throng.rivals.accuracy.PlaceTrial.Scene;
import throng.rivals.accuracy.PlaceTrial.Score;

/**
 * Compares the answers about named places with where rough phones really were, in both cities, and
 * prints Markdown tables. For arguments, see {@link Cohort#parse}.
 */
public final class PlaceStudy {
  /** The ranges and the forecast were tuned on seeds under this. */
  static final long FIRST_SEED = 1101;

  /** Each recording is released under so many secrets. */
  private static final int SECRETS = 6;

  private final MarkdownTable past =
      new MarkdownTable(
          "Named places (errors are median / 95th percentile)",
          "City, phones",
          "Question",
          "Answers",
          "Error",
          "Bias",
          "Range holds",
          "Width");
  private final MarkdownTable checks =
      new MarkdownTable(
          "Riders and passers-by, and windows inside others",
          "City, phones",
          "Street stop, as a share of the station",
          "With `min_stay` 1m",
          "Inner windows above the outer's range");
  private final MarkdownTable future =
      new MarkdownTable(
          "Named places 5 / 15 minutes ahead (errors as a ratio to that of the same as now)",
          "City, phones",
          "Place",
          "Answers",
          "Forecast",
          "Range holds",
          "Width",
          "After a like day",
          "Range holds",
          "Width");

  PlaceStudy() {}

  public static void main(String[] arguments) {
    PlaceStudy study = new PlaceStudy();
    for (Cohort cohort : Cohort.parse(arguments, FIRST_SEED, "400000/4", "4000000/1")) {
      System.err.println("places: " + cohort);
      study.add(cohort, PlaceRecording::of);
    }
    System.out.println(study);
  }

  void add(Cohort cohort, BiFunction<Population, List<Place>, PlaceRecording> recorder) {
    Samples<Score> samples = new Samples<>();
    for (Population population : cohort.populations().toList()) {
      List<Place> places = StudyPlaces.of(population);
      PlaceRecording recording = recorder.apply(population, places);
      long first =
          (population.seed() * population.phones() + City.CITIES.indexOf(cohort.city())) * SECRETS;
      IntStream.range(0, SECRETS)
          .parallel()
          .forEach(i -> new PlaceTrial(places, recording, first + i, 1, samples).run());
    }
    addPast(cohort, samples);
    addFuture(cohort, samples);
  }

  @Override
  public String toString() {
    return past + "\n" + checks + "\n" + future;
  }

  private void addPast(Cohort cohort, Samples<Score> samples) {
    for (Row row : Row.values()) {
      String group = row.name();
      if (samples.count(group, Score.ERROR) > 0) {
        past.add(
            cohort,
            row.label,
            samples.count(group, Score.ERROR),
            percent(samples.size(group, Score.ERROR, 50))
                + " / "
                + percent(samples.size(group, Score.ERROR, 95)),
            percent(samples.median(group, Score.ERROR)),
            percent(held(samples, group)),
            percent(samples.median(group, Score.WIDTH)));
      }
    }
    checks.add(
        cohort,
        percent(samples.median("everyone", Score.STOP_TO_STATION)),
        percent(samples.median("stayers", Score.STOP_TO_STATION)),
        (int) samples.sum("", Score.ABOVE_OUTER) + " of " + samples.count("", Score.ABOVE_OUTER));
  }

  private void addFuture(Cohort cohort, Samples<Score> samples) {
    ToDoubleFunction<String> ratio =
        group -> samples.sum(group, Score.MISS) / samples.sum(group, Score.MISS_OF_NOW);
    ToDoubleFunction<String> held = group -> held(samples, group);
    ToDoubleFunction<String> width = group -> samples.median(group, Score.WIDTH);
    for (Scene scene : Scene.values()) {
      int answers = samples.count(scene.group(PlaceTrial.MINUTES_AHEAD.get(0), false), Score.MISS);
      if (answers > 0) {
        future.add(
            cohort,
            scene.label,
            answers,
            ahead(scene, false, "%.2f", ratio),
            ahead(scene, false, "%.0f%%", held),
            ahead(scene, false, "%.1f%%", width),
            ahead(scene, true, "%.2f", ratio),
            ahead(scene, true, "%.0f%%", held),
            ahead(scene, true, "%.1f%%", width));
      }
    }
  }

  private static String ahead(
      Scene scene, boolean withYesterday, String format, ToDoubleFunction<String> figure) {
    return PlaceTrial.MINUTES_AHEAD.stream()
        .map(minutes -> figure.applyAsDouble(scene.group(minutes, withYesterday)))
        .map(value -> value.isNaN() ? "-" : String.format(Locale.ROOT, format, value))
        .collect(Collectors.joining(" / "));
  }

  private static double held(Samples<Score> samples, String group) {
    return samples.sum(group, Score.HELD) / samples.count(group, Score.HELD);
  }
}
