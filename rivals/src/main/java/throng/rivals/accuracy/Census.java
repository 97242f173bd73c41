package throng.rivals.accuracy;

import java.util.Arrays;
import java.util.stream.IntStream;
import throng.city.Fix;
import throng.city.RoughPhones;
import throng.city.Simulation;
import throng.cloak.CellTally;
import throng.index.geometry.ReferenceFrame;
import throng.model.Motions;
import throng.model.Parameters;
import throng.rivals.FixReducer;

/** What the proxies know of rough phones in one epoch, uncloaked. */
final class Census {
  private static final int PHONES_A_TASK = 16_384;
  private static final long NOWHERE = -1;
  private static final long SILENT = -2;

  /** Work on one phone, with a fix to fill in. */
  interface PhoneTask {
    void run(int phone, Fix fix);
  }

  final long epoch;

  /** A {@link CellTally#key} for each phone with a position. */
  final long[] keys;

  final long nowhere;

  Census(Simulation simulation, Parameters parameters, ReferenceFrame frame, long epoch) {
    this.epoch = epoch;
    RoughPhones rough = new RoughPhones(simulation, Population.EPOCHS);
    long[] all = new long[simulation.phones()];
    forEachPhone(
        simulation,
        (phone, fix) ->
            all[phone] =
                switch (rough.standing(
                    phone, epoch, parameters.graceMillis(), parameters.carryMillis(), fix)) {
                  case SILENT -> SILENT;
                  case NOWHERE -> NOWHERE;
                  case CARRIED, FRESH ->
                      key(frame, fix.longitude(), fix.latitude(), fix.speed(), fix.heading());
                });
    keys = Arrays.stream(all).filter(key -> key >= 0).toArray();
    nowhere = Arrays.stream(all).filter(key -> key == NOWHERE).count();
  }

  /** No simulated phone leaves the service area. */
  static long key(
      ReferenceFrame frame, double longitude, double latitude, double speed, double heading) {
    return CellTally.key(
        frame.grid().cellAt(FixReducer.units(longitude), FixReducer.units(latitude)),
        frame.motions().classify(FixReducer.hundredths(speed), FixReducer.hundredths(heading)));
  }

  static boolean moves(long key) {
    return key % (1 << Motions.BITS) != Motions.STILL;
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
}
