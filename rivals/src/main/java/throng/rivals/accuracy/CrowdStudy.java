package throng.rivals.accuracy;

import static throng.rivals.accuracy.AccuracyMeasure.ERROR;
import static throng.rivals.accuracy.AccuracyMeasure.WIDTH;
import static throng.rivals.accuracy.MarkdownTable.percent;

import java.util.Set;
import java.util.TreeSet;

/** Prints the table of {@link CrowdTrial}. Each argument is PHONES/SEEDS/FIRST. */
public final class CrowdStudy {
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
    for (Cohort cohort : Cohort.parse(arguments, 1401, "400000/2", "4000000/2")) {
      Samples<AccuracyMeasure> samples = new Samples<>();
      Set<String> groups = new TreeSet<>();
      cohort.populations().forEach(each -> groups.addAll(new CrowdTrial(each, samples).run()));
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
    System.out.println(table);
  }
}
