package throng.cli.feed;

/**
 * A report that can be sent.
 *
 * @param number its place among the input's rows, from 1
 * @param phone the keyed id of its phone
 * @param latitude NaN if the fix is too poor to use, like {@code longitude}
 * @param speed NaN if not given, like {@code heading}
 */
record Row(
    long number,
    long phone,
    long epoch,
    long timeMillis,
    double latitude,
    double longitude,
    double speed,
    double heading) {
  boolean hasPosition() {
    return !Double.isNaN(latitude);
  }
}
