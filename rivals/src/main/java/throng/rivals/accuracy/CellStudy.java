package throng.rivals.accuracy;

import static throng.rivals.accuracy.MarkdownTable.percent;

import java.util.List;
import java.util.Locale;
import throng.rivals.accuracy.CellTrial.Neighbours;

/** Prints the table of {@link CellTrial}. Each argument is PHONES/SEEDS/FIRST. */
public final class CellStudy {
  private static final int CROWDS = 40;

  private CellStudy() {}

  public static void main(String[] arguments) {
    Samples<AccuracyMeasure> samples = new Samples<>();
    // A city only lends its ground.
    List<CellTrial> trials =
        Cohort.parse(arguments, 2101, "10000/2").stream()
            .flatMap(Cohort::populations)
            .map(population -> new CellTrial(population, samples))
            .toList();
    MarkdownTable table =
        new MarkdownTable(
            "A crowd that reports its cells' points",
            "Neighbours",
            "Accuracy",
            "Answered",
            "In range",
            "Width");
    for (Neighbours neighbours : Neighbours.values()) {
      for (int accuracy : List.of(250, 500, 1000, 2000, 3000, 6000)) {
        String group = neighbours + " " + accuracy;
        trials.parallelStream().forEach(trial -> trial.run(group, neighbours, accuracy, CROWDS));
        table.add(
            neighbours.name().toLowerCase(Locale.ROOT).replace('_', ' '),
            accuracy,
            percent(100 * AccuracyMeasure.ratio(samples, group)),
            percent(AccuracyMeasure.inRange(samples, group)),
            percent(samples.median(group, AccuracyMeasure.WIDTH)));
      }
    }
    System.out.println(table);
  }
}
