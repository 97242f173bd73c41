package throng.rivals.accuracy;

import static throng.rivals.accuracy.Design.SHIPPED;
import static throng.rivals.accuracy.MarkdownTable.percent;
import static throng.rivals.accuracy.MarkdownTable.spread;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Sets the shipped cloak beside other ways of widening, motion tables and cell sizes, on the same
 * reports and the same areas. For arguments, see {@link Cohort#parse}.
 */
public final class WideningStudy {
  private static final long FIRST_SEED = 1;
  private static final int WINDOW_MINUTES = 5;

  private static final List<Design> DESIGNS =
      List.of(
          SHIPPED,
          SHIPPED.withMargin(0),
          SHIPPED.keepingClassesTo("Movers with no group join their cell", 1600, 1600, 1600, 1600),
          SHIPPED.keepingClassesTo("Drop slow classes sooner", 200, 400, 800, 1600),
          SHIPPED.keepingClassesTo("Drop the class after 400 m", 400, 400, 400, 400),
          SHIPPED.keepingClassesTo("Drop the class after 100 m", 100, 100, 100, 100),
          SHIPPED.keepingClassesTo("No vectors", 0, 0, 0, 0),
          SHIPPED.withSpeeds(1.4, 14.0),
          SHIPPED.withSpeeds(1.4, 9.0, 20.0),
          SHIPPED.withSpeeds(1.3, 7.0, 14.0, 23.0),
          SHIPPED.withSpeeds(1.3, 4.0, 7.0, 12.0, 17.0, 24.0),
          SHIPPED.withCells(100, 800),
          SHIPPED.withCells(100, 3200),
          SHIPPED.withCells(50, 1600),
          SHIPPED.withCells(200, 1600));

  private WideningStudy() {}

  public static void main(String[] arguments) {
    for (Cohort cohort : Cohort.parse(arguments, FIRST_SEED, "400000/1", "4000000/1")) {
      Map<Design, Samples<AccuracyMeasure>> samples =
          Maps.toMap(DESIGNS, design -> new Samples<>());
      cohort.populations().forEach(each -> new PastTrial(each, WINDOW_MINUTES, samples).run());
      MarkdownTable table =
          new MarkdownTable(
              cohort.toString(),
              "Design",
              "Present",
              "Present, 500 m",
              "Width",
              "Visits",
              "Straight lines, +5 min",
              "With a vector",
              "Refused",
              "Objects");
      samples.forEach(
          (design, each) ->
              table.add(
                  design.name(),
                  spread(each, Group.ALL, AccuracyMeasure.PRESENT),
                  spread(each, Group.ofWidth(500), AccuracyMeasure.PRESENT),
                  percent(each.median(Group.ALL, AccuracyMeasure.WIDTH)),
                  spread(each, Group.ALL, AccuracyMeasure.VISITS),
                  spread(each, Group.ALL, AccuracyMeasure.STRAIGHT_LINES),
                  percent(each.median(Group.ALL, AccuracyMeasure.WITH_VECTOR)),
                  percent(each.median(Group.ALL, AccuracyMeasure.REFUSED)),
                  String.format(
                      Locale.ROOT, "%,.0f", each.median(Group.ALL, AccuracyMeasure.OBJECTS))));
      System.out.println(table);
    }
  }
}
