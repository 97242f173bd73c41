package throng.rivals.accuracy;

import java.util.stream.IntStream;
import throng.city.Fix;
import throng.city.Simulation;
import throng.cloak.Tally;
import throng.index.geometry.ReferenceFrame;
import throng.model.Grid;
import throng.rivals.FixReducer;

/** What every phone reports in one epoch, uncloaked, in the units that a proxy gets. */
final class TrueReports {
  private static final int PHONES_A_TASK = 16_384;

  /** Work on one phone, with a fix to fill in. */
  interface PhoneTask {
    void run(int phone, Fix fix);
  }

  private final long epoch;
  private final int[] longitudes;
  private final int[] latitudes;
  private final char[] speeds;
  private final char[] headings;

  TrueReports(Simulation simulation, long epoch) {
    this.epoch = epoch;
    longitudes = new int[simulation.phones()];
    latitudes = new int[longitudes.length];
    speeds = new char[longitudes.length];
    headings = new char[longitudes.length];
    forEachPhone(
        simulation,
        (phone, fix) -> {
          simulation.report(phone, Population.EPOCHS, epoch, fix);
          longitudes[phone] = FixReducer.units(fix.longitude());
          latitudes[phone] = FixReducer.units(fix.latitude());
          speeds[phone] = (char) FixReducer.hundredths(fix.speed());
          headings[phone] = (char) FixReducer.hundredths(fix.heading());
        });
  }

  /** Does something for every phone, on all cores. */
  static void forEachPhone(Simulation simulation, PhoneTask task) {
    IntStream.rangeClosed(0, (simulation.phones() - 1) / PHONES_A_TASK)
        .parallel()
        .forEach(
            part -> {
              Fix fix = new Fix();
              int end = Math.min(simulation.phones(), (part + 1) * PHONES_A_TASK);
              for (int phone = part * PHONES_A_TASK; phone < end; phone++) {
                task.run(phone, fix);
              }
            });
  }

  long epoch() {
    return epoch;
  }

  int phones() {
    return longitudes.length;
  }

  double longitude(int phone) {
    return longitudes[phone] / Grid.UNITS_PER_DEGREE;
  }

  double latitude(int phone) {
    return latitudes[phone] / Grid.UNITS_PER_DEGREE;
  }

  /** A phone's {@link Tally#key}. No simulated phone leaves the service area. */
  int key(ReferenceFrame frame, int phone) {
    return Tally.key(
        frame.grid().cellAt(longitudes[phone], latitudes[phone]),
        frame.motions().classify(speeds[phone], headings[phone]));
  }

  /** The phones in each zone, refused ones included. */
  int[] present(Zones zones) {
    int[] present = new int[zones.size()];
    for (int phone = 0; phone < phones(); phone++) {
      double longitude = longitude(phone);
      double latitude = latitude(phone);
      for (int zone : zones.near(longitude, latitude)) {
        present[zone] += zones.holds(zone, longitude, latitude) ? 1 : 0;
      }
    }
    return present;
  }
}
