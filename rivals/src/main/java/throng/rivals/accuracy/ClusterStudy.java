package throng.rivals.accuracy;

import static throng.rivals.accuracy.MarkdownTable.percent;

import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import throng.rivals.accuracy.ClusterTrial.Asked;

/** Prints the table of {@link ClusterTrial}. Each argument is PHONES/SEEDS/FIRST. */
public final class ClusterStudy {
  private ClusterStudy() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Samples<AccuracyMeasure> samples = new Samples<>();
    Set<String> kinds = new TreeSet<>();
    for (Cohort cohort : Cohort.parse(arguments, 1601, "400000/2")) {
      for (Population population : cohort.populations().toList()) {
        kinds.addAll(new ClusterTrial(population, samples).run());
      }
    }
    MarkdownTable table =
        new MarkdownTable(
            "Through a running cluster: in range / median width",
            "Area",
            "Areas",
            "Median error",
            "CAMARA answers",
            "An instant",
            "A mean",
            "Visits",
            "A forecast");
    for (String kind : kinds) {
      String instant = Asked.INSTANT.group(kind);
      table.add(
          Stream.concat(
                  Stream.of(
                      kind,
                      String.valueOf(samples.count(instant, AccuracyMeasure.ERROR)),
                      percent(samples.median(instant, AccuracyMeasure.ERROR)),
                      percent(100 * AccuracyMeasure.ratio(samples, instant))),
                  Stream.of(Asked.values())
                      .map(asked -> asked.group(kind))
                      .map(
                          group ->
                              percent(AccuracyMeasure.inRange(samples, group))
                                  + " / "
                                  + percent(samples.median(group, AccuracyMeasure.WIDTH))))
              .toArray());
    }
    System.out.println(table);
  }
}
