package throng.proxy.phones;

import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import throng.client.wire.CoarseFix;
import throng.client.wire.Label;
import throng.client.wire.Label.Kind;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.index.area.ExcludedGround;
import throng.index.zones.TimeZones;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.FlowChange;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Rules;
import throng.model.Zoning;
import throng.proxy.catalog.Geography;
import throng.proxy.flows.FlowSchedule;
import throng.proxy.places.PlaceIndex;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.Doubts.Doubt;
import throng.proxy.wire.ProxyProtocol.Terms;

/** A seeded run of epochs for a few shards, in which all that a scan depends on keeps changing. */
final class RandomEpochs {
  static final int SHARDS = 3;

  private static final int SOURCES = 3;
  private static final int PARTS = 3;
  private static final Bounds SMALL = new Bounds(10, 45, 10.03, 45.02);
  private static final Bounds WIDE = new Bounds(9.9, 44.9, 10.2, 45.1);
  private static final Parameters PARAMETERS = Parameters.defaults(SMALL, ClockSource.WALL);
  private static final List<Long> CARRIES =
      List.of(0L, 10_000L, 30_000L, 30_000L, 150_000L, 600_000L, 3_600_000L);

  private final Random random;
  private final Epochs epochs;
  private final List<Phone> phones = new ArrayList<>();
  private final List<Place> places = new ArrayList<>();
  private final List<Exclusion> exclusions = new ArrayList<>();
  private final Set<Integer> down = new TreeSet<>();
  private final Set<Integer> failing = new TreeSet<>();
  private final Map<Integer, Long> through = new TreeMap<>();

  /** One epoch in so many has each kind of change. Calm runs let phones sleep for long. */
  private final int calm;

  private final int restless;
  private final double coarseShare;

  /** The share of rows that go to any part, as on a topic with no keys. */
  private final double scattered;

  private Bounds bounds = SMALL;
  private long carry;
  private long epoch;
  private int admitted = Shedding.ALL;
  private int leastBefore = Shedding.ALL;
  private boolean keepsShed;
  private int crowding;
  private PastShares past = PastShares.NONE;
  private Geography geography;
  private List<FlowChange> flows = List.of();
  private int sequence;

  private final class Phone {
    final long hash =
        random.longs().filter(each -> Shards.of(each) < SHARDS).findFirst().orElseThrow();
    double rate = pick(0.01, 0.08, 0.3, 0.9);
    int source = random.nextInt(SOURCES);
    int part = random.nextInt(PARTS);
    int speed = pick(0, 0, 0, 140, 1200);
    int latitude;
    int longitude;

    void jump() {
      int reach = pick(50_000, 50_000, 50_000, 400_000);
      latitude = 450_000_000 + random.nextInt(reach);
      longitude = 100_000_000 + random.nextInt(reach);
    }
  }

  RandomEpochs(Random random, int size) {
    this.random = random;
    epochs = new Epochs(pick(10_000, 10_000, 10_000, 2500, 60_000));
    epoch = epochs.at(1_800_057_600_000L) - random.nextInt(300);
    calm = pick(12, 60, 1000);
    restless = pick(2, 8, 40);
    coarseShare = pick(0.0, 0.1, 0.9);
    scattered = pick(0.0, 0.02, 1.0);
    carry = CARRIES.get(random.nextInt(CARRIES.size()));
    for (int i = 0; i < size; i++) {
      phones.add(new Phone());
    }
    phones.forEach(Phone::jump);
    for (int i = 0; i < 3; i++) {
      addPlace(Place.ALWAYS, Place.FOREVER);
    }
    geography = geography();
  }

