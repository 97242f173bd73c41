package throng.proxy.phones;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.catalog.Geography;
import throng.proxy.memory.BufferPool;
import throng.proxy.places.PlaceIndex;
import throng.proxy.wire.Doubts;
import throng.proxy.wire.Doubts.Doubt;
import throng.proxy.wire.ProxyProtocol.Terms;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.TileCounts;

/** What one shard's scans charge to each sender, under the default carry of three epochs. */
class LastSenderTest {
  private static final int SHARD = 3;
  private static final int A = 1;
  private static final int B = 2;
  private static final int LATITUDE = 450_500_000;
  private static final int LONGITUDE = 100_500_000;
  private static final int HOUR = 360;
  private static final long[] PHONES =
      new Random(1).longs().filter(phone -> Shards.of(phone) == SHARD).limit(1000).toArray();

  private final BufferPool pool = new BufferPool(Runnable::run);
  private final List<HeldParcel> parcels = new ArrayList<>();
  private Parameters parameters = within(new Bounds(10, 45, 10.1, 45.1));
  private Geography geography = geography();
  private Doubts doubts = Doubts.NONE;
  private int admitted = Shedding.ALL;
  private int crowding;
  private long epoch = 1000;
  private PhoneTable table;
  private ScanCounts counts;

  @Test
  void aPhoneIsMissingForOneEpochIfItsSenderVouches() {
    report(A, 0, 100);
    pass(4);
    assertThat(of(A).ranOut()).isEqualTo(100);
    assertThat(counts.ranOut()).usingRecursiveComparison().isEqualTo(inTown(100));
    pass(1);
    assertThat(counts.senders()).isEmpty();
  }

  @Test
  void itStaysMissingUntilItsSenderVouchesForTheMomentThatItRanOut() {
    long ranOut = parameters.epochs().startMillis(epoch) + 30_000;
    report(A, 0, 100);
    report(B, 100, 130);
    doubt(A, Doubts.NEVER);
    pass(20);
    assertThat(counts.senders()).extracting(SenderCount::sender).containsExactly(A);
    doubt(A, ranOut - 1);
    pass(1);
    assertThat(ground().missing()).usingRecursiveComparison().isEqualTo(inTown(100));
    doubt(A, ranOut);
    pass(1);
    assertThat(of(A).missing()).isZero();
  }

