package throng.rivals.privacy;

import static java.util.Objects.requireNonNull;

import com.google.common.math.Stats;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.city.City;
import throng.city.Scenario;
import throng.model.FlowChange;
import throng.model.flows.FlowRules;
import throng.rivals.privacy.FlowObserver.Routine;
import throng.rivals.privacy.StayObserver.Stay;

/**
 * Asks whether flows leave the observer of a daily habit better off. With flows off it reads the
 * cells. With flows on it reads cells with the raised holdback, and the flows too.
 *
 * <p>Arguments: Halvern's phones, days, and runs. Each run is one tile under one secret, with flows
 * off and on. The two share their knots, so that their difference is surer than either.
 */
public final class HabitStudy {
  /** No observer and no holdback was tuned on it. */
  private static final long SEED = 7601;

  private static final List<Integer> MINUTES = List.of(20, 60, 480);
  private static final int STEPS_A_MINUTE = 6;
  private static final int FLOW_TRIALS = 400;

  private HabitStudy() {}

  public static void main(String[] arguments) {
    if (arguments.length != 3) {
      System.err.println("HabitStudy: give phones, days and runs, such as 400000 30 12");
      System.exit(2);
    }
    int days = Integer.parseInt(arguments[1]);
    int runs = Integer.parseInt(arguments[2]);
    City city = City.HALVERN;
    Phones phones =
        new Phones(
            city,
            city.bounds(),
            Scenario.NIGHT,
            LocalTime.of(22, 0),
            SEED,
            Integer.parseInt(arguments[0]));
    FlowRules rules = new FlowRules(phones.parameters.initialRules().k(), 1);
    Map<Routine, List<Double>> flows =
        Stream.of(Routine.values())
            .collect(Collectors.toMap(each -> each, each -> observeFlows(rules, each, days)));
    for (Routine routine : Routine.values()) {
      System.out.printf(
          "Flows alone, %s: %s, in %d trials%n",
          routine.label, figure(requireNonNull(flows.get(routine)), List.of(0.0)), FLOW_TRIALS);
    }

    long[] homes = phones.keys(phones.all(), 0);
    SplittableRandom random = new SplittableRandom(SEED);
    List<Neighbourhood> tiles =
        Stream.generate(() -> new Neighbourhood(phones, homes, random)).limit(runs).toList();
    List<Stay> stays =
        MINUTES.stream().map(minutes -> new Stay(minutes * STEPS_A_MINUTE, days, true)).toList();
    List<List<List<Double>>> cells =
        IntStream.range(0, 2 * runs)
            .parallel()
            .mapToObj(
                i -> {
                  List<List<Double>> odds =
                      new StayObserver(phones, tiles.get(i / 2), SEED << Integer.SIZE | i / 2)
                          .observe(i % 2 == 0 ? 1 : FlowChange.HOLDBACK_FACTOR, stays, false);
                  System.err.printf("run %d, flows %s: %s%n", i / 2, i % 2 == 1, odds);
                  return odds;
                })
            .toList();
    print(cells, flows, days);
  }

  static List<Double> observeFlows(FlowRules rules, Routine routine, int days) {
    return IntStream.range(0, FLOW_TRIALS)
        .parallel()
        .mapToObj(trial -> new FlowObserver(rules, routine, SEED + trial).logOdds(days, true))
        .toList();
  }

  private static void print(
      List<List<List<Double>>> cells, Map<Routine, List<Double>> flows, int days) {
    List<String> headings =
        new ArrayList<>(List.of("Daily for " + days + " days", "Trials", "Off", "On, cells alone"));
    Stream.of(Routine.values()).forEach(routine -> headings.add("With " + routine.label));
    System.out.printf("%nRightly sure (mean log odds)%n%n");
    printRow(headings);
    System.out.println("|---".repeat(headings.size()) + "|");
    for (int stay = 0; stay < MINUTES.size(); stay++) {
      List<Double> off = new ArrayList<>();
      List<Double> on = new ArrayList<>();
      for (int i = 0; i < cells.size(); i++) {
        (i % 2 == 0 ? off : on).addAll(cells.get(i).get(stay));
      }
      List<String> row =
          new ArrayList<>(
              List.of(
                  MINUTES.get(stay) + " minutes",
                  String.valueOf(off.size()),
                  figure(off, List.of(0.0)),
                  figure(on, List.of(0.0))));
      Stream.of(Routine.values())
          .forEach(routine -> row.add(figure(on, requireNonNull(flows.get(routine)))));
      printRow(row);
    }
  }

  private static void printRow(List<String> cells) {
    System.out.println(cells.stream().collect(Collectors.joining(" | ", "| ", " |")));
  }

  /** Of two sources of evidence with independent noise. */
  private static String figure(List<Double> one, List<Double> other) {
    Scores scores = new Scores(1);
    scores.addSure(PrivacyMeasure.HABIT_MONTH, one, other);
    return String.format(
        Locale.ROOT,
        "%.1f%% (%.2f)",
        scores.percent(PrivacyMeasure.HABIT_MONTH),
        Stats.meanOf(one) + Stats.meanOf(other));
  }
}