  /** Goes on to the next epoch. */
  ScanContext next() {
    leastBefore = Math.min(leastBefore, admitted);
    past = past.with(epoch, keepsShed ? Shedding.ALL : admitted, epochs);
    epoch += changes() ? pick(2, 2, 3, 5, 20, 400, 1024, 9000) : 1;
    changeGround();
    if (changes()) {
      carry = CARRIES.get(random.nextInt(CARRIES.size()));
    }
    if (changes() || (admitted < Shedding.ALL && random.nextInt(6) == 0)) {
      admitted = pick(Shedding.ALL, 1000 + random.nextInt(9000));
    }
    leastBefore = Math.min(Shedding.ALL, leastBefore + (random.nextInt(8) == 0 ? 3000 : 0));
    keepsShed ^= changes();
    crowding =
        changes() || (crowding > 0 && random.nextInt(5) == 0) ? pick(0, 0, 1, 3, 4) : crowding;
    for (int source = 0; source < SOURCES; source++) {
      if (random.nextInt(40) == 0 && !down.remove(source)) {
        down.add(source);
      }
      if (random.nextInt(4) == 0
          && !(down.contains(source) ? failing.add(source) : failing.remove(source))
          && changes()) {
        failing.remove(source);
      }
    }
    for (int source = 0; source < SOURCES; source++) {
      int first = label(source, Kind.REPORTS).firstSender((long) source << Integer.SIZE);
      for (int part = 0; part < (source == 0 ? 1 : PARTS); part++) {
        vouch(first + part, down.contains(source));
      }
    }
    return context(admitted, failing, through);
  }

  /** A sender that is down stands still, and others lag or vouch for nothing now and then. */
  private void vouch(int sender, boolean isDown) {
    long now = epochs.startMillis(epoch);
    if (isDown && random.nextInt(calm) > 0) {
      through.putIfAbsent(sender, pick(now, Doubts.NEVER));
    } else if (random.nextInt(restless) == 0) {
      through.put(sender, pick(Doubts.NEVER, now - pick(0, 15_000, 60_000, 900_000, 4_000_000)));
    } else if (random.nextInt(calm) < 12) {
      through.remove(sender);
    }
  }

  /** The same epoch, perhaps before its share fell. */
  ScanContext earlierTerms() {
    return context(Math.min(Shedding.ALL, admitted + pick(0, 500, Shedding.ALL)), failing, through);
  }

  /** The same epoch under other terms. */
  ScanContext otherTerms() {
    return context(
        pick(admitted, 5000), pick(failing, Set.of(0)), pick(through, Map.of(0, Doubts.NEVER)));
  }

  /** A shard's parcels of the epoch, in the order in which they come. Each call gives others. */
  List<HeldParcel> parcels(int shard) {
    List<HeldParcel> parcels = new ArrayList<>();
    for (int source = 0; source < SOURCES; source++) {
      List<Phone> senders = new ArrayList<>();
      for (Phone phone : phones) {
        boolean here = Shards.of(phone.hash) == shard || random.nextInt(2000) == 0;
        if (here
            && phone.source == source
            && !down.contains(source)
            && random.nextDouble() < phone.rate) {
          senders.addAll(Collections.nCopies(pick(1, 1, 1, 1, 1, 2, 2, 6), phone));
        }
      }
      Collections.shuffle(senders, random);
      for (List<Phone> some : Lists.partition(senders, pick(3, 40, Parcel.MAX_ROWS))) {
        Rows rows = new Rows(new byte[some.size() * Rows.BYTES]);
        Kind kind = random.nextInt(12) == 0 ? pick(Kind.MARKS, Kind.NAMELESS) : Kind.REPORTS;
        for (int row = 0; row < some.size(); row++) {
          Phone phone = some.get(row);
          report(phone, rows, row);
          phone.part = random.nextDouble() < scattered ? random.nextInt(PARTS) : phone.part;
          if (source > 0) {
            rows.setTime(row, Rows.stamp(rows.time(row), phone.part));
          }
        }
        long feed = (long) source << Integer.SIZE | random.nextInt(2);
        parcels.add(
            new HeldParcel(
                feed,
                sequence++,
                label(source, kind),
                ByteBuffer.wrap(rows.bytes()).order(ByteOrder.LITTLE_ENDIAN)));
      }
    }
    Collections.shuffle(parcels, random);
    return parcels;
  }

  /** The first source's feed is of the release before. */
  private static Label label(int source, Kind kind) {
    return source == 0 ? Label.NONE : new Label(kind, source);
  }

