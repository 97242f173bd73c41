package throng.city;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class NetworkEventsTest {
  private static final int PHONES = 2000;
  private static final int TICKS = 2000;

  private final Simulation city = new Simulation(City.HALVERN, Scenario.RUSH, 1, PHONES, 0);

  @ParameterizedTest
  @CsvSource({"USUAL, 120", "MIDDLING, 150", "SPARSE, 180"})
  void eventsAreMinutesApartAndLate(NetworkPlan plan, double meanSeconds) {
    NetworkEvents events = new NetworkEvents(city, plan, 0);
    LongSummaryStatistics silences = new LongSummaryStatistics();
    LongSummaryStatistics delays = new LongSummaryStatistics();
    for (int phone = 0; phone < PHONES; phone++) {
      long last = 0;
      for (long tick = 0; tick < TICKS; tick++) {
        long arrival = events.arrivalMillis(phone, tick);
        if (arrival != Reports.NEVER) {
          delays.accept(arrival - city.dueMillis(phone, events.epochs(), tick));
          silences.accept(10 * (tick - last));
          last = tick;
        }
      }
    }

    assertThat(10.0 * TICKS * PHONES / delays.getCount())
        .isCloseTo(meanSeconds, withinPercentage(5));
    assertThat(silences.getMax()).isEqualTo(54 * 60);
    assertThat(delays.getMin()).isBetween(5000L, 5100L);
    assertThat(delays.getMax()).isBetween(19_900L, 20_000L);
  }

  @ParameterizedTest
  @EnumSource
  void cellsGrowFromTownToCountryAndStateTheirAccuracy(NetworkPlan plan) {
    NetworkEvents events = new NetworkEvents(city, plan, 0);
    Fix said = new Fix();
    Fix real = new Fix();
    int within = 0;
    Set<Double> accuracies = new HashSet<>();
    for (int phone = 0; phone < PHONES; phone++) {
      events.report(phone, 0, said);
      city.locate(phone, said.timeMillis(), real);
      TruthArea stated = TruthArea.circle(said.longitude(), said.latitude(), said.accuracy());
      within += stated.contains(real.longitude(), real.latitude()) ? 1 : 0;
      accuracies.add(said.accuracy());
    }

    assertThat((double) within / PHONES).isBetween(0.6, 0.76);
    assertThat(accuracies).filteredOn(metres -> metres > 100).hasSize(5);
    assertThat(said.speed()).isNaN();
  }
}
