package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.gateway.answer.Estimate;
import throng.gateway.read.SpanCounts;
import throng.model.Bounds;

/**
 * Asks about thousands of squares at one moment, to tell how often ranges hold at each size and
 * density. Half are where people are, and half are anywhere.
 */
final class SquareTrial {
  static final List<Integer> METRES_ACROSS = List.of(125, 250, 500, 1000, 2000, 4000);

  /** A square is filed under the last of these that its people reach. */
  static final List<Integer> PEOPLE = List.of(1, 100, 500, 3000);

  private static final int PAIRS_OF_A_WIDTH = 300;
  private static final List<String> TIMES = List.of("17:00", "08:10", "13:00");

  private SquareTrial() {}

  static String group(int estimator, int across, int people) {
    return estimator + " " + across + " " + people;
  }

  /** Files the ranges of each of {@link Pipeline#COMPARED}. The seed picks the day and the time. */
  static void run(Population population, Samples<AccuracyMeasure> samples) {
    long seed = population.seed();
    Simulation simulation = population.living(seed % 2 == 0 ? Scenario.RUSH : Scenario.STADIUM);
    long epoch = Population.epoch(TIMES.get(Math.floorMod(seed, TIMES.size())));
    Zones zones = squares(simulation, epoch, new Random(seed));
    int[] truth = Entries.present(simulation, zones, epoch);
    Pipeline pipeline = new Pipeline(population);
    List<SpanCounts> stored =
        StoredSpan.counts(
            pipeline.release(pipeline.census(simulation, epoch)), zones.asked(pipeline.frame));
    for (int zone = 0; zone < truth.length; zone++) {
      int people = truth[zone];
      int least = PEOPLE.stream().filter(each -> each <= people).reduce(0, Math::max);
      for (int estimator : Pipeline.COMPARED) {
        Estimate estimate =
            requireNonNull(Pipeline.people(Pipeline.under(estimator, stored.get(zone))).estimate());
        if (estimate.known()) {
          AccuracyMeasure.addRange(
              samples, group(estimator, zones.get(zone).across(), least), estimate, people);
        }
      }
    }
  }

  private static Zones squares(Simulation simulation, long epoch, Random random) {
    Bounds city = simulation.city().bounds();
    List<Zone> all = new ArrayList<>();
    for (int across : METRES_ACROSS) {
      for (int pair = 0; pair < PAIRS_OF_A_WIDTH; pair++) {
        all.add(Zone.random(simulation, epoch, across, random));
        double x = city.west() + random.nextDouble(0.15, 0.85) * (city.east() - city.west());
        double y = city.south() + random.nextDouble(0.15, 0.85) * (city.north() - city.south());
        all.add(Zone.about(x, y, across, random));
      }
    }
    return new Zones(city, all);
  }
}
