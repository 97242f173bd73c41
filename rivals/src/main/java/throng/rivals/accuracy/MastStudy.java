package throng.rivals.accuracy;

import static throng.rivals.accuracy.MarkdownTable.percent;

import java.util.ArrayList;
import java.util.List;
import throng.model.Durations;
import throng.model.EpochTotals;
import throng.rivals.accuracy.MastTrial.Town;

/** Prints the table of {@link MastTrial}. Each argument is PHONES/SEEDS/FIRST. */
public final class MastStudy {
  private static final List<Long> CARRIES = List.of(300_000L, 3_600_000L);
  private static final List<Integer> SPACINGS = List.of(400, 700, 1000, 1500, 2500);

  private MastStudy() {}

  public static void main(String[] arguments) {
    // A city only lends its ground.
    List<Population> grounds =
        Cohort.parse(arguments, 3101, "10000/1").stream().flatMap(Cohort::populations).toList();
    MarkdownTable table =
        new MarkdownTable(
            "Circles in towns whose phones report their nearest mast",
            "Carry",
            "Masts apart",
            "Across",
            "Answered",
            "Median error",
            "In range",
            "Width",
            "Estimator 2's error",
            "In range",
            "Width");
    for (long carry : CARRIES) {
      for (int spacing : SPACINGS) {
        Samples<AccuracyMeasure> samples = new Samples<>();
        grounds.parallelStream()
            .map(ground -> new MastTrial(ground, carry))
            .forEach(trial -> towns(spacing).forEach(town -> trial.run(town, samples)));
        for (int across : MastTrial.METRES_ACROSS) {
          String now = MastTrial.group(EpochTotals.CURRENT_ESTIMATOR, across);
          List<Object> row = new ArrayList<>(List.of(Durations.text(carry), spacing, across));
          row.add(percent(100 * AccuracyMeasure.ratio(samples, now)));
          for (String group : List.of(now, MastTrial.group(2, across))) {
            row.add(percent(samples.size(group, AccuracyMeasure.ERROR, 50)));
            row.add(percent(AccuracyMeasure.inRange(samples, group)));
            row.add(percent(samples.median(group, AccuracyMeasure.WIDTH)));
          }
          table.add(row.toArray());
        }
      }
    }
    System.out.println(table);
  }

  private static List<Town> towns(int spacing) {
    return List.of(
        new Town(spacing, 0, 2000, 0),
        new Town(spacing, 0.35, 2000, 0),
        new Town(spacing, 0.15, 400, 0),
        new Town(spacing, 0.15, 3000, 0.5));
  }
}
