package throng.rivals.accuracy;

import static throng.rivals.accuracy.MarkdownTable.percent;

import java.util.ArrayList;
import java.util.List;
import throng.model.EpochTotals;

/** Prints the table of {@link SquareTrial}. Each argument is PHONES/SEEDS/FIRST. */
public final class SquareStudy {
  /** Fewer squares show no rate. */
  private static final int FEWEST = 100;

  private SquareStudy() {}

  public static void main(String[] arguments) {
    MarkdownTable table =
        new MarkdownTable(
            "People present in random squares",
            "City, phones",
            "Across",
            "People, from",
            "Answers",
            "In range",
            "Width",
            "Estimator 2's in range",
            "Width");
    for (Cohort cohort : Cohort.parse(arguments, 3101, "400000/6", "4000000/6")) {
      Samples<AccuracyMeasure> samples = new Samples<>();
      cohort.populations().forEach(population -> SquareTrial.run(population, samples));
      for (int across : SquareTrial.METRES_ACROSS) {
        for (int people : SquareTrial.PEOPLE) {
          String now = SquareTrial.group(EpochTotals.CURRENT_ESTIMATOR, across, people);
          int answers = samples.count(now, AccuracyMeasure.IN_RANGE);
          List<Object> row = new ArrayList<>(List.of(cohort, across, people, answers));
          for (String group : List.of(now, SquareTrial.group(2, across, people))) {
            row.add(percent(AccuracyMeasure.inRange(samples, group)));
            row.add(percent(samples.median(group, AccuracyMeasure.WIDTH)));
          }
          if (answers >= FEWEST) {
            table.add(row.toArray());
          }
        }
      }
    }
    System.out.println(table);
  }
}
