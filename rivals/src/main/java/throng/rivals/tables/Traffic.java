package throng.rivals.tables;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import throng.city.Fix;
import throng.city.Reports;
import throng.client.wire.CoarseFix;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Wgs84;
import throng.proxy.phones.HeldParcel;

/**
 * A simulation's reports as a holder of some shards gets them, in the order of their arrival.
 *
 * @param crowd if given, all phones are folded onto 4 km² there, and 1.5% onto one hectare
 */
record Traffic(Reports reports, Epochs epochs, @Nullable Coordinate crowd, List<int[]> members) {
  private static final int PARCEL_ROWS = 512;
  private static final int GRACE_MILLIS = 1000;

  static Traffic of(Reports reports, Epochs epochs, @Nullable Coordinate crowd, int shards) {
    return new Traffic(
        reports,
        epochs,
        crowd,
        IntStream.range(0, shards)
            .parallel()
            .mapToObj(
                shard ->
                    IntStream.range(0, reports.simulation().phones())
                        .filter(phone -> Shards.of(hash(phone)) == shard)
                        .toArray())
            .toList());
  }

  /** By shard. */
  List<List<HeldParcel>> parcels(long epoch) {
    return IntStream.range(0, members.size())
        .parallel()
        .mapToObj(shard -> parcels(epoch, shard))
        .toList();
  }

  private List<HeldParcel> parcels(long epoch, int shard) {
    long start = epochs.startMillis(epoch);
    long firstTick = reports.epochs().at(start - reports.maxTransitMillis()) - 1;
    long lastTick = reports.epochs().at(start + 2 * epochs.lengthMillis());
    LongArrayList arrivals = new LongArrayList();
    for (long tick = firstTick; tick <= lastTick; tick++) {
      for (int phone : members.get(shard)) {
        long wait = reports.arrivalMillis(phone, tick) - start - GRACE_MILLIS;
        if (wait >= 0 && wait < epochs.lengthMillis()) {
          arrivals.add(wait << 40 | (tick - firstTick) << Integer.SIZE | phone);
        }
      }
    }
    arrivals.unstableSort(null);
    ByteBuffer all = ByteBuffer.allocateDirect(arrivals.size() * Rows.BYTES);
    List<HeldParcel> parcels = new ArrayList<>();
    Fix fix = new Fix();
    for (int first = 0; first < arrivals.size(); first += PARCEL_ROWS) {
      Rows rows = new Rows(new byte[Math.min(PARCEL_ROWS, arrivals.size() - first) * Rows.BYTES]);
      for (int row = 0; row < rows.size(); row++) {
        long arrival = arrivals.getLong(first + row);
        reports.report((int) arrival, firstTick + (arrival >>> Integer.SIZE & 0xff), fix);
        int word = word(fix);
        Coordinate point = point((int) arrival, fix);
        rows.set(
            row,
            hash((int) arrival),
            Rows.units(point.y),
            Rows.units(point.x),
            word >>> Short.SIZE,
            word,
            (int) (fix.timeMillis() - start));
      }
      ByteBuffer held = all.slice(first * Rows.BYTES, rows.bytes().length).put(0, rows.bytes());
      parcels.add(new HeldParcel(1, parcels.size(), held.order(ByteOrder.LITTLE_ENDIAN)));
    }
    return parcels;
  }

  private Coordinate point(int phone, Fix fix) {
    if (crowd == null) {
      return new Coordinate(fix.longitude(), fix.latitude());
    }
    double metres = phone % 200 < 3 ? 100 : 2000;
    return new Coordinate(
        crowd.x
            + Math.IEEEremainder(
                fix.longitude(), metres / Wgs84.metresPerDegreeOfLongitude(crowd.y)),
        crowd.y
            + Math.IEEEremainder(
                fix.latitude(), metres / Wgs84.metresPerDegreeOfLatitude(crowd.y)));
  }

  private static int word(Fix fix) {
    if (fix.accuracy() > Parameters.DEFAULT_MIN_CELL) {
      return CoarseFix.word(fix.accuracy());
    }
    return Double.isNaN(fix.speed() + fix.heading())
        ? Rows.NO_VELOCITY
        : (int) (fix.speed() * 100) << Short.SIZE | (int) (fix.heading() * 100);
  }

  private static long hash(int phone) {
    return HashCommon.murmurHash3(phone + 1L);
  }
}
