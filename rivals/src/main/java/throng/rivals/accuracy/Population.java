package throng.rivals.accuracy;

import java.time.Instant;
import java.time.LocalTime;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * One city's phones, on the day of the study and the days before it.
 *
 * @param holdback under which they are cloaked
 */
record Population(City city, int phones, long seed, double holdback) {
  static final Epochs EPOCHS = new Epochs(Parameters.DEFAULT_EPOCH_MILLIS);
  static final int EPOCHS_A_MINUTE = (int) EPOCHS.at(60_000);

  private static final long MIDNIGHT = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();

  Population(City city, int phones, long seed) {
    this(city, phones, seed, 1);
  }

  /** The epoch at a time such as {@code 17:00} on the day of the study. */
  static long epoch(String time) {
    return EPOCHS.at(MIDNIGHT + LocalTime.parse(time).toSecondOfDay() * 1000L);
  }

  Simulation living(Scenario scenario) {
    return new Simulation(city, scenario, seed, phones, MIDNIGHT, LocalTime.MIDNIGHT);
  }
}
