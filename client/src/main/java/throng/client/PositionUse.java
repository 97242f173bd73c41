package throng.client;

import throng.model.Bounds;

/** What a feed does with a report's position. The rule is the same for every way in. */
public enum PositionUse {
  /**
   * It is within the limit, or shows that the phone is outside the service area however far off it
   * is.
   */
  SENT,
  /**
   * It is over the limit or of no known size, but in the service area. The phone is in that area's
   * total.
   */
  WITHHELD,
  /** There is none. The phone is not counted, but the proxies hear of it, and so miss it. */
  NO_FIX,
  /** Nothing says that the phone is in the service area, or that it has left. Nothing is sent. */
  NONE;

  /** No degree of latitude is shorter, nor one of longitude on the equator. */
  private static final double METRES_A_DEGREE = 110_500;

  /** Devices say "no fix" with exactly 0,0, or with a negative accuracy. */
  public static boolean noFix(double lat, double lon, double accuracy) {
    return (lat == 0 && lon == 0) || accuracy < 0;
  }

  static PositionUse of(Bounds area, double maxError, double lat, double lon, double accuracy) {
    if (noFix(lat, lon, accuracy)) {
      return NO_FIX;
    }
    if (Double.isNaN(accuracy) || (accuracy > 0 && accuracy <= maxError)) {
      return SENT;
    }
    if (holds(area, lat, lon)) {
      return WITHHELD;
    }
    return metresOutside(area, lat, lon) > (accuracy == 0 ? maxError : accuracy) ? SENT : NONE;
  }

  static boolean holds(Bounds area, double lat, double lon) {
    return lon >= area.west() && lon <= area.east() && lat >= area.south() && lat <= area.north();
  }

  /** At least so far. */
  private static double metresOutside(Bounds area, double lat, double lon) {
    double northward = Math.max(area.south() - lat, lat - area.north());
    double middle = (area.west() + area.east()) / 2;
    double eastward = Math.abs(Math.IEEEremainder(lon - middle, 360)) - (area.east() - middle);
    // The way to the nearer edge's meridian, along a great circle.
    double across =
        Math.asin(Math.sin(Math.toRadians(Math.min(eastward, 90))) * Math.cos(Math.toRadians(lat)));
    return METRES_A_DEGREE * Math.max(northward, Math.toDegrees(across));
  }
}
