package throng.rivals.privacy;

import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import throng.city.City;
import throng.city.Scenario;

/**
 * Runs every observer against the shipped cloak, with no holdback, a tenth of it and the default,
 * and prints a Markdown table for each city and size.
 *
 * <p>An argument is a city and its phones, such as {@code halvern/400000}; {@code quick}, for a
 * quarter of the trials; or a part to run alone: {@code night}, {@code stays}, {@code habits},
 * {@code gates}, {@code drives} or {@code regions}.
 */
public final class PrivacyStudy {
  /** Neither the cloak nor the observers were tuned on the seeds from this one on. */
  static final long FIRST_SEED = 701;

  private static final List<Double> HOLDBACKS = List.of(0.0, 0.1, 1.0);
  private static final List<String> PARTS =
      List.of("night", "stays", "habits", "gates", "drives", "regions");
  private static final Pattern SIZE = Pattern.compile("(halvern|port-ansel)/([1-9]\\d{5,6})");
  private static final List<String> USUAL_SIZES =
      List.of("halvern/400000", "halvern/4000000", "port-ansel/400000", "port-ansel/4000000");

  private static final int NIGHTS = 12;

  /** From so many phones on, there are half as many nights. */
  private static final int LARGE = 1_000_000;

  private static final int STAY_RUNS = 64;
  private static final int TILES = 32;
  private static final int NESTS_A_VISIT = 8;
  private static final int GATE_SECRETS = 16;
  private static final int DRIVES = 600;

  /** On a match day: the evening peak, then the stadium's exits and trains at their fullest. */
  private static final int[] CENSUS_STEPS = {0, 150, 195, 230};

  private static final LocalTime PEAK = LocalTime.of(17, 0);

  private final City city;
  private final int phones;
  private final int thinning;
  private final List<Scores> columns = HOLDBACKS.stream().map(Scores::new).toList();

  private PrivacyStudy(City city, int phones, int thinning) {
    this.city = city;
    this.phones = phones;
    this.thinning = thinning;
  }

  public static void main(String[] arguments) {
    List<String> sizes = new ArrayList<>();
    List<String> parts = new ArrayList<>();
    for (String argument : arguments) {
      if (SIZE.matcher(argument).matches()) {
        sizes.add(argument);
      } else if (PARTS.contains(argument)) {
        parts.add(argument);
      } else if (!argument.equals("quick")) {
        System.err.printf(
            "privacy: give a size such as halvern/400000, quick, or any of %s; not %s%n",
            PARTS, argument);
        System.exit(2);
      }
    }
    for (String size : sizes.isEmpty() ? USUAL_SIZES : sizes) {
      int slash = size.indexOf('/');
      City city = City.valueOf(size.substring(0, slash).replace('-', '_').toUpperCase(Locale.ROOT));
      int thinning = List.of(arguments).contains("quick") ? 4 : 1;
      PrivacyStudy study =
          new PrivacyStudy(city, Integer.parseInt(size.substring(slash + 1)), thinning);
      study.run(parts.isEmpty() ? PARTS : parts);
      study.print();
    }
  }

  static void observe(Night night, List<Scores> columns) {
    DriverObserver driver = new DriverObserver(night);
    EdgeObserver edges = new EdgeObserver(night);
    columns.parallelStream()
        .forEach(
            scores -> {
              driver.observe(scores);
              edges.observe(scores);
              NewcomerObserver.observe(night, scores);
              FailoverObserver.observe(night, scores);
            });
  }

  private void run(List<String> parts) {
    // The driver's observer has a map of Halvern's roads only.
    if (parts.contains("night") && city == City.HALVERN) {
      for (int night = 0; night < (phones < LARGE ? NIGHTS : NIGHTS / 2) / thinning; night++) {
        observe(new Night(FIRST_SEED + night, phones), columns);
      }
    }
    if (parts.contains("stays") || parts.contains("habits")) {
      runStays(parts);
    }
    if (parts.contains("gates")) {
      GateObserver gates = new GateObserver(day(Scenario.RUSH, FIRST_SEED));
      columns.forEach(scores -> gates.observe(scores, GATE_SECRETS / thinning));
    }
    if (parts.contains("drives")) {
      new DriveObserver(
              day(Scenario.RUSH, FIRST_SEED), day(Scenario.RUSH, FIRST_SEED + 1), DRIVES / thinning)
          .observe(columns);
    }
    if (parts.contains("regions")) {
      RegionCensus census = new RegionCensus(day(Scenario.STADIUM, FIRST_SEED));
      for (int step : CENSUS_STEPS) {
        census.check(step, columns);
      }
    }
  }

  /** A holdback that is turned down needs few trials to show that the observer works. */
  private void runStays(List<String> parts) {
    StayTrials trials = new StayTrials(city, FIRST_SEED, phones, TILES / thinning, NESTS_A_VISIT);
    for (Scores scores : columns) {
      int runs = STAY_RUNS / thinning / (scores.holdback < 1 ? 16 : 1);
      if (parts.contains("stays")) {
        trials.scoreStays(runs, scores);
        trials.scoreOwnPhones(Math.max(1, runs / 2), scores);
      }
      if (parts.contains("habits") && city == City.HALVERN && scores.holdback == 1) {
        trials.scoreHabit(PrivacyMeasure.HABIT_WEEK, 7, runs / 8, scores);
        trials.scoreHabit(PrivacyMeasure.HABIT_MONTH, 30, runs / 16, scores);
      }
    }
  }

  private Phones day(Scenario scenario, long seed) {
    return new Phones(city, city.bounds(), scenario, PEAK, seed, phones);
  }

  private void print() {
    Scores usual = columns.get(columns.size() - 1);
    System.out.printf(
        "%n| %s, %,d phones | Holdback 0 | 0.1 | **1** | Trials at 1 |%n|---|---|---|---|---|%n",
        city, phones);
    for (PrivacyMeasure measure : PrivacyMeasure.values()) {
      if (usual.trials(measure) > 0) {
        String figures =
            columns.stream()
                .map(scores -> percent(scores.percent(measure)))
                .collect(Collectors.joining(" | "));
        System.out.printf("| %s | %s | %,d |%n", measure.label, figures, usual.trials(measure));
      }
    }
  }

  private static String percent(double value) {
    if (Double.isNaN(value)) {
      return "";
    }
    return value == 0 ? "0" : (value < 0.1 ? "%.4f%%" : "%.1f%%").formatted(value);
  }
}
