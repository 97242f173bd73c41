package throng.cli.feed;

import org.jspecify.annotations.Nullable;
import throng.client.Feed;
import throng.client.PositionUse;
import throng.client.Report;
import throng.client.input.RowParser;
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

  /** Null if nothing of the report can be sent. */
  static @Nullable Row of(long number, RowParser.Valid valid, Feed feed) {
    Report report = valid.report();
    long phone = valid.phoneId();
    long time = report.timeMillis();
    long epoch = feed.parameters().epochs().at(time);
    double lat = report.lat();
    double lon = report.lon();
    PositionUse use = feed.useOf(lat, lon, report.accuracy(), epoch);
    if (feed.wasListed(phone)) {
      // With no position it moves no time, and the feed still hears that its source is alive.
      return new Row(number, phone, time, false, Double.NaN, Rows.NOT_EVEN_ROUGHLY, 0, 0);
    }
    return switch (use) {
      case NONE -> null;
      case NO_FIX -> new Row(number, phone, time, false, Double.NaN, Rows.NO_FIX, 0, 0);
      case WITHHELD ->
          new Row(
              number,
              phone,
              time,
              false,
              Double.NaN,
              Rows.rough(lat, lon),
              Rows.remainder(lat, lon),
              0);
      default ->
          new Row(
              number,
              phone,
              time,
              feed.serves(lat, lon, epoch),
              lat,
              lon,
              report.speed(),
              report.heading(),
              report.accuracy());
    };
  }

  boolean hasPosition() {
    return !Double.isNaN(latitude);
  }
}
