package throng.rivals.privacy;

import java.time.Instant;
import java.util.Arrays;
import throng.city.City;
import throng.city.Fix;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.cloak.Tally;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.rivals.FixReducer;

/** Halvern's phones, as a cluster with default settings over some service area receives them. */
final class Phones {
  private static final long START = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();

  final Parameters parameters;
  final Grid grid;
  final Simulation simulation;
  final Epochs epochs;
  private final Motions motions;

  Phones(Bounds serviceArea, Scenario scenario, long seed, int phones) {
    parameters = Parameters.defaults(serviceArea, ClockSource.FEED);
    grid = parameters.grid();
    epochs = parameters.epochs();
    motions = parameters.motions();
    simulation = new Simulation(City.HALVERN, scenario, seed, phones, START);
  }

  /** The number of the epoch that is so many after the scenario's opening. */
  long epoch(int sinceOpening) {
    return epochs.at(START) + sinceOpening;
  }

  /** Some phones' {@link Tally#key}s in an epoch after the opening; -1 for those outside. */
  int[] keys(int[] phones, int sinceOpening) {
    int[] keys = new int[phones.length];
    long epoch = epoch(sinceOpening);
    Fix fix = new Fix();
    for (int i = 0; i < keys.length; i++) {
      simulation.report(phones[i], epochs, epoch, fix);
      keys[i] = FixReducer.of(grid, motions, fix);
    }
    return keys;
  }

  /** Tallies the keys that are inside. */
  Tally tally(int... keys) {
    int[] inside = Arrays.stream(keys).filter(key -> key >= 0).toArray();
    return Tally.of(grid, inside, inside.length);
  }

  /** The region of a level that holds a key. */
  int region(int key, int level) {
    int index = (key >>> Motions.BITS) % grid.regionsPerTile(0);
    return (int) grid.region(Tally.tile(grid, key), level, index >> (2 * level));
  }
}
