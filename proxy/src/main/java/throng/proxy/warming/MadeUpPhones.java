package throng.proxy.warming;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import throng.client.wire.CoarseFix;
import throng.client.wire.Label;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.model.Bounds;
import throng.model.Place;
import throng.proxy.memory.BufferPool;
import throng.proxy.phones.HeldParcel;

/**
 * The phones of shard 0 in a town at the middle of a service area, and a few far around it. In an
 * epoch some have no report and some two, and some reports are late, coarse or without a velocity.
 */
final class MadeUpPhones {
  private static final int PHONES = 20_000;
  private static final int PARCEL_ROWS = 700;
  private static final int PLACES = 100;
  private static final Label REPORTS = new Label(Label.Kind.REPORTS, 0);

  /** The town's radius, in degrees. */
  private static final double REACH = 0.04;

  private final SplittableRandom random = new SplittableRandom(1);
  private final int epochMillis;
  private final long[] phones =
      LongStream.iterate(1, id -> id + 1).filter(id -> Shards.of(id) == 0).limit(PHONES).toArray();
  private final double[] latitudes = new double[PHONES];
  private final double[] longitudes = new double[PHONES];
  private final List<Place> places;

  MadeUpPhones(Bounds bounds, int epochMillis) {
    this.epochMillis = epochMillis;
    double latitude = (bounds.south() + bounds.north()) / 2;
    double longitude = (bounds.west() + bounds.east()) / 2;
    places =
        IntStream.rangeClosed(1, PLACES)
            .mapToObj(id -> place(id, longitude + offset(), latitude + offset()))
            .toList();
    for (int phone = 0; phone < PHONES; phone++) {
      double spread = phone % 20 == 0 ? 50 : 1;
      latitudes[phone] = latitude + spread * offset();
      longitudes[phone] = longitude + spread * offset();
    }
  }

  List<Place> places() {
    return places;
  }

  /** An epoch's parcels, from three feeds. */
  List<HeldParcel> parcels(long epoch, BufferPool.Arena arena) {
    int[] reporting =
        IntStream.range(0, PHONES * 11 / 10)
            .map(each -> each < PHONES ? each : random.nextInt(PHONES))
            // Each phone is off for one minute in forty.
            .filter(phone -> random.nextInt(5) > 0 && (phone + epoch / 6) % 40 > 0)
            .toArray();
    List<HeldParcel> parcels = new ArrayList<>();
    for (int first = 0; first < reporting.length; first += PARCEL_ROWS) {
      Rows rows = new Rows(new byte[Math.min(PARCEL_ROWS, reporting.length - first) * Rows.BYTES]);
      for (int row = 0; row < rows.size(); row++) {
        int time =
            random.nextInt(4) == 0
                ? -random.nextInt(3 * epochMillis)
                : (int) ((long) (first + row) * epochMillis / reporting.length);
        report(rows, row, reporting[first + row], epoch, time);
      }
      long feed = parcels.size() % 3;
      parcels.add(
          HeldParcel.keep(new Parcel(feed, parcels.size(), 0, REPORTS, rows.bytes()), arena));
    }
    return parcels;
  }

  private void report(Rows rows, int row, int phone, long epoch, int time) {
    boolean moving = (phone + epoch / 9) % 6 == 0;
    double step = moving ? (phone % 4 == 0 ? 1e-4 : 1e-3) : 0;
    latitudes[phone] += step * random.nextDouble(-1, 1);
    longitudes[phone] += step * random.nextDouble(-1, 1);
    int word = (moving ? random.nextInt(60, 2500) : 0) << Short.SIZE | random.nextInt(36_000);
    if (phone % 50 == 1) {
      word = CoarseFix.word(random.nextInt(120, 2000));
    } else if (phone % 10 == 3) {
      word = Rows.NO_VELOCITY;
    }
    double error = random.nextInt(30) == 0 ? 1e-3 : 1e-4;
    rows.set(
        row,
        phones[phone],
        Rows.units(latitudes[phone] + error * random.nextDouble(-1, 1)),
        Rows.units(longitudes[phone] + error * random.nextDouble(-1, 1)),
        word >>> Short.SIZE,
        word,
        time);
  }

  private double offset() {
    return random.nextGaussian(0, REACH / 2.5);
  }

  private static Place place(int id, double west, double south) {
    double side = id % 10 == 0 ? 0.004 : 0.0015;
    Envelope box = new Envelope(west, west + side, south, south + side);
    return new Place(
        id,
        "drill " + id,
        new GeometryFactory().toGeometry(box).toText(),
        Place.ALWAYS,
        Place.FOREVER);
  }
}