  private void report(Phone phone, Rows rows, int row) {
    if (random.nextInt(restless) == 0) {
      phone.jump();
      phone.speed = pick(0, 0, 0, 140, 1200);
    }
    if (random.nextInt(60) == 0) {
      phone.source = random.nextInt(SOURCES);
      phone.rate = pick(0.002, 0.08, 0.3, 0.9, 0.9);
    }
    phone.latitude += (int) (random.nextGaussian() * 8 * phone.speed);
    phone.longitude += (int) (random.nextGaussian() * 8 * phone.speed);
    int latitude = phone.latitude + (int) (random.nextGaussian() * 1200);
    int longitude = phone.longitude + (int) (random.nextGaussian() * 1200);
    int word =
        pick(
            Rows.NO_VELOCITY,
            phone.speed << Short.SIZE | random.nextInt(36_000),
            phone.speed << Short.SIZE);
    if (random.nextInt(25) == 0) {
      word = Rows.remainder(latitude / 1e7, longitude / 1e7);
      longitude =
          pick(Rows.rough(latitude / 1e7, longitude / 1e7), Rows.NO_FIX, Rows.NOT_EVEN_ROUGHLY);
      latitude = Rows.NO_POSITION;
    } else if (random.nextDouble() < coarseShare) {
      word = CoarseFix.word(pick(150, 400, 3000));
    } else if (word == Rows.NO_VELOCITY && latitude % 8 == 0) {
      word = Rows.SHARED_POINT;
    }
    // Most times are whole seconds, so that many are equal or on a limit.
    int seconds = (int) epochs.lengthMillis() / 1000;
    int time =
        1000 * (random.nextInt(seconds) + pick(0, 0, 0, 0, 0, -10, -30, -200, seconds, 25))
            + pick(0, 0, 0, -1, 1);
    rows.set(row, phone.hash, latitude, longitude, word >>> Short.SIZE, word, time);
  }

  private void changeGround() {
    if (changes()) {
      long from = epochs.slot(epoch) + random.nextInt(-1, 3);
      long until = pick(from + 1 + random.nextInt(3), Place.FOREVER);
      switch (random.nextInt(5)) {
        case 0 -> bounds = WIDE;
        case 1 -> exclusions.add(new Exclusion(epoch, "ground", box(), from, from + 2));
        default -> addPlace(from, places.size() < 6 ? until : from + 1);
      }
      geography = geography();
    }
  }

  private void addPlace(long from, long until) {
    int id = places.size() + 1;
    places.add(new Place(id, "place " + id, box(), from, until, pick(0, 0, 120_000)));
  }

  private String box() {
    double west = 10 + random.nextDouble(0.004);
    double south = 45 + random.nextDouble(0.004);
    double side = random.nextDouble(0.001, 0.003);
    return new GeometryFactory()
        .toGeometry(new Envelope(west, west + side, south, south + side))
        .toText();
  }

  /** Before the first epoch. */
  void turnFlowsOn() {
    flows = List.of(FlowChange.first(Zoning.ofTiles(bounds, 200), List.of(1, 2, 3)));
    geography = geography();
  }

  private Geography geography() {
    Grid grid = PARAMETERS.grid(rules());
    return new Geography(
        rules(),
        grid,
        PARAMETERS.motions(),
        new PlaceIndex(epochs, List.copyOf(places)),
        new ExcludedGround(grid, exclusions),
        FlowSchedule.of(flows, new TimeZones("UTC", List.of()), places, grid));
  }

  private Rules rules() {
    return new Rules(Rules.CURRENT, bounds, 50, 1, carry);
  }

  private ScanContext context(int share, Set<Integer> faulty, Map<Integer, Long> vouched) {
    List<Doubt> doubts = new ArrayList<>();
    vouched.forEach(
        (sender, time) -> doubts.add(new Doubt(sender, time, pick(0, 7), random.nextBoolean())));
    Terms terms =
        new Terms(
            epoch,
            rules(),
            1,
            share,
            faulty.stream().mapToInt(Integer::intValue).toArray(),
            random.nextInt(150) == 0,
            keepsShed,
            Math.min(share, leastBefore),
            new Doubts(doubts),
            crowding);
    return new ScanContext(terms, epochs, geography, past);
  }

  private boolean changes() {
    return random.nextInt(calm) == 0;
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
