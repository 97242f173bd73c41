package throng.proxy.phones;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.wire.Label;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.cloak.flows.FlowCloak;
import throng.cloak.flows.FlowTally;
import throng.index.area.ExcludedGround;
import throng.index.zones.TimeZones;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.FlowChange;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Rules;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;
import throng.model.flows.LegKind;
import throng.model.flows.ZoneTree;
import throng.proxy.catalog.Geography;
import throng.proxy.flows.FlowSchedule;
import throng.proxy.memory.BufferPool;
import throng.proxy.places.PlaceIndex;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.ProxyProtocol.Terms;

/**
 * Seeded days whose true legs are known, through one shard's real tables with no noise: long
 * commutes, night rides, outages and a redrawn station. Flows are turned on at noon, and minutes
 * count from then.
 */
class TrueLegsTest {
  private static final int SHARD = 5;
  private static final long FEED = 1L << 32;
  private static final long NOON = 20_000L * Epochs.SLOTS_PER_DAY + 144;
  private static final int MIDNIGHT = 12 * 60;
  private static final int DAY = 24 * 60;
  private static final int MINUTES = MIDNIGHT + DAY + 6 * 60;
  private static final Epochs EPOCHS = new Epochs(30_000);
  private static final Bounds BOUNDS = new Bounds(10, 45, 10.2, 45.02);
  private static final Rules RULES = new Rules(Rules.CURRENT, BOUNDS, 20, 0, 90_000);
  private static final Parameters PARAMETERS = Parameters.defaults(BOUNDS, ClockSource.FEED);
  private static final Grid GRID = PARAMETERS.grid(RULES);
  private static final long[] PHONES =
      LongStream.iterate(1, id -> id + 1).filter(id -> Shards.of(id) == SHARD).limit(80).toArray();

  /** Each itinerary is counted so often, which gives its legs a median. */
  private static final int CROWD = 150;

  /** Place n is in the middle of zone n. The stations come first, and then the venues. */
  private static final int STATIONS = 12;

  private static final int PLACES = STATIONS + 4;
  private static final int ZONES = 20;
  private static final Zoning ZONING = Zoning.of(new ZoneGrid(10, 45, 0.01, 0.02, ZONES, 1));
  private static final ZoneTree TREE = new ZoneTree(ZONING);
  private static final int[] STATION_STAYS = {0, 60_000, 90_000};
  private static final int[] VENUE_STAYS = {0, 90_000, 20 * 60_000, 60 * 60_000};

  /** Where a phone is for a minute. */
  private record Spot(int zone, boolean inPlace, boolean moving, boolean silent) {}

  /** A leg's hour and pair. */
  private record Cell(int hour, long pair) {}

  private record Stop(int place, int from, int until) {}

  private final List<List<Spot>> itineraries = new ArrayList<>();
  private final Multiset<Cell> legs = HashMultiset.create();
  private final ListMultimap<Cell, Integer> visits = ArrayListMultimap.create();

  /** The visits that may have been logged as an outage began, when the hour is not complete. */
  private final Set<Cell> cutShort = new HashSet<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void noLimitMovesALegOrShortensAStay(int seed) {
    plan(seed);
    Multiset<Cell> counted = HashMultiset.create();
    int longStays = 0;
    for (Stored stored : replay(seed, epoch -> false)) {
      Cell cell = stored.cell;
      if (LegKind.of(cell.pair) != LegKind.VISIT) {
        counted.add(cell, stored.row.stored() / CROWD);
      } else if (!cutShort.contains(cell)) {
        List<Integer> lengths = visits.get(cell);
        assertThat(stored.row.stored() / CROWD).as("%s", cell).isLessThanOrEqualTo(lengths.size());
        longStays += Collections.min(lengths) > 5 * 60 ? 1 : 0;
        assertThat(DurationBins.seconds(stored.row.median()) / 60.0)
            .as("%s", cell)
            .isBetween(0.93 * Collections.min(lengths) - 1, 1.07 * Collections.max(lengths) + 1);
      }
    }

    assertThat(legs.size()).isGreaterThan(200);
    assertThat(longStays).isPositive();
    assertThat(counted).containsExactlyInAnyOrderElementsOf(legs);
  }

