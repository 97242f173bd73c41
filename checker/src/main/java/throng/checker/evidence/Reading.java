package throng.checker.evidence;

/**
 * What a report says.
 *
 * @param speed metres a second
 * @param heading degrees clockwise from north
 * @param poor whether it claims an accuracy that no feed takes
 * @param coarse whether it is the point of a network's cell
 * @param noFix whether it says that the phone has no fix; its position is then where the phone is
 */
public record Reading(
    long timeMillis,
    double longitude,
    double latitude,
    double speed,
    double heading,
    boolean poor,
    boolean coarse,
    boolean noFix) {
  /** A network's cells are about 400 by 560 m. */
  private static final double CELL_DEGREES = 0.0050123;

  /** A phone's own fix. */
  public Reading(
      long timeMillis,
      double longitude,
      double latitude,
      double speed,
      double heading,
      boolean poor) {
    this(timeMillis, longitude, latitude, speed, heading, poor, false, false);
  }

  /** The same, as the network's nearest cell gives it. */
  public Reading atCell() {
    return new Reading(
        timeMillis, snap(longitude), snap(latitude), speed, heading, poor, true, noFix);
  }

  public Reading later(long millis) {
    return new Reading(
        timeMillis + millis, longitude, latitude, speed, heading, poor, coarse, noFix);
  }

  public Reading withNoFix() {
    return new Reading(timeMillis, longitude, latitude, speed, heading, false, false, true);
  }

  private static double snap(double degrees) {
    return Math.rint(degrees / CELL_DEGREES) * CELL_DEGREES;
  }
}
