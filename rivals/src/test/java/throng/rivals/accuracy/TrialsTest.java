package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.city.City;
import throng.city.Fix;
import throng.city.RoughPhones;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.city.Truth;
import throng.rivals.accuracy.OutlineTrial.Outline;

/** The study is only as good as its truth. */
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

    int[] present = Entries.present(simulation, zones, START);

    Truth truth = new Truth(simulation, Population.EPOCHS);
    for (int zone = 0; zone < zones.size(); zone++) {
      Truth.Visitors visitors = truth.visitors(zones.get(zone).truth(), START, START + 12);
      assertThat(present[zone]).isEqualTo(visits(simulation, zones.get(zone), 1));
      assertThat(entries.visits()[zone]).isEqualTo(visits(simulation, zones.get(zone), 12));
      // The simulator's own truth looks at other instants, and also at phones that are off.
      assertThat((long) present[zone])
          .isCloseTo(visitors.present()[0], within(3 + visitors.present()[0] / 15));
      assertThat((long) entries.visits()[zone])
          .isCloseTo(visitors.visits(), within(3 + visitors.visits() / 15));
    }
    assertThat(Arrays.stream(present).sum()).isGreaterThan(100);
  }

  /** Phone by phone: those who are there in the first of some epochs, and each later step in. */
  private static int visits(Simulation simulation, Zone zone, int epochs) {
    RoughPhones rough = new RoughPhones(simulation, Population.EPOCHS);
    Fix fix = new Fix();
    int visits = 0;
    for (int phone = 0; phone < simulation.phones(); phone++) {
      boolean inside = false;
      for (long epoch = START; epoch < START + epochs; epoch++) {
        long millis = Population.EPOCHS.referenceMillis(epoch);
        if (rough.isOn(phone, millis)) {
          simulation.locate(phone, millis, fix);
          boolean was = inside;
          inside = zone.truth().contains(fix.longitude(), fix.latitude());
          visits += inside && !was ? 1 : 0;
        }
      }
    }
    return visits;
  }

  @Test
  void estimatesAreNearTheTruthAndMostRangesHoldIt() {
    Samples<AccuracyMeasure> samples = new Samples<>();

    new PastTrial(new Population(City.PORT_ANSEL, 200_000, 3), 1, samples).run();

    String present = PastTrial.PRESENT + PastTrial.ALL;
    assertThat(samples.count(present, AccuracyMeasure.ERROR)).isGreaterThan(300);
    assertThat(samples.size(present, AccuracyMeasure.ERROR, 50)).isLessThan(5);
    assertThat(AccuracyMeasure.inRange(samples, present)).isGreaterThan(90);
    // Estimator 1's widths here are 21.2% and 27.7%, and allowing for crowds may add a quarter.
    assertThat(samples.median(present, AccuracyMeasure.WIDTH)).isLessThan(1.25 * 21.2);
    assertThat(samples.median(PastTrial.PRESENT + "1000 m", AccuracyMeasure.WIDTH))
        .isLessThan(1.25 * 27.7);
  }

  @Test
  void mostRangesHoldACrowdThatEndsAtTheOutline() {
    Samples<AccuracyMeasure> samples = new Samples<>();

    new OutlineTrial(population, samples).run();

    for (Outline outline :
        List.of(Outline.STADIUM, Outline.FILLED, Outline.STANDS, Outline.ACROSS)) {
      assertThat(AccuracyMeasure.inRange(samples, outline.label))
          .as(outline.label)
          .isGreaterThan(85);
    }
  }

  @Test
  void walkersCountNearlyAsTheStillDo() {
    Samples<AccuracyMeasure> samples = new Samples<>();

    new MoversTrial(population, samples).run();

    assertThat(AccuracyMeasure.ratio(samples, MoversTrial.MILLING)).isBetween(0.9, 1.1);
  }
}
