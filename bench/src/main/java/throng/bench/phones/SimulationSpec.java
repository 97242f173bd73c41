package throng.bench.phones;

import java.time.LocalTime;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;

/**
 * All that decides what the phones report, in a form that can be sent to another process.
 *
 * @param secondOfDay the time of day in the city at {@code startMillis}
 */
public record SimulationSpec(
    City city, Scenario scenario, long seed, int phones, long startMillis, int secondOfDay) {
  public Simulation simulation() {
    return new Simulation(
        city, scenario, seed, phones, startMillis, LocalTime.ofSecondOfDay(secondOfDay));
  }
}
