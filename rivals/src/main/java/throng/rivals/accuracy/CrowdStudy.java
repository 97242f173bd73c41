package throng.rivals.accuracy;

import static throng.rivals.accuracy.AccuracyMeasure.ERROR;
import static throng.rivals.accuracy.AccuracyMeasure.WIDTH;
import static throng.rivals.accuracy.MarkdownTable.percent;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import throng.rivals.accuracy.CrowdTrial.Line;

/** Prints the table of {@link CrowdTrial}. Each argument is PHONES/SEEDS/FIRST. */
public final class CrowdStudy {
  private static final int FIRST_SEED = 1501;

  private CrowdStudy() {}

  public static void main(String[] arguments) {
    MarkdownTable table =
        new MarkdownTable(
            "Moving and small crowds",
            "City, phones",
            "Area",
            "Answers",
            "Median error",
            "In range",
            "Width");
    for (Cohort cohort : Cohort.parse(arguments, FIRST_SEED, "400000/2", "4000000/2")) {
      add(table, cohort, CrowdTrial::run);
    }
    // These towns stand alone, so their city only lends its ground.
    for (Cohort cohort : Cohort.parse(new String[0], FIRST_SEED, "10000/2")) {
      for (Line line : Line.values()) {
        for (int density : List.of(300, 1500, 5000)) {
          add(table, cohort, trial -> trial.runAlong(line, density));
        }
      }
    }
    System.out.println(table);
  }

  private static void add(
      MarkdownTable table, Cohort cohort, Function<CrowdTrial, List<String>> run) {
    Samples<AccuracyMeasure> samples = new Samples<>();
    Set<String> groups = new TreeSet<>();
    cohort.populations().forEach(each -> groups.addAll(run.apply(new CrowdTrial(each, samples))));
    for (String group : groups) {
      table.add(
          cohort,
          group,
          samples.count(group, ERROR),
          percent(samples.median(group, ERROR)),
          percent(AccuracyMeasure.inRange(samples, group)),
          percent(samples.median(group, WIDTH)));
    }
  }
}