  /** Whether a point is shared goes by the other phones there. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPhonesLegsAreTheSameAtPointsThatOthersShare(int seed) {
    plan(seed);
    Random random = new Random(seed);

    assertThat(replay(seed, epoch -> epoch / 50 % 2 == 0 || random.nextBoolean()))
        .isNotEmpty()
        .isEqualTo(replay(seed, epoch -> false));
  }

  @Test
  @ExpectedToFail("est-84: no bound allows for the legs that a phone's ration drops")
  void everyTrueNumberIsWithinItsBounds() {
    plan(1);
    Multiset<Cell> most = HashMultiset.create();
    replay(1, epoch -> false).forEach(stored -> most.add(stored.cell, stored.row.stored() / CROWD));

    assertThat(visits.keys().entrySet())
        .filteredOn(each -> each.getElement().hour >= MIDNIGHT / 60)
        .allMatch(each -> each.getCount() <= most.count(each.getElement()));
  }

  private void plan(int seed) {
    Random random = new Random(seed);
    for (int i = 0; i < PHONES.length / 2; i++) {
      List<Spot> day = new ArrayList<>();
      Set<Long> pairs = new HashSet<>();
      Spot at = new Spot(1 + random.nextInt(ZONES), false, false, false);
      day.addAll(Collections.nCopies(random.nextInt(MIDNIGHT - 200, MIDNIGHT), at));
      // Four trips in any 24 hours, of different pairs, are within the ration of legs.
      while (day.size() < MINUTES - 14 * 60) {
        at = travel(random, day, at, pairs);
      }
      day.addAll(Collections.nCopies(MINUTES, at));
      itineraries.add(day);
    }
  }

  /** Adds a ride and the stay after it, and gives where that is. */
  private Spot travel(Random random, List<Spot> day, Spot origin, Set<Long> pairs) {
    int first = 1 + random.nextInt(STATIONS);
    int last = 1 + random.nextInt(STATIONS);
    int zone = STATIONS + 1 + random.nextInt(ZONES - STATIONS);
    Spot end = new Spot(zone, zone <= PLACES, false, false);
    int from = FlowPairs.place(origin.inPlace ? origin.zone : first);
    int to = FlowPairs.place(end.inPlace ? zone : last);
    List<Long> own =
        new ArrayList<>(
            List.of(
                FlowPairs.of(origin.zone, zone),
                FlowPairs.of(origin.zone, to),
                FlowPairs.of(from, to)));
    if (!origin.inPlace) {
      own.add(FlowPairs.of(origin.zone, from));
    }
    if (first == last || zone == origin.zone || !Collections.disjoint(own, pairs)) {
      return origin;
    }
    pairs.addAll(own);
    int start = day.size();
    List<Stop> stops = new ArrayList<>();
    if (origin.inPlace) {
      stops.add(new Stop(origin.zone, arrival(day), start));
    }
    int between = random.nextBoolean() ? 2 : 200 / (Math.abs(last - first) + 2) - 4;
    for (int station = first; ; station += Integer.signum(last - first)) {
      day.addAll(Collections.nCopies(between, new Spot(station, false, true, false)));
      stops.add(new Stop(station, day.size(), day.size() + 4));
      day.addAll(Collections.nCopies(4, new Spot(station, true, false, false)));
      if (station == last) {
        break;
      }
    }
    day.addAll(Collections.nCopies(between, new Spot(zone, false, true, false)));
    // No trip ends on the hour, where half a sweep would decide which it is in.
    while ((day.size() + 2) % 60 < 4) {
      day.add(new Spot(zone, false, true, false));
    }
    int came = day.size();
    if (came >= MIDNIGHT) {
      own.forEach(pair -> legs.add(new Cell(came / 60, TREE.pairAt(FlowLevel.GROUP, pair))));
    }
    stops.forEach(
        stop ->
            visits.put(
                new Cell(stop.until / 60, FlowPairs.visit(stop.place)), stop.until - stop.from));
    day.addAll(Collections.nCopies(random.nextInt(6 * 60, 10 * 60), end));
    int outage = came + random.nextInt(70, 200);
    for (int minute = outage, length = random.nextBoolean() ? 6 : 100; length > 0; length--) {
      day.set(minute++, new Spot(zone, end.inPlace, false, true));
    }
    if (end.inPlace) {
      cutShort.add(new Cell(outage / 60, FlowPairs.visit(zone)));
      cutShort.add(new Cell((outage + 2) / 60, FlowPairs.visit(zone)));
    }
    return end;
  }

  /** When the stay with which a day ends began. */
  private static int arrival(List<Spot> day) {
    int minute = day.size();
    while (!day.get(minute - 1).moving) {
      minute--;
    }
    return minute;
  }

  private record Stored(Cell cell, FlowRow row) {}

