package throng.proxy.phones;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Rules;
import throng.proxy.catalog.Geography;
import throng.proxy.memory.BufferPool;
import throng.proxy.places.PlaceIndex;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.Doubts.Doubt;
import throng.proxy.wire.ProxyProtocol.Terms;
import throng.proxy.wire.SenderCount;

/** What a scan remembers of one phone, whose sender vouches for nothing. */
class SilentPhonesTest {
  private static final long PHONE = 7;
  private static final int SHARD = Shards.of(PHONE);
  private static final int SOURCE = 1;
  private static final int LATITUDE = 450_500_000;
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.1, 45.1), ClockSource.WALL);

  private final BufferPool pool = new BufferPool(Runnable::run);
  private Rules rules = PARAMETERS.initialRules();
  private List<Place> places = List.of();
  private int[] failing = {SOURCE};
  private LongSupplier vouched = () -> Doubts.NEVER;
  private PhoneTable table;
  private long epoch = 1000;

  private record Found(int counted, long absent) {
    static final Found COUNTED = new Found(1, 0);
    static final Found MISSING = new Found(0, 1);
  }

  @Test
  void aPhoneWhoseLastFixesWerePoorIsMissedWhereItLastWas() {
    scan(LATITUDE);
    scan(Rows.NO_POSITION);
    scan(Rows.NO_POSITION);

    assertThat(LongStream.range(0, 5).mapToObj(each -> scan()))
        .containsExactly(Found.COUNTED, Found.COUNTED, Found.MISSING, Found.MISSING, Found.MISSING);
  }

  @Test
  void aMissingPhoneStaysMissingWhenTheCarryIsRaised() {
    scan(LATITUDE);
    LongStream.range(0, 9).forEach(each -> scan());
    rules = PARAMETERS.withCarry(300_000).initialRules();

    assertThat(LongStream.range(0, 40).mapToObj(each -> scan())).containsOnly(Found.MISSING);
  }

  @Test
  void aPhoneWithNoGoodFixForAnHourIsMissed() {
    scan(LATITUDE);
    LongStream.range(0, 370).forEach(each -> scan(Rows.NO_POSITION));

    assertThat(LongStream.range(0, 4).mapToObj(each -> scan())).endsWith(Found.MISSING);
  }

  /** A place bridges a phone's own silence, also if its sender always lags a little. */
  @ParameterizedTest
  @CsvSource({"25, 0", "15, 1", "0, 1"})
  void aStoppedSendersPhoneIsNotBothMissingAndPresent(int secondsBehind, int present) {
    String hall = "POLYGON ((10.04 45.04, 10.06 45.04, 10.06 45.06, 10.04 45.06, 10.04 45.04))";
    places = List.of(new Place(1, "Hall", hall, Place.ALWAYS, Place.FOREVER));
    vouched = () -> PARAMETERS.epochs().referenceMillis(epoch) - 1000L * secondsBehind;
    scan(LATITUDE);
    assertThat(LongStream.range(0, 2).mapToObj(each -> scan())).containsOnly(Found.COUNTED);
    assertThat(table.visits().tally().present(1)).isOne();

    for (int silent = 0; silent < 5; silent++) {
      assertThat(scan().counted()).isZero();
      assertThat(table.visits().tally().present(1)).isEqualTo(present);
    }
    scan(LATITUDE);

    assertThat(table.visits().tally().present(1)).isOne();
  }

  /** Its source fails for so many of the 40 epochs of silence. */
  @ParameterizedTest
  @CsvSource({"6, 40, 1", "6, 30, 0", "6, 0, 0", "2, 40, 0"})
  void onlyAProvedStayOutlastsAFailureOfItsSource(int stayed, int fails, int presentAfter) {
    String hall = "POLYGON ((10.04 45.04, 10.06 45.04, 10.06 45.06, 10.04 45.06, 10.04 45.04))";
    places = List.of(new Place(1, "Hall", hall, Place.ALWAYS, Place.FOREVER, 300_000));
    LongStream.range(0, 6L * stayed).forEach(each -> scan(LATITUDE));
    LongStream.range(0, fails).forEach(each -> scan());
    long lastFault = epoch - 1;
    failing = new int[0];
    LongStream.range(fails, 40).forEach(each -> scan());
    assertThat(table.visits().tally().lastFault()).isEqualTo(lastFault);
    assertThat(table.visits().tally().present(1)).isZero();

    scan(LATITUDE);

    assertThat(table.visits().tally().present(1)).isEqualTo(presentAfter);
  }

  /**
   * The times that docs/guides/exclusions.md gives for a phone that has opted out, from its last
   * report.
   */
  @ParameterizedTest
  @CsvSource({"1080, true", "1250, false", "1439, false"})
  void aPhoneThatIsNoLongerSentIsForgotten(long last, boolean sourceFails) {
    String hall = "POLYGON ((10.04 45.04, 10.06 45.04, 10.06 45.06, 10.04 45.06, 10.04 45.04))";
    places = List.of(new Place(1, "Hall", hall, Place.ALWAYS, Place.FOREVER));
    failing = sourceFails ? failing : new int[0];
    epoch = last;
    scan(LATITUDE);
    assertThat(LongStream.range(0, 3).mapToObj(each -> scan().counted())).endsWith(0);
    LongStream.range(3, 15).forEach(each -> scan());
    assertThat(table.visits().tally().present(1)).isZero();
    LongStream.range(15, 363).forEach(each -> scan());
    assertThat(table.size()).isZero();
    assertThat(table.visits().visitorBytes()).isPositive();

    for (int hours = 2; hours <= 26; hours++) {
      epoch = last + 360L * hours;
      scan();
    }
    assertThat(table.visits().visitorBytes()).isZero();
  }

  /** Scans the next epoch, with a report from its start for each latitude. */
  private Found scan(int... latitudes) {
    List<HeldParcel> parcels = List.of();
    for (int latitude : latitudes) {
      Rows rows = new Rows(new byte[Rows.BYTES]);
      rows.set(0, PHONE, latitude, 100_500_000, 0, 0, 0);
      Parcel parcel = new Parcel((long) SOURCE << Integer.SIZE, 0, SHARD, rows.bytes());
      parcels = List.of(HeldParcel.keep(parcel, pool.arena()));
    }
    Doubts doubts =
        new Doubts(
            IntStream.of(failing)
                .mapToObj(id -> new Doubt(id, vouched.getAsLong(), 0, false))
                .toList());
    ScanContext context =
        new ScanContext(
            new Terms(
                epoch++, rules, 1, Shedding.ALL, failing, false, false, Shedding.ALL, doubts, 0),
            PARAMETERS.epochs(),
            new Geography(
                rules,
                PARAMETERS.grid(rules),
                PARAMETERS.motions(),
                new PlaceIndex(PARAMETERS.epochs(), places)));
    EpochScanner.Output output =
        new EpochScanner(pool)
            .scan(context, List.of(new EpochScanner.Input(SHARD, table, parcels)), true);
    table = output.shards().get(0).table();
    return new Found(
        output.shards().get(0).phones(),
        output.counts().senders().stream().mapToLong(SenderCount::missing).sum());
  }
}
