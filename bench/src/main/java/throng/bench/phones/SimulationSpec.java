package throng.bench.phones;

import java.time.LocalTime;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.city.City;
import throng.city.NetworkEvents;
import throng.city.NetworkPlan;
import throng.city.RoughPhones;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.model.Epochs;

/**
 * All that decides what the phones report, in a form that can be sent to another process.
 *
 * @param secondOfDay the time of day in the city at {@code startMillis}
 * @param rough whether they report as {@link RoughPhones}
 * @param network the network whose events show them, if they don't report themselves
 */
public record SimulationSpec(
    City city,
    Scenario scenario,
    long seed,
    int phones,
    long startMillis,
    int secondOfDay,
    boolean rough,
    @Nullable NetworkPlan network) {
  private static final int MAX_SAMPLE = 1_000_000;

  public Simulation simulation() {
    return new Simulation(
        city, scenario, seed, phones, startMillis, LocalTime.ofSecondOfDay(secondOfDay));
  }

  Traffic traffic(PhoneSlice slice, Epochs epochs, long firstEpoch) {
    long from = epochs.startMillis(firstEpoch);
    if (network != null) {
      return Traffic.of(new NetworkEvents(simulation(), network, from), slice, from);
    }
    return rough
        ? Traffic.of(new RoughPhones(simulation(), epochs), slice, from)
        : Traffic.clean(simulation(), slice, epochs, firstEpoch);
  }

  /** For each epoch, how many phones are on in its middle; from a sample where there are many. */
  public LongToDoubleFunction switchedOn(Epochs epochs) {
    RoughPhones all = new RoughPhones(simulation(), epochs);
    int sample = Math.min(phones, MAX_SAMPLE);
    return epoch -> {
      long middle = epochs.referenceMillis(epoch);
      double on = IntStream.range(0, sample).filter(i -> !rough || all.isOn(i, middle)).count();
      return on / sample * phones;
    };
  }
}
