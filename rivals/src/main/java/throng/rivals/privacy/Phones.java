package throng.rivals.privacy;

import java.time.Instant;
import java.time.LocalTime;
import java.util.stream.IntStream;
import throng.city.City;
import throng.city.Fix;
import throng.city.RoughPhones;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.cloak.CellTally;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;

/**
 * A city's rough phones, as a cluster with default settings counts them. A <em>step</em> is an
 * epoch, numbered from the simulation's start, and a <em>key</em> is a {@link CellTally#key}.
 */
final class Phones {
  /** In place of a key: the phone is in the total, and in no region. */
  static final long NOWHERE = -1;

  /** In place of a key: the phone is not in the total, which shows that to the observer. */
  static final long SILENT = -2;

  private static final long START = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();
  private static final int PHONES_A_TASK = 4096;

  final long seed;
  final Parameters parameters;
  final Grid grid;
  final Epochs epochs;
  final Simulation simulation;
  final RoughPhones rough;
  private final Motions motions;

  Phones(City city, Bounds area, Scenario scenario, LocalTime time, long seed, int phones) {
    this.seed = seed;
    parameters = Parameters.defaults(area, ClockSource.FEED);
    grid = parameters.grid(parameters.initialRules());
    epochs = parameters.epochs();
    motions = parameters.motions();
    simulation = new Simulation(city, scenario, seed, phones, START, time);
    rough = new RoughPhones(simulation, epochs);
  }

  static int units(double degrees) {
    return (int) Math.floor(degrees * Grid.UNITS_PER_DEGREE);
  }

  static long cell(long key) {
    return key >>> Motions.BITS;
  }

  static int motion(long key) {
    return (int) key & (1 << Motions.BITS) - 1;
  }

  int[] all() {
    return IntStream.range(0, simulation.phones()).toArray();
  }

  long epoch(int step) {
    return epochs.at(START) + step;
  }

  /** The region of a level that holds a key. */
  long region(long key, int level) {
    return grid.regionOfCell(cell(key), level);
  }

  /** What a phone counts by; the fix is filled in if that is a position. */
  RoughPhones.Standing standing(int phone, int step, Fix fix) {
    return rough.standing(
        phone, epoch(step), parameters.graceMillis(), parameters.carryMillis(), fix);
  }

  long key(int phone, int step, Fix fix) {
    RoughPhones.Standing standing = standing(phone, step, fix);
    return standing.positioned()
        ? key(fix)
        : standing == RoughPhones.Standing.SILENT ? SILENT : NOWHERE;
  }

  long key(Fix fix) {
    long cell = grid.cellAt(units(fix.longitude()), units(fix.latitude()));
    int motion =
        motions.classify(
            (int) Math.round(100 * fix.speed()), (int) Math.round(100 * fix.heading()));
    return cell < 0 ? NOWHERE : CellTally.key(cell, motion);
  }

  /** Many phones' keys in one step. */
  long[] keys(int[] phones, int step) {
    return map(phones, (phone, fix) -> key(phone, step, fix));
  }

  /** One phone's keys in the steps from {@code from} on. */
  long[] trail(int phone, int from, int steps) {
    Fix fix = new Fix();
    return IntStream.range(from, from + steps).mapToLong(step -> key(phone, step, fix)).toArray();
  }

  /** The key of where a phone really is at an instant. */
  long realKey(int phone, long timeMillis, Fix fix) {
    simulation.locate(phone, timeMillis, fix);
    return key(fix);
  }

  /** Works something out for one phone, with a fix to use. */
  interface PhoneFunction {
    long apply(int phone, Fix fix);
  }

  /** Applies a function to each phone, on all cores. */
  static long[] map(int[] phones, PhoneFunction function) {
    long[] results = new long[phones.length];
    IntStream.rangeClosed(0, phones.length / PHONES_A_TASK)
        .parallel()
        .forEach(
            task -> {
              Fix fix = new Fix();
              int end = Math.min(phones.length, (task + 1) * PHONES_A_TASK);
              for (int i = task * PHONES_A_TASK; i < end; i++) {
                results[i] = function.apply(phones[i], fix);
              }
            });
    return results;
  }
}