  @Test
  void aQuietSendersPhonesAreFoundWhileTheyStand() {
    report(A, 0, 100);
    report(B, 100, 130);
    pass(1);
    doubt(A, Doubts.NEVER);
    report(B, 0, 40);
    pass(1);
    assertThat(ground().standing()).usingRecursiveComparison().isEqualTo(inTown(60));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void standingAndMissingPhonesPassToTheSenderThatBringsThem(int silence) {
    report(A, 0, 100);
    doubt(A, Doubts.NEVER);
    pass(silence);
    report(B, 30, 110);
    pass(1);
    assertThat(of(A).departed()).isEqualTo(70);
    assertThat(of(A).phones() + of(A).missing()).isEqualTo(30);
    assertThat(of(B))
        .extracting(SenderCount::phones, SenderCount::gained, SenderCount::newcomers)
        .containsExactly(80L, 70L, 10L);
  }

  @Test
  void lateRowsMarkTheirPhonesForACarry() {
    send(A, 0, 100, -60_000);
    pass(3);
    assertThat(counts.marked()).usingRecursiveComparison().isEqualTo(inTown(100));
    report(A, 0, 30);
    pass(1);
    assertThat(of(A))
        .extracting(SenderCount::phones, SenderCount::marked, SenderCount::newcomers)
        .containsExactly(30L, 70L, 0L);
    pass(1);
    assertThat(of(A).marked()).isZero();
  }

  /** The hour may also pass with no epoch at all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAnHourOnlyASumIsLeftAndItOutlastsACopyAndAWiderArea(boolean gap) {
    report(A, 0, 100);
    pass(1);
    doubt(A, parameters.epochs().startMillis(epoch));
    epoch += gap ? 5 * HOUR : 0;
    pass(gap ? 1 : HOUR + 3);
    assertThat(table.size()).isZero();
    table = table.image().toTable(pool);
    parameters = within(new Bounds(9, 44, 11, 46));
    geography = geography();
    pass(2);
    assertThat(ground().missing()).usingRecursiveComparison().isEqualTo(inTown(100));
    doubts = Doubts.NONE;
    pass(1);
    assertThat(counts.senders()).isEmpty();
  }

  @Test
  void missingPhonesAreCountedAgainWhenSheddingEnds() {
    report(A, 0, 1000);
    doubt(A, Doubts.NEVER);
    pass(10);
    admitted = Shedding.ALL / 4;
    pass(10);
    assertThat(of(A).missing()).isBetween(200L, 300L);
    admitted = Shedding.ALL;
    pass(1);
    assertThat(of(A).missing()).isEqualTo(1000);
  }

  @Test
  void aPhoneThatCameBackIsStillExpectedAfterTenGoodReports() {
    report(A, 0, 5);
    pass(6);
    for (int each = 0; each <= 10; each++) {
      report(A, 0, 5);
      pass(1);
    }
    pass(5);
    assertThat(counts.lapsed()).usingRecursiveComparison().isEqualTo(inTown(5));
    pass(4);
    assertThat(of(A).lapsed()).isZero();
  }

  /** There is room for the brief ones alone, though they were heard longer ago. */
  @Test
  void phonesThatLivedForACarryAreEvictedBeforeBrieferOnes() {
    report(B, 900, 980);
    for (int each = 0; each < 15; each++) {
      report(A, 0, each < 5 ? 800 : 400);
      pass(1);
      assertThat(counts.forgot()).isFalse();
    }
    assertThat(table.size()).isBetween(400 + 80, 400 + 108);
    report(B, 900, 980);
    pass(1);
    assertThat(of(B).returned()).isEqualTo(80);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void fullTablesKeepNoPhoneThatIsOffAndTellIfOneWasBrief(int reports) {
    crowding = Terms.ROOM_PARTS;
    for (int each = 0; each < reports; each++) {
      report(A, 0, 100);
      pass(1);
    }
    pass(4);
    assertThat(table.size()).isZero();
    assertThat(counts.forgot()).isEqualTo(reports == 1);
  }

  private void doubt(int sender, long throughMillis) {
    doubts = new Doubts(List.of(new Doubt(sender, throughMillis, 0, true)));
  }

  /** Some phones report as the next epoch starts. */
  private void report(int sender, int from, int until) {
    send(sender, from, until, 0);
  }

  private void send(int sender, int from, int until, int time) {
    Rows rows = new Rows(new byte[(until - from) * Rows.BYTES]);
    for (int row = 0; row < rows.size(); row++) {
      rows.set(row, PHONES[from + row], LATITUDE, LONGITUDE, 0, 0, time);
    }
    Parcel parcel = new Parcel((long) sender << Integer.SIZE, 0, SHARD, rows.bytes());
    parcels.add(HeldParcel.keep(parcel, pool.arena()));
  }

  private void pass(int epochs) {
    for (int each = 0; each < epochs; each++) {
      Rules rules = geography.rules();
      Terms terms =
          new Terms(
              epoch++, rules, 1, admitted, new int[0], false, false, admitted, doubts, crowding);
      EpochScanner.Output output =
          new EpochScanner(pool)
              .scan(
                  new ScanContext(terms, parameters.epochs(), geography),
                  List.of(new EpochScanner.Input(SHARD, table, List.copyOf(parcels))),
                  true);
      table = output.shards().get(0).table();
      counts = output.counts();
      parcels.clear();
    }
  }

  private SenderCount of(int sender) {
    return SenderCount.sum(
        sender, counts.senders().stream().filter(each -> each.sender() == sender).toList());
  }

  private ScanCounts.Ground ground() {
    return counts.grounds().get(0);
  }

  private TileCounts inTown(int phones) {
    Grid grid = geography.grid();
    return TileCounts.of(Map.of(grid.tileOfCell(grid.cellAt(LONGITUDE, LATITUDE)), phones));
  }

  private static Parameters within(Bounds bounds) {
    return Parameters.defaults(bounds, ClockSource.WALL);
  }

  private Geography geography() {
    Rules rules = parameters.initialRules();
    return new Geography(
        rules,
        parameters.grid(rules),
        parameters.motions(),
        new PlaceIndex(parameters.epochs(), List.of()));
  }
}
