package throng.rivals.accuracy;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import throng.city.Fix;
import throng.city.RoughPhones;
import throng.city.Simulation;

/**
 * Counts true visits: the phones in each zone at first, and each later step into it. It goes by
 * where the phones that are switched on really are, at each epoch's reference time.
 */
final class Entries {
  private final Simulation simulation;
  private final RoughPhones rough;
  private final Zones zones;
  private final double[] longitudes;
  private final double[] latitudes;
  private final AtomicIntegerArray visits;

  Entries(Simulation simulation, Zones zones) {
    this.simulation = simulation;
    this.zones = zones;
    rough = new RoughPhones(simulation, Population.EPOCHS);
    longitudes = new double[simulation.phones()];
    latitudes = new double[simulation.phones()];
    // Every phone starts at the pole, which is in no zone.
    Arrays.fill(latitudes, 90);
    visits = new AtomicIntegerArray(zones.size());
  }

  /** The phones in each zone in one epoch. */
  static int[] present(Simulation simulation, Zones zones, long epoch) {
    Entries entries = new Entries(simulation, zones);
    entries.advanceTo(epoch);
    return entries.visits();
  }

  void advanceTo(long epoch) {
    long millis = Population.EPOCHS.referenceMillis(epoch);
    Census.forEachPhone(simulation, (phone, fix) -> move(phone, millis, fix));
  }

  /** By zone. */
  int[] visits() {
    return IntStream.range(0, zones.size()).map(visits::get).toArray();
  }

  private void move(int phone, long millis, Fix fix) {
    if (!rough.isOn(phone, millis)) {
      return;
    }
    simulation.locate(phone, millis, fix);
    if (fix.longitude() == longitudes[phone] && fix.latitude() == latitudes[phone]) {
      return;
    }
    for (int zone : zones.near(fix.longitude(), fix.latitude())) {
      if (zones.holds(zone, fix.longitude(), fix.latitude())
          && !zones.holds(zone, longitudes[phone], latitudes[phone])) {
        visits.incrementAndGet(zone);
      }
    }
    longitudes[phone] = fix.longitude();
    latitudes[phone] = fix.latitude();
  }
}
