package throng.city;

import java.util.Locale;

/**
 * One of the three sectors of a network's mast.
 *
 * @param azimuth degrees clockwise from north
 * @param range in metres
 */
record Antenna(int number, double latitude, double longitude, int azimuth, double range) {
  /** The names are multimno's. */
  static final String HEADER =
      "cell_id,latitude,longitude,directionality,azimuth_angle,horizontal_beam_width,range";

  /** A cell's global identity has 14 digits, and country 999 is for private networks. */
  private static final long FIRST_ID = 999_01_000_000_000L;

  /** The width at half power of the usual antenna for a third of the circle. */
  private static final int BEAM_WIDTH = 65;

  static String id(int number) {
    return Long.toString(FIRST_ID + number);
  }

  String row() {
    return String.format(
        Locale.ROOT,
        "%s,%.6f,%.6f,1,%d,%d,%.0f",
        id(number),
        latitude,
        longitude,
        azimuth,
        BEAM_WIDTH,
        range);
  }
}
