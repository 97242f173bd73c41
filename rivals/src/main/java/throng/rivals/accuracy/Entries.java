package throng.rivals.accuracy;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import throng.city.Fix;
import throng.city.Simulation;

/**
 * Counts true visits: the phones in each zone at first, and each later step into it. It goes by
 * real positions, since GPS error would have a still phone on a boundary enter again and again.
 */
final class Entries {
  private final Simulation simulation;
  private final Zones zones;
  private final double[] longitudes;
  private final double[] latitudes;
  private final AtomicIntegerArray visits;

  Entries(Simulation simulation, Zones zones) {
    this.simulation = simulation;
    this.zones = zones;
    longitudes = new double[simulation.phones()];
    latitudes = new double[simulation.phones()];
    // Every phone starts at the pole, which is in no zone.
    Arrays.fill(latitudes, 90);
    visits = new AtomicIntegerArray(zones.size());
  }

  void advanceTo(long epoch) {
    long millis = Population.EPOCHS.referenceMillis(epoch);
    TrueReports.forEachPhone(simulation, (phone, fix) -> move(phone, millis, fix));
  }

  int visits(int zone) {
    return visits.get(zone);
  }

  private void move(int phone, long millis, Fix fix) {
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
