package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.city.Truth;
import throng.cloak.Tally;
import throng.model.Motions;

/** The study is only as good as its truth and its rival designs. */
class TrialsTest {
  private static final long START = Population.epoch("17:00");

  private final Population population = new Population(City.PORT_ANSEL, 50_000, 3);

  @Test
  void onePassFindsTheTruthThatTheSimulatorDoesZoneByZone() {
    Simulation simulation = population.living(Scenario.RUSH);
    Zones zones = Zones.withRandom(List.of(), simulation, START, 2);
    Entries entries = new Entries(simulation, zones);
    for (long epoch = START; epoch < START + 12; epoch++) {
      entries.advanceTo(epoch);
    }

    int[] present = new TrueReports(simulation, START).present(zones);

    Truth truth = new Truth(simulation, Population.EPOCHS);
    for (int zone = 0; zone < zones.size(); zone++) {
      Truth.Visitors visitors = truth.visitors(zones.get(zone).truth(), START, START + 12);
      assertThat((long) present[zone]).isEqualTo(visitors.present()[0]);
      // The two look at different instants of each epoch.
      assertThat((long) entries.visits(zone))
          .isCloseTo(visitors.visits(), within(3 + visitors.visits() / 20));
    }
    assertThat(Arrays.stream(present).sum()).isGreaterThan(100);
  }

  @Test
  void moversKeepTheirClassOnlyInWholeGroupsOfANarrowEnoughRegion() {
    int walking = 1;
    int[] keys = new int[45];
    // Fifteen in each of two neighbouring cells, and fifteen in the next 200 m region.
    Arrays.setAll(keys, phone -> Tally.key(List.of(0, 1, 4).get(phone / 15), walking));

    Design.SHIPPED.keepingClassesTo("200 m", 200, 200, 200, 200).dropClasses(keys);

    assertThat(Arrays.stream(keys).filter(key -> key % (1 << Motions.BITS) == walking)).hasSize(20);
    assertThat(Arrays.copyOfRange(keys, 30, 45)).containsOnly(Tally.key(4, Motions.STILL));
  }

  @Test
  void answersAreNearTheTruthAndDistinctIsWithinItsBounds() {
    Samples<AccuracyMeasure> samples = new Samples<>();

    new PastTrial(population, 10, Map.of(Design.SHIPPED, samples)).run();

    assertThat(samples.size(Group.ALL, AccuracyMeasure.PRESENT, 50)).isLessThan(5);
    assertThat(samples.count(Group.ALL, AccuracyMeasure.DISTINCT_OUT_OF_BOUNDS)).isGreaterThan(100);
    assertThat(samples.sum(Group.ALL, AccuracyMeasure.DISTINCT_OUT_OF_BOUNDS)).isZero();
  }
}
