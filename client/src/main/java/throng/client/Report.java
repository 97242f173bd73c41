package throng.client;

import throng.client.wire.Rows;
import throng.model.Motions;

/**
 * Where one phone was. If its speed or heading is unknown or impossible, it counts as still.
 *
 * @param phone its id, of the cluster's kind; only a keyed hash of it is sent
 * @param timeMillis the Unix time of the fix
 * @param speed metres a second; NaN or negative if unknown
 * @param heading degrees clockwise from north, from -360 to 360; NaN or -1 if unknown
 * @param accuracy how far off the position may be, in metres; NaN if unknown, and negative if there
 *     is no fix, as is a position of exactly 0,0. With 0, the report is inaccurate.
 */
public record Report(
    String phone,
    long timeMillis,
    double lat,
    double lon,
    double speed,
    double heading,
    double accuracy) {
  /** In metres a second. No train in service is as fast. */
  public static final int MAX_SPEED = 150;

  /** What phones send for a speed or heading that they don't know, whatever its unit. */
  public static final double UNKNOWN = -1;

  /** A report of unknown accuracy. */
  public Report(
      String phone, long timeMillis, double lat, double lon, double speed, double heading) {
    this(phone, timeMillis, lat, lon, speed, heading, Double.NaN);
  }

  /** Whether a speed is a glitch, or a code such as 999 for "not available". */
  public static boolean impossibleSpeed(double speed) {
    return speed > MAX_SPEED;
  }

  /** Whether a heading is no angle, but a code such as 511 for "not available". */
  public static boolean impossibleHeading(double heading) {
    return Math.abs(heading) > 360;
  }

  /** The speed and heading of its row. A phone at rest often has no heading. */
  static int velocityWord(double speed, double heading) {
    if (knownMotion(speed, heading)) {
      return (int) (speed * 100 + 0.5) << Short.SIZE
          | Math.floorMod(Math.round(heading * 100), 36_000);
    }
    return speed >= 0 && speed * 100 < Motions.STILL_BELOW_CM ? 0 : Rows.NO_VELOCITY;
  }

  static boolean knownMotion(double speed, double heading) {
    return speed >= 0
        && !impossibleSpeed(speed)
        && !Double.isNaN(heading)
        && heading != UNKNOWN
        && !impossibleHeading(heading);
  }
}
