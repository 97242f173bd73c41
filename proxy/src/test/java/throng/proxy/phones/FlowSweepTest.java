package throng.proxy.phones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Verdict;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.cloak.flows.BlindSpell;
import throng.cloak.flows.FlowCloak;
import throng.cloak.flows.FlowTally;
import throng.index.area.ExcludedGround;
import throng.index.zones.TimeZones;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.ClockSource;
import throng.model.Exclusion;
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
import throng.proxy.catalog.Geography;
import throng.proxy.flows.FlowSchedule;
import throng.proxy.flows.ShardLegs;
import throng.proxy.memory.BufferPool;
import throng.proxy.places.PlaceIndex;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.ProxyProtocol.Terms;

/** From reports to rows with no noise, through one shard's real tables. All is on one parallel. */
class FlowSweepTest {
  private static final int SHARD = 5;
  private static final long MIDNIGHT = 20_000L * 288;
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.2, 45.02), ClockSource.WALL);
  private static final Rules RULES = PARAMETERS.initialRules();
  private static final Grid GRID = PARAMETERS.grid(RULES);
  private static final long[] PHONES =
      LongStream.iterate(1, id -> id + 1).filter(id -> Shards.of(id) == SHARD).limit(160).toArray();
  private static final FlowPeriod DAY = new FlowPeriod(MIDNIGHT, MIDNIGHT + 288, true);

  /** Zone n has the longitudes from 10 + (n - 1) / 100. */
  private static final FlowChange ON =
      new FlowChange(
          MIDNIGHT - 12, true, Zoning.of(new ZoneGrid(10, 45, 0.01, 0.02, 20, 1)), List.of(1, 2));

  private static final double HOME = 10.005;
  private static final double QUAY = 10.025;
  private static final double KIOSK = 10.045;
  private static final double STADIUM = 10.085;
  private static final double CLINIC = 10.125;
  private static final double SILENT = -1;
  private static final List<Place> PLACES =
      List.of(
          new Place(1, "Quay", around(QUAY), Place.ALWAYS, Place.FOREVER, 60_000),
          new Place(2, "Stadium", around(STADIUM), Place.ALWAYS, Place.FOREVER),
          new Place(3, "Kiosk", around(KIOSK), Place.ALWAYS, Place.FOREVER));

  private final BufferPool pool = new BufferPool(Runnable::run);
  private final EpochScanner scanner = new EpochScanner(pool);
  private Geography geography = geography(List.of(ON));
  private PhoneTable table;
  private int admitted = Shedding.ALL;
  private boolean forgetsVisitors;
  private int heading;
  private int version = Build.newestVersion();
  private long epoch = (MIDNIGHT - 6) * 30;

  @Test
  void whileFlowsAreOffATableHasNothingOfThem() {
    geography = geography(List.of());
    stay(20, HOME);

    assertThat(legs(table)).isEmpty();
    assertThat(table.image().flows()).isEmpty();
  }

  @Test
  void aRideToTheMatchGivesEveryKindOfLeg() {
    stay(35, HOME);
    ride(4, 10.015);
    stay(8, QUAY);
    stay(2, KIOSK);
    ride(4, 10.065);
    stay(32, STADIUM);
    ride(2, 10.1);
    int quay = FlowPairs.place(1);
    int stadium = FlowPairs.place(2);

    assertThat(rows(DAY))
        .extracting(FlowRow::pair, FlowRow::stored, FlowRow::median)
        .containsExactlyInAnyOrder(
            tuple(FlowPairs.of(1, 9), 160, DurationBins.of(18 * 60)),
            tuple(FlowPairs.of(1, quay), 160, DurationBins.NONE),
            tuple(FlowPairs.of(1, stadium), 160, DurationBins.NONE),
            tuple(FlowPairs.of(quay, stadium), 160, DurationBins.of(6 * 60)));
    assertThat(rows(hour(0)))
        .filteredOn(row -> FlowPairs.origin(row.pair()) == FlowPairs.NO_ORIGIN)
        .extracting(FlowRow::pair, FlowRow::stored, FlowRow::median)
        .containsExactlyInAnyOrder(
            tuple(FlowPairs.visit(1), 160, DurationBins.of(8 * 60)),
            tuple(FlowPairs.visit(2), 160, DurationBins.of(32 * 60)));
    assertThat(rows(hour(0)))
        .filteredOn(row -> row.level() == FlowLevel.REGION)
        .extracting(FlowRow::pair)
        .containsExactlyInAnyOrder(
            FlowPairs.of(1, 2), FlowPairs.of(1, quay), FlowPairs.of(1, stadium));
    assertThat(rows(hour(1))).isEmpty();
  }

  @Test
  void noTripBeginsEndsOrPausesLongAtExcludedGroundOrOutside() {
    stay(35, HOME);
    stay(20, CLINIC);
    stay(20, 10.145);
    stay(1, 10.3);
    stay(19, SILENT);
    stay(20, 10.165);
    assertThat(rows(DAY)).isEmpty();
    stay(20, HOME);

    assertThat(rows(DAY)).extracting(FlowRow::pair).containsExactly(FlowPairs.of(17, 1));
  }

  @Test
  void aRationOutlastsThePhonesEntryAndEndsAtMidnight() {
    stay(30, HOME);
    for (int round = 0; round < 3; round++) {
      stay(20, HOME);
      stay(20, 10.145);
      epoch += 400;
      stay(1, SILENT);
      assertThat(table.size()).isZero();
    }
    assertThat(rows(DAY)).extracting(FlowRow::stored).containsExactly(2 * 160, 2 * 160);

    epoch = DAY.untilSlot() * 30;
    stay(20, HOME);
    stay(20, 10.145);
    assertThat(rows(new FlowPeriod(MIDNIGHT + 288, MIDNIGHT + 576, true)))
        .extracting(FlowRow::stored)
        .containsExactly(160);
    assertThat(rows(DAY)).hasSize(2);
    epoch += 3 * 360;
    stay(1, HOME);
    assertThat(rows(DAY)).as("a day's log is forgotten").isEmpty();
  }

  @Test
  void aTripThatIsKnownAfterItsHourHasClosedIsInNoTable() {
    stay(85, HOME);
    stay(10, 10.145);
    epoch += 6 * 17;
    stay(20, 10.145);
    assertThat(rows(DAY)).isEmpty();
    stay(20, HOME);

    assertThat(rows(DAY)).extracting(FlowRow::pair).containsExactly(FlowPairs.of(15, 1));
  }

  @Test
  void changesHoldFromMidnightAndAllIsFreedOnceTheLastDayHasClosed() {
    geography = geography(List.of(ON, new FlowChange(MIDNIGHT + 1, false, null, null)));
    epoch = (MIDNIGHT - 12) * 30;
    stay(20, 10.145);
    stay(60, HOME);
    stay(20, 10.165);
    assertThat(rows(new FlowPeriod(MIDNIGHT - 288, MIDNIGHT, true))).isEmpty();
    epoch = (DAY.untilSlot() + 30) * 30;
    stay(1, HOME);
    assertThat(rows(DAY)).extracting(FlowRow::pair).containsExactly(FlowPairs.of(1, 17));
    epoch += 6 * 30;
    stay(1, HOME);

    assertThat(legs(table)).isEmpty();
  }

  @Test
  void aPhoneWhoseEntryIsEvictedStillMakesItsTrip() {
    stay(35, HOME);
    stay(10, SILENT);
    assertThat(table.size()).isLessThan(PHONES.length / 4);
    stay(20, 10.145);

    assertThat(rows(DAY)).extracting(FlowRow::stored).containsExactly(160);
  }

  @Test
  void aMedianFallsBetweenTheWholeMinutesThatWereSeen() {
    stay(35, HOME);
    for (int minute = 0; minute < 4; minute++) {
      Map<Long, Double> reports = new HashMap<>();
      for (int i = 0; i < PHONES.length; i++) {
        reports.put(PHONES[i], minute < (i % 5 < 3 ? 2 : 3) ? QUAY : HOME);
      }
      for (long end = epoch + 6; epoch < end; epoch++) {
        table = scan(table, reports, 0);
      }
    }

    assertThat(rows(hour(0)))
        .as("three in five stay for two minutes, and the others for three")
        .extracting(FlowRow::pair, FlowRow::median)
        .containsExactly(tuple(FlowPairs.visit(1), DurationBins.of(140)));
  }

  @Test
  void aVisitThatBeganBeforeTheFirstMidnightCounts() {
    stay(40, STADIUM);
    ride(2, 10.1);

    assertThat(rows(hour(0)))
        .extracting(FlowRow::pair, FlowRow::median)
        .containsExactly(tuple(FlowPairs.visit(2), DurationBins.of(40 * 60)));
    assertThat(geography.flows().addsPlacesShortlyBefore(hour(3))).isTrue();
    assertThat(geography.flows().addsPlacesShortlyBefore(hour(4))).isFalse();
  }

  @Test
  void noCellOrPlaceCountsAPhoneAtASharedPoint() {
    stay(35, STADIUM);
    assertThat(table.visits().tally().present(2)).isEqualTo(160);

    heading = Rows.SHARED_POINT;
    stay(5, STADIUM);
    EpochScanner.Scanned shared = scan(table, parcels(Map.of(PHONES[0], STADIUM), 0));
    long[] verdicts = new long[16];
    shared.outcomes().rule(new BitSet(), verdicts);

    assertThat(verdicts[Verdict.INACCURATE.code()]).isOne();
    assertThat(shared.vague().withoutPosition()).isEqualTo(160);
    assertThat(shared.table().visits().tally().present(2)).isZero();
  }

  @Test
  void aLongOutageIsKeptForTheDwellTimesThatReachBackToIt() {
    long began = epoch * 10_000;
    stay(5, STADIUM);
    epoch += 6 * 14;
    stay(1, STADIUM);
    epoch += 6 * 30;
    stay(1, STADIUM);

    assertThat(legs(table.image().toTable(pool)).orElseThrow().blind())
        .containsExactly(
            BlindSpell.before(began), new BlindSpell(began + 20 * 60_000, began + 50 * 60_000));
  }

  @Test
  @ExpectedToFail(
      value = "leak-48: a phone that tips the proxies into shedding changes others' legs",
      withExceptions = AssertionError.class)
  void theShareThatIsShedChangesNoLeg() {
    stay(35, HOME);
    admitted = Shedding.ALL / 2;
    stay(4, QUAY);
    admitted = Shedding.ALL;
    stay(20, STADIUM);

    assertThat(rows(DAY))
        .extracting(FlowRow::pair, FlowRow::stored)
        .contains(tuple(FlowPairs.of(1, FlowPairs.place(1)), 160));
  }

  @Test
  @ExpectedToFail(
      value = "est-82: a last stop that one report shows gives its leg to the stop before",
      withExceptions = AssertionError.class)
  void aLastStopThatMayHaveBeenAVisitGivesItsLegToNoOther() {
    assertThat(legsOfARideThatEndsAt(QUAY))
        .containsExactlyInAnyOrder(FlowPairs.of(1, 15), FlowPairs.of(1, FlowPairs.place(2)));
  }

  @Test
  @ExpectedToFail(
      value = "est-82: a last stop that no report shows gives its leg to the stop before",
      withExceptions = AssertionError.class)
  void aLastStopBetweenTwoReportsGivesItsLegToNoOther() {
    assertThat(legsOfARideThatEndsAt(SILENT))
        .doesNotContain(FlowPairs.of(FlowPairs.place(2), FlowPairs.place(3)));
  }

  @Test
  void aPlaceThatItOnlyPassesLastDropsNoLeg() {
    assertThat(legsOfARideThatEndsAt(QUAY))
        .contains(FlowPairs.of(FlowPairs.place(2), FlowPairs.place(3)));
  }

  /** Its last stop is the quay, for just its {@code min_stay}, and is reported as given. */
  private List<Long> legsOfARideThatEndsAt(double reported) {
    geography =
        geography(List.of(new FlowChange(MIDNIGHT - 12, true, ON.zoning(), List.of(1, 2, 3))));
    stay(35, HOME);
    stay(3, STADIUM);
    stay(3, KIOSK);
    stay(1, reported);
    stay(20, 10.145);
    return rows(DAY).stream().map(FlowRow::pair).toList();
  }

  @Test
  void aTripMayPassExcludedGroundAndTheOutside() {
    stay(35, HOME);
    ride(3, CLINIC);
    ride(3, 10.3);
    stay(20, 10.145);

    assertThat(rows(DAY)).extracting(FlowRow::pair).containsExactly(FlowPairs.of(1, 15));
  }

  @Test
  void absentPhonesAreForgottenAfterEightHours() {
    stay(20, HOME);
    epoch += 7 * 360;
    stay(12, SILENT);
    assertThat(legs(table).orElseThrow().bytes()).isPositive();

    epoch += 360;
    stay(12, SILENT);
    assertThat(legs(table).orElseThrow().bytes()).isZero();
  }

  @Test
  void aLogBeginsAfreshOnlyIfForgettingTheVisitorsFreedTooLittle() {
    stay(45, HOME);
    stay(20, 10.145);
    forgetsVisitors = true;
    table = scan(table, Map.of(), 0);
    epoch++;
    forgetsVisitors = false;
    stay(1, 10.145);
    assertThat(rows(DAY)).as("though it outweighs them").hasSize(1);

    forgetsVisitors = true;
    table = scan(table, Map.of(), 0);

    assertThat(rows(DAY)).isEmpty();
    assertThat(legs(table).orElseThrow().sinceMillis()).isEqualTo(epoch * 10_000);
  }

  @Test
  void aRideThatIsUnderWayAsTheUpgradeFinishesKeepsItsPlaces() {
    version = 0;
    stay(35, HOME);
    stay(4, QUAY);
    ride(4, 10.065);
    stay(5, STADIUM);
    version = Build.VERSION_8;
    stay(27, STADIUM);
    table = table.image().toTable(pool);
    ride(2, 10.1);

    assertThat(rows(hour(0)))
        .extracting(FlowRow::pair, FlowRow::median)
        .contains(
            tuple(FlowPairs.of(FlowPairs.place(1), FlowPairs.place(2)), DurationBins.of(4 * 60)),
            tuple(FlowPairs.visit(2), DurationBins.of(32 * 60)));
  }

  @Test
  void beforeVersion8ALogThatOutweighsTheVisitorsBeginsAfresh() {
    version = 0;
    stay(35, HOME);
    stay(20, 10.145);
    assertThat(rows(DAY)).hasSize(1);
    long began = epoch;

    forgetsVisitors = true;
    stay(1, 10.145);

    assertThat(rows(DAY)).isEmpty();
    assertThat(legs(table).orElseThrow().sinceMillis()).isEqualTo(began * 10_000);
  }

  /**
   * What the proof of privacy needs. A crowd's table evicts phones, moves entries and is copied,
   * and its standby rests. A table of eight phones has room for all that are off.
   */
  @Test
  void noPhoneChangesAnothersLegsOnEitherHolder() {
    double[] spots = {HOME, QUAY, STADIUM, 10.145, 10.165, CLINIC, SILENT, SILENT, SILENT, SILENT};
    for (int seed = 0; seed < 3; seed++) {
      Random random = new Random(seed);
      double[] where = new double[64];
      Arrays.fill(where, HOME);
      PhoneTable[] apart = new PhoneTable[where.length / 8];
      table = scanner.emptyTable();
      PhoneTable standby = scanner.emptyTable();
      int followed = 0;
      for (epoch = MIDNIGHT * 30; epoch < (MIDNIGHT + 60) * 30; epoch++) {
        admitted = epoch % 500 < 20 ? Shedding.ALL / 2 : Shedding.ALL;
        Map<Long, Double> reports = new TreeMap<>();
        for (int group = 0; group < apart.length; group++) {
          Map<Long, Double> some = new TreeMap<>();
          for (int i = 8 * group; i < 8 * group + 8; i++) {
            where[i] = random.nextInt(130) == 0 ? spots[random.nextInt(spots.length)] : where[i];
            some.put(PHONES[i], where[i]);
          }
          apart[group] = scan(apart[group], some, 0);
          reports.putAll(some);
        }
        if (random.nextInt(20) == 0) {
          scan(table, Map.of(PHONES[100], HOME, PHONES[1], CLINIC), 0);
        }
        table = random.nextInt(50) == 0 ? table.image().toTable(pool) : table;
        List<HeldParcel> parcels = parcels(reports, 0);
        EpochScanner.Scanned made = scan(table, parcels);
        table = made.table();
        Optional<Journal> journal =
            scanner.keep(List.of(made), index -> true, new BitSet()).shards().get(0).journal();
        if (journal.isPresent() && random.nextInt(100) > 0) {
          EpochScanner.Input input = new EpochScanner.Input(SHARD, standby, parcels);
          standby = scanner.follow(context(), input, journal.get()).shard().table();
          followed++;
        } else {
          standby = scan(standby, parcels).table();
        }
      }

      assertThat(followed).isGreaterThan(1000);
      for (FlowPeriod period : List.of(DAY, hour(1), hour(2), hour(3))) {
        List<byte[]> expected = tally(period, apart).stream().map(FlowTally::encode).toList();
        assertThat(expected).as("seed %d", seed).anyMatch(bytes -> bytes.length > 0);
        for (PhoneTable holder : List.of(table, standby)) {
          assertThat(tally(period, holder).stream().map(FlowTally::encode))
              .as("seed %d", seed)
              .containsExactlyElementsOf(expected);
        }
      }
    }
  }

  private void stay(int minutes, double longitude) {
    report(minutes, longitude, 0);
  }

  private void ride(int minutes, double longitude) {
    report(minutes, longitude, 1000);
  }

  private void report(int minutes, double longitude, int speed) {
    Map<Long, Double> reports = new HashMap<>();
    Arrays.stream(PHONES).forEach(phone -> reports.put(phone, longitude));
    for (long end = epoch + 6L * minutes; epoch < end; epoch++) {
      table = scan(table, reports, speed);
    }
  }

  private PhoneTable scan(PhoneTable base, Map<Long, Double> reports, int speed) {
    return scan(base, parcels(reports, speed)).table();
  }

  private List<HeldParcel> parcels(Map<Long, Double> reports, int speed) {
    List<Long> phones = reports.keySet().stream().filter(id -> reports.get(id) != SILENT).toList();
    Rows rows = new Rows(new byte[Rows.BYTES * phones.size()]);
    for (int row = 0; row < phones.size(); row++) {
      rows.set(
          row,
          phones.get(row),
          450_100_000,
          Rows.units(reports.get(phones.get(row))),
          speed,
          heading,
          0);
    }
    return phones.isEmpty()
        ? List.of()
        : List.of(HeldParcel.keep(new Parcel(1L << 32, 0, SHARD, rows.bytes()), pool.arena()));
  }

  private EpochScanner.Scanned scan(PhoneTable base, List<HeldParcel> parcels) {
    return scanner
        .scan(context(), List.of(new EpochScanner.Input(SHARD, base, parcels)), false)
        .shards()
        .get(0);
  }

  private ScanContext context() {
    Terms terms =
        new Terms(
            epoch,
            RULES,
            1,
            admitted,
            new int[0],
            forgetsVisitors,
            false,
            admitted,
            Doubts.NONE,
            0,
            version);
    return new ScanContext(terms, PARAMETERS.epochs(), geography);
  }

  private List<FlowTally> tally(FlowPeriod period, PhoneTable... tables) {
    List<FlowTally> parts = FlowTally.parts();
    for (PhoneTable each : tables) {
      legs(each).orElseThrow().count(geography.flows(), period, parts);
    }
    return parts;
  }

  private static Optional<ShardLegs> legs(PhoneTable of) {
    of.keep();
    return of.keptLegs();
  }

  private List<FlowRow> rows(FlowPeriod period) {
    List<FlowRow> rows = new ArrayList<>();
    for (FlowTally part : tally(period, table)) {
      rows.addAll(FlowCloak.apply(new FlowRules(1, 0), Holdback.NONE, period, part));
    }
    return rows;
  }

  private static FlowPeriod hour(int number) {
    return new FlowPeriod(MIDNIGHT + 12L * number, MIDNIGHT + 12L * number + 12, false);
  }

  private static Geography geography(List<FlowChange> changes) {
    return new Geography(
        RULES,
        GRID,
        PARAMETERS.motions(),
        new PlaceIndex(PARAMETERS.epochs(), PLACES),
        new ExcludedGround(
            GRID, List.of(new Exclusion(1, "Clinic", around(CLINIC), Place.ALWAYS, Place.FOREVER))),
        FlowSchedule.of(changes, new TimeZones("UTC", List.of()), PLACES, GRID));
  }

  private static String around(double longitude) {
    return "POLYGON ((%1$s 45.005, %2$s 45.005, %2$s 45.015, %1$s 45.015, %1$s 45.005))"
        .formatted(longitude - 0.002, longitude + 0.002);
  }
}
