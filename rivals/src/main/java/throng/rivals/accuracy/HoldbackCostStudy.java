package throng.rivals.accuracy;

import static throng.rivals.accuracy.MarkdownTable.percent;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import throng.model.FlowChange;
import throng.model.Place;
import throng.rivals.accuracy.PlaceTrial.Row;
import throng.rivals.accuracy.PlaceTrial.Score;

/**
 * What counts lose to the holdback that flows raise. It asks the same questions of the same phones,
 * with flows off and on. For arguments, see {@link Cohort#parse}.
 */
public final class HoldbackCostStudy {
  private static final long FIRST_SEED = 7601;
  private static final int WINDOW_MINUTES = 1;
  private static final int SECRETS = 3;

  private final MarkdownTable table =
      new MarkdownTable(
          "Flows off → on",
          "City, phones",
          "Question",
          "Answers",
          "Median error",
          "95th percentile",
          "Range holds",
          "Width");
  private final MarkdownTable movers = new MarkdownTable("Movers", "City, phones", "Keep a vector");

  private HoldbackCostStudy() {}

  /** The samples of one question, with flows off and on. */
  private record Both<M>(Samples<M> off, Samples<M> on) {
    Both() {
      this(new Samples<>(), new Samples<>());
    }

    String figures(String group, BiFunction<Samples<M>, String, Double> figure) {
      return percent(figure.apply(off, group)) + " → " + percent(figure.apply(on, group));
    }
  }

  public static void main(String[] arguments) {
    HoldbackCostStudy study = new HoldbackCostStudy();
    for (Cohort cohort : Cohort.parse(arguments, FIRST_SEED, "400000/1")) {
      study.addSquares(cohort);
      study.addPlaces(cohort);
      System.err.println("holdback: done with " + cohort);
    }
    System.out.println(study.table + "\n" + study.movers);
  }

  private void addSquares(Cohort cohort) {
    Both<AccuracyMeasure> both = new Both<>();
    for (Population off : cohort.populations().toList()) {
      observe(off, both.off);
      observe(
          new Population(off.city(), off.phones(), off.seed(), FlowChange.HOLDBACK_FACTOR),
          both.on);
    }
    for (String group : PastTrial.groups()) {
      add(
          cohort,
          group,
          both,
          PastTrial.PRESENT + group,
          List.of(AccuracyMeasure.ERROR, AccuracyMeasure.IN_RANGE, AccuracyMeasure.WIDTH));
    }
    movers.add(
        cohort,
        both.figures(MoversTrial.VECTORS, (one, group) -> 100 * AccuracyMeasure.ratio(one, group)));
  }

  private static void observe(Population population, Samples<AccuracyMeasure> samples) {
    new PastTrial(population, WINDOW_MINUTES, samples).run();
    new MoversTrial(population, samples).run();
  }

  private void addPlaces(Cohort cohort) {
    Both<Score> both = new Both<>();
    for (Population population : cohort.populations().toList()) {
      List<Place> places = StudyPlaces.of(population);
      PlaceRecording recording = PlaceRecording.of(population, places);
      IntStream.range(0, SECRETS)
          .parallel()
          .mapToLong(i -> population.seed() * SECRETS + i)
          .forEach(
              secret -> {
                new PlaceTrial(places, recording, secret, 1, both.off).run();
                new PlaceTrial(places, recording, secret, FlowChange.HOLDBACK_FACTOR, both.on)
                    .run();
              });
    }
    for (Row row : Row.values()) {
      add(cohort, row.label, both, row.name(), List.of(Score.ERROR, Score.HELD, Score.WIDTH));
    }
  }

  /** The measures are of the error, of whether the range holds, and of its width. */
  private <M> void add(Cohort cohort, String label, Both<M> both, String group, List<M> measures) {
    M error = measures.get(0);
    M held = measures.get(1);
    if (both.off.count(group, error) > 0) {
      table.add(
          cohort,
          label,
          both.off.count(group, error) + " → " + both.on.count(group, error),
          both.figures(group, (one, its) -> one.size(its, error, 50)),
          both.figures(group, (one, its) -> one.size(its, error, 95)),
          both.figures(group, (one, its) -> one.sum(its, held) / one.count(its, held)),
          both.figures(group, (one, its) -> one.median(its, measures.get(2))));
    }
  }
}
