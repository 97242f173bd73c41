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

  private final AtomicIntegerArray inside;

  Entries(Simulation simulation, Zones zones) {
    this(simulation, zones, 0);
  }

  /** With so many more phones after the simulation's, which the caller will {@link #move}. */
  Entries(Simulation simulation, Zones zones, int guests) {
    this.simulation = simulation;
    this.zones = zones;
    rough = new RoughPhones(simulation, Population.EPOCHS);
    longitudes = new double[simulation.phones() + guests];
    latitudes = new double[simulation.phones() + guests];
    // Every phone starts at the pole, which is in no zone.
    Arrays.fill(latitudes, 90);
    visits = new AtomicIntegerArray(zones.size());
    inside = new AtomicIntegerArray(zones.size());
  }

  /** By zone, as of the last epoch. A phone that has switched off stays where it was. */
  int[] present() {
    return IntStream.range(0, zones.size()).map(inside::get).toArray();
  }

  /** The phones in each zone in one epoch. */
  static int[] present(Simulation simulation, Zones zones, long epoch) {
    Entries entries = new Entries(simulation, zones);
    entries.advanceTo(epoch);
    return entries.visits();
  }

  void advanceTo(long epoch) {
    long millis = Population.EPOCHS.referenceMillis(epoch);
    Census.forEachPhone(simulation, (phone, fix) -> follow(phone, millis, fix));
  }

  /** By zone. */
  int[] visits() {
    return IntStream.range(0, zones.size()).map(visits::get).toArray();
  }

  private void follow(int phone, long millis, Fix fix) {
    if (!rough.isOn(phone, millis)) {
      return;
    }
    simulation.locate(phone, millis, fix);
    move(phone, fix.longitude(), fix.latitude());
  }

  void move(int phone, double longitude, double latitude) {
    double fromLongitude = longitudes[phone];
    double fromLatitude = latitudes[phone];
    if (longitude == fromLongitude && latitude == fromLatitude) {
      return;
    }
    for (int zone : zones.near(longitude, latitude)) {
      if (zones.holds(zone, longitude, latitude)
          && !zones.holds(zone, fromLongitude, fromLatitude)) {
        visits.incrementAndGet(zone);
        inside.incrementAndGet(zone);
      }
    }
    for (int zone : zones.near(fromLongitude, fromLatitude)) {
      if (zones.holds(zone, fromLongitude, fromLatitude)
          && !zones.holds(zone, longitude, latitude)) {
        inside.decrementAndGet(zone);
      }
    }
    longitudes[phone] = longitude;
    latitudes[phone] = latitude;
  }
}
