package throng.bench;

import java.time.Duration;
import java.time.LocalTime;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import throng.bench.phones.PhoneSlice;
import throng.bench.phones.SimulationSpec;
import throng.city.City;
import throng.city.NetworkPlan;
import throng.city.Scenario;
import throng.model.Bounds;
import throng.model.Epochs;
import throng.model.Parameters;

/** The options that {@code simulate} and {@code bench} share. */
final class PhoneOptions {
  private static final int MAX_PHONES = 1_000_000_000;
  private static final Duration MAX_DURATION = Duration.ofDays(366);

  /** What one mover process carries with most of its core to spare. */
  private static final int PHONES_A_PROCESS = 4_000_000;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  Scenario scenario = Scenario.RUSH;

  @Option(
      names = "--city",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  City city = City.HALVERN;

  @Option(
      names = "--rough",
      description = "Reports come late and unevenly, some are lost or poor, and phones switch off.")
  boolean rough;

  @Option(
      names = "--network",
      arity = "0..1",
      fallbackValue = "usual",
      paramLabel = "PLAN",
      description =
          "A mobile network's events: minutes apart, late and coarse. ${COMPLETION-CANDIDATES} (default: usual).")
  @Nullable NetworkPlan network;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Decides the towns, the people and the noise (default: ${DEFAULT-VALUE}).")
  long seed = 1;

  @Option(
      names = "--time-of-day",
      paramLabel = "HH:MM",
      description =
          "The city's time at the start (default: rush 17:00, stadium 17:14, night 03:00).")
  @Nullable LocalTime timeOfDay;

  @Option(
      names = "--processes",
      paramLabel = "P",
      description = "Mover processes (default: one, and another for each 4 million phones).")
  @Nullable Integer processes;

  PhoneSlice everyone(int phones) {
    if (phones < 1 || phones > MAX_PHONES) {
      throw new IllegalArgumentException(
          "--phones must be from 1 to " + MAX_PHONES + ", not " + phones);
    }
    if (rough && network != null) {
      throw new IllegalArgumentException("--rough and --network are two kinds of feed; give one");
    }
    return PhoneSlice.all(seed, phones);
  }

  /** The default is the same on each machine, since their parts must be of one number. */
  int processes(PhoneSlice slice) {
    return processes == null ? 1 + slice.phones() / slice.stride() / PHONES_A_PROCESS : processes;
  }

  long carryMillis() {
    return network == null ? Parameters.DEFAULT_CARRY_MILLIS : Parameters.MAX_CARRY_MILLIS;
  }

  LocalTime timeOfDay() {
    return timeOfDay == null ? scenario.opening() : timeOfDay;
  }

  SimulationSpec story(int phones, long startMillis) {
    return new SimulationSpec(
        city, scenario, seed, phones, startMillis, timeOfDay().toSecondOfDay(), rough, network);
  }

  /** Refuses a cluster that would refuse every report. */
  void checkServed(Bounds area) {
    Bounds own = city.bounds();
    if (own.east() <= area.west()
        || own.west() >= area.east()
        || own.north() <= area.south()
        || own.south() >= area.north()) {
      throw new IllegalArgumentException(
          "%s is outside this cluster's service area; it needs --bbox=%s,%s,%s,%s"
              .formatted(city, own.west(), own.south(), own.east(), own.north()));
    }
  }

  /** The whole epochs that cover the length of time given to an option. */
  static long epochsIn(Duration length, Epochs epochs, String option) {
    if (length.toMillis() < 1 || length.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(option + " must be more than 0s and at most 366d");
    }
    return epochs.at(length.toMillis() - 1) + 1;
  }
}