  /** The hours' tables of groups. */
  private List<Stored> replay(int seed, LongPredicate shared) {
    BufferPool pool = new BufferPool(Runnable::run);
    EpochScanner scanner = new EpochScanner(pool);
    Geography geography = geography(new Random(seed));
    // Under odd seeds, nobody vouches for the silent phones.
    Doubts doubts =
        seed % 2 == 0
            ? Doubts.NONE
            : new Doubts(
                List.of(new Doubts.Doubt(Label.NONE.firstSender(FEED), Doubts.NEVER, 0, false)));
    PhoneTable table = scanner.emptyTable();
    List<Stored> stored = new ArrayList<>();
    for (int step = 0; step < 2 * MINUTES; step++) {
      long epoch = NOON * EPOCHS.perSlot() + step;
      Terms terms =
          new Terms(
              epoch,
              RULES,
              1,
              Shedding.ALL,
              new int[0],
              false,
              false,
              Shedding.ALL,
              doubts,
              0,
              Build.newestVersion());
      List<HeldParcel> parcels =
          step % 2 == 0 ? reports(step / 2, shared.test(epoch), pool) : List.of();
      table =
          scanner
              .scan(
                  new ScanContext(terms, EPOCHS, geography),
                  List.of(new EpochScanner.Input(SHARD, table, parcels)),
                  false)
              .shards()
              .get(0)
              .table();
      table.keep();
      if (step % 120 == 50 && step > 2 * MIDNIGHT + 120) {
        read(table, geography.flows(), step / 120 - 1, stored);
        table = table.image().toTable(pool);
      }
    }
    return stored;
  }

  private static void read(PhoneTable table, FlowSchedule schedule, int hour, List<Stored> into) {
    FlowPeriod period = new FlowPeriod(NOON + 12L * hour, NOON + 12L * hour + 12, false);
    List<FlowTally> parts = FlowTally.parts();
    for (int i = 0; i < CROWD / 2; i++) {
      table.keptLegs().orElseThrow().count(schedule, period, parts);
    }
    for (FlowTally part : parts) {
      for (FlowRow row : FlowCloak.apply(new FlowRules(1, 0), Holdback.NONE, period, part)) {
        if (row.level() == FlowLevel.GROUP) {
          long pair =
              FlowPairs.of(
                  firstDrawing(FlowPairs.origin(row.pair())),
                  firstDrawing(FlowPairs.destination(row.pair())));
          into.add(new Stored(new Cell(hour, pair), row));
        }
      }
    }
  }

  private static int firstDrawing(int end) {
    return FlowPairs.placeId(end) > PLACES ? end - PLACES : end;
  }

  private List<HeldParcel> reports(int minute, boolean shared, BufferPool pool) {
    Rows rows = new Rows(new byte[Rows.BYTES * PHONES.length]);
    int size = 0;
    for (int i = 0; i < PHONES.length; i++) {
      Spot spot = itineraries.get(i / 2).get(minute);
      double longitude = middle(spot.zone) + (spot.inPlace ? 0 : 0.004);
      int latitude = spot.moving ? 450_190_000 - minute % 2 * 5_000 : 450_100_000;
      int heading = shared && !spot.moving ? Rows.SHARED_POINT : 0;
      if (!spot.silent) {
        rows.set(
            size++, PHONES[i], latitude, Rows.units(longitude), spot.moving ? 100 : 0, heading, 0);
      }
    }
    byte[] bytes = Arrays.copyOf(rows.bytes(), size * Rows.BYTES);
    return List.of(HeldParcel.keep(new Parcel(FEED, 0, SHARD, bytes), pool.arena()));
  }

  /** Half of the places are redrawn on the first day. */
  private static Geography geography(Random random) {
    List<Place> places = new ArrayList<>();
    List<Integer> marked = new ArrayList<>();
    long redrawn = NOON + (MIDNIGHT + random.nextInt(6 * 60, 20 * 60)) / 5;
    for (int id = 1; id <= PLACES; id++) {
      int stay = id <= STATIONS ? STATION_STAYS[random.nextInt(3)] : VENUE_STAYS[id - STATIONS - 1];
      long until = random.nextBoolean() ? redrawn : Place.FOREVER;
      places.add(new Place(id, "place " + id, around(id, 0.002), Place.ALWAYS, until, stay));
      if (until == redrawn) {
        places.add(
            new Place(
                id + PLACES, "place " + id, around(id, 0.0021), redrawn, Place.FOREVER, stay));
      }
      marked.add(id);
    }
    List<FlowChange> changes =
        List.of(
            new FlowChange(NOON, true, ZONING, marked),
            new FlowChange(
                redrawn,
                null,
                null,
                places.stream()
                    .filter(place -> place.countedIn(redrawn))
                    .map(Place::id)
                    .sorted()
                    .toList()));
    return new Geography(
        RULES,
        GRID,
        PARAMETERS.motions(),
        new PlaceIndex(EPOCHS, Parameters.DEFAULT_MIN_CELL, RULES.carryMillis(), places),
        new ExcludedGround(GRID, List.of()),
        FlowSchedule.of(changes, new TimeZones("UTC", List.of()), places, GRID));
  }

  private static double middle(int zone) {
    return 10 + (zone - 0.5) / 100;
  }

  private static String around(int zone, double reach) {
    return "POLYGON ((%1$s 45.005, %2$s 45.005, %2$s 45.015, %1$s 45.015, %1$s 45.005))"
        .formatted(middle(zone) - reach, middle(zone) + reach);
  }
}
