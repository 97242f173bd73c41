package throng.cli.feed;

import throng.client.wire.Rows;

/**
 * A report that can be sent.
 *
 * @param number its place among the input's rows, from 1
 * @param phone the keyed id of its phone
 * @param placed whether it has a position in the service area
 * @param latitude NaN if it has no usable fix; {@code longitude} is then a {@link Rows#rough}
 *     position, and {@code speed} its {@link Rows#remainder}
 * @param speed NaN if not given, like {@code heading} and {@code accuracy}
 */
record Row(
    long number,
    long phone,
    long timeMillis,
    boolean placed,
    double latitude,
    double longitude,
    double speed,
    double heading,
    double accuracy) {
  Row(
      long number,
      long phone,
      long timeMillis,
      boolean placed,
      double latitude,
      double longitude,
      double speed,
      double heading) {
    this(number, phone, timeMillis, placed, latitude, longitude, speed, heading, Double.NaN);
  }

  boolean hasPosition() {
    return !Double.isNaN(latitude);
  }
}
