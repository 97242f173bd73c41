package throng.client.cells;

import throng.client.input.Cells.Site;
import throng.model.Wgs84;

/** The middle and the accuracy of a sector whose phones are spread evenly over it. */
final class Sectors {
  static final double FULL_CIRCLE = 360;

  /** What one antenna of the usual three on a mast serves. */
  static final double USUAL_WIDTH = 120;

  /**
   * Times the root of their mean squared distance, it holds 67% of a disc's phones, and up to 75%
   * of a sector's.
   */
  private static final double TWO_IN_THREE = Math.sqrt(4.0 / 3);

  /**
   * A phone is served from further off than a small cell's range, so no cell is as fine as a fix.
   * This is just over the default side of the smallest region.
   */
  static final double LEAST_ACCURACY = 104;

  private Sectors() {}

  /**
   * @param azimuth degrees clockwise from north
   * @param beamWidth in degrees. A narrow beam's is where its power has halved, and it serves about
   *     twice that: 65° for a sector of 120°.
   * @param range how far from the mast it serves, in metres
   */
  static Site of(double lat, double lon, double azimuth, double beamWidth, double range) {
    double half = Math.toRadians(Math.max(beamWidth, Math.min(2 * beamWidth, USUAL_WIDTH))) / 2;
    double out = 2 * range * Math.sin(half) / (3 * half);
    double north = out * Math.cos(Math.toRadians(azimuth)) / Wgs84.metresPerDegreeOfLatitude(lat);
    double east = out * Math.sin(Math.toRadians(azimuth)) / Wgs84.metresPerDegreeOfLongitude(lat);
    return new Site(
        Math.max(-90, Math.min(90, lat + north)),
        Math.abs(lon + east) <= 180 ? lon + east : Math.IEEEremainder(lon + east, FULL_CIRCLE),
        Math.max(LEAST_ACCURACY, TWO_IN_THREE * Math.sqrt(range * range / 2 - out * out)));
  }
}
