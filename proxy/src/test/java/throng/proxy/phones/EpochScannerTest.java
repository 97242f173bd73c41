package throng.proxy.phones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol.Ruling;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.cloak.CellTally;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.catalog.Geography;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount;
import throng.proxy.memory.MemoryAccount.Use;
import throng.proxy.places.PlaceIndex;
import throng.proxy.wire.ProxyProtocol.Terms;

/** Holds the sorted merge to a plain map of each phone's newest report. */
class EpochScannerTest {
  private static final int SHARD = 5;
  private static final long FEED = 1;
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.1, 45.1), ClockSource.WALL);
  private static final Rules RULES = PARAMETERS.initialRules();
  private static final Grid GRID = PARAMETERS.grid(RULES);
  private static final Geography GEOGRAPHY =
      new Geography(
          RULES, GRID, PARAMETERS.motions(), new PlaceIndex(PARAMETERS.epochs(), List.of()));

  private final BufferPool pool = new BufferPool(Runnable::run);
  private final EpochScanner scanner = new EpochScanner(pool);

  private record Row(long phone, long epoch, int sequence, int row, long time, int latitude) {}

  @Test
  void eachPhonesNewestReportWinsInWhateverOrderParcelsCame() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      long[] phones =
          random
              .longs()
              .filter(phone -> Shards.of(phone) == SHARD)
              .limit(1 + random.nextInt(1 << random.nextInt(16)))
              .toArray();
      Map<Long, Row> newest = new HashMap<>();
      PhoneTable table = null;
      for (long epoch = 1000; epoch < 1008; epoch += 1 + random.nextInt(2)) {
        long oldest = epoch * 10_000 + 5000 - RULES.carryMillis();
        newest.values().removeIf(row -> row.time < oldest);
        List<Row> rows = new ArrayList<>();
        BufferPool.Arena arena = pool.arena();
        List<HeldParcel> parcels = new ArrayList<>();
        for (int left = 1 + random.nextInt(6); left > 0; left--) {
          parcels.add(HeldParcel.keep(parcel(random, phones, epoch, parcels.size(), rows), arena));
        }
        rows.stream()
            .filter(row -> row.time >= oldest)
            .forEach(
                row ->
                    newest.merge(row.phone, row, (old, next) -> next.time > old.time ? next : old));
        Collections.shuffle(parcels, random);

        ScanContext context =
            new ScanContext(
                new Terms(epoch, RULES, 1, Shedding.ALL, new int[0]),
                PARAMETERS.epochs(),
                GEOGRAPHY);
        EpochScanner.Output output =
            scanner.scan(context, List.of(new EpochScanner.Input(SHARD, table, parcels)), true);

        EpochScanner.Scanned scanned = output.shards().get(0);
        assertThat(scanned.phones()).as("seed %d", seed).isEqualTo(newest.size());
        assertTallies(output, newest);
        assertThat(exceptions(scanned))
            .as("seed %d", seed)
            .isEqualTo(exceptions(rows, newest, oldest));
        arena.release();
        if (table != null) {
          table.free();
        }
        table = scanned.table();
      }
      table.free();
    }
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void aSmallShardsMemoryGoesByItsPhones() {
    long[] phones =
        new Random(1).longs().filter(phone -> Shards.of(phone) == SHARD).limit(3000).toArray();
    Rows rows = new Rows(new byte[phones.length * Rows.BYTES]);
    for (int row = 0; row < phones.length; row++) {
      rows.set(row, phones[row], 450_500_000, 100_500_000, 0, 0, 0);
    }
    HeldParcel parcel =
        new HeldParcel(FEED, 0, ByteBuffer.wrap(rows.bytes()).order(ByteOrder.LITTLE_ENDIAN));
    scanner.scan(
        new ScanContext(
            new Terms(1000, RULES, 1, Shedding.ALL, new int[0]), PARAMETERS.epochs(), GEOGRAPHY),
        List.of(new EpochScanner.Input(SHARD, null, List.of(parcel))),
        true);

    assertThat(pool.usedBytes()).isBetween(85L * phones.length, 110L * phones.length);
  }

  @Test
  void sheddingTakesNoUndoLog() {
    PhoneTable full = scan(1000, Shedding.ALL, null, movers(50_000));
    full.keep();
    long before = pool.usedBytes();

    PhoneTable shed = scan(1001, Shedding.ALL / 100, full, List.of());

    assertThat(pool.usedBytes() - before).isLessThan(before / 20);
    shed.keep();
    assertThat(pool.usedBytes()).isLessThan(before / 20);
  }

  @Test
  void aPhoneTakesWhatTheAccountsLimitAllowsIt() {
    // So many fill an index.
    int phones = (1 << 16) - PhoneBatch.SIZE;
    PhoneTable table = scan(1000, Shedding.ALL, null, movers(phones));
    table.keep();
    assertThat(pool.usedBytes())
        .isCloseTo((long) phones * MemoryAccount.TABLE_BYTES_A_PHONE, withinPercentage(1));

    scan(1001, Shedding.ALL, table, List.of());

    assertThat(pool.account().bytes(Use.SCANS))
        .isBetween(0L, phones * (MemoryAccount.SCAN_BYTES_A_PHONE + 1L));
  }

  @Test
  void aNewPhoneTakesANoteALinkAndAChangeOfItsCell() {
    int phones = 1 << 16;
    PhoneTable table = scan(1000, Shedding.ALL, null, movers(phones / 2));
    table.keep();
    ScanContext context =
        new ScanContext(
            new Terms(1001, RULES, 1, Shedding.ALL, new int[0]), PARAMETERS.epochs(), GEOGRAPHY);
    List<HeldParcel> parcels = movers(phones / 2 + phones);
    parcels = parcels.subList(phones / 2 / Parcel.MAX_ROWS, parcels.size());

    scanner.prepare(context, List.of(new EpochScanner.Input(SHARD, table, parcels)), 0, false);

    assertThat(pool.account().bytes(Use.SCANS)).isCloseTo(phones * 24L, withinPercentage(5));
  }

  @Test
  void onePhonesRowsAreNotReadWithoutRoom() {
    long phone = movers(1).get(0).word(0, 0);
    List<HeldParcel> parcels = new ArrayList<>();
    for (int sequence = 0; sequence < 25; sequence++) {
      Rows rows = new Rows(new byte[Parcel.MAX_ROWS * Rows.BYTES]);
      for (int row = 0; row < rows.size(); row++) {
        rows.set(row, phone, 450_500_000, 100_500_000, 0, 0, -row);
      }
      parcels.add(
          new HeldParcel(
              FEED, sequence, ByteBuffer.wrap(rows.bytes()).order(ByteOrder.LITTLE_ENDIAN)));
    }
    ScanContext context =
        new ScanContext(
            new Terms(1000, RULES, 1, Shedding.ALL, new int[0]), PARAMETERS.epochs(), GEOGRAPHY);
    List<EpochScanner.Input> inputs = List.of(new EpochScanner.Input(SHARD, null, parcels));
    BufferPool small = new BufferPool(new MemoryAccount(8 << 20), Runnable::run);

    assertThat(new EpochScanner(small).scan(context, inputs, true).shards()).isEmpty();
    assertThat(small.usedBytes()).isZero();
    assertThat(scanner.scan(context, inputs, true).shards()).hasSize(1);
  }

  private PhoneTable scan(long epoch, int admitted, PhoneTable base, List<HeldParcel> parcels) {
    ScanContext context =
        new ScanContext(
            new Terms(epoch, RULES, 1, admitted, new int[0]), PARAMETERS.epochs(), GEOGRAPHY);
    return scanner
        .scan(context, List.of(new EpochScanner.Input(SHARD, base, parcels)), true)
        .shards()
        .get(0)
        .table();
  }

  private static List<HeldParcel> movers(int count) {
    PrimitiveIterator.OfLong phones =
        new Random(1).longs().filter(phone -> Shards.of(phone) == SHARD).iterator();
    List<HeldParcel> parcels = new ArrayList<>();
    for (int left = count; left > 0; left -= Parcel.MAX_ROWS) {
      Rows rows = new Rows(new byte[Math.min(left, Parcel.MAX_ROWS) * Rows.BYTES]);
      for (int row = 0; row < rows.size(); row++) {
        rows.set(row, phones.nextLong(), 450_500_000, 100_500_000, 200, 0, 0);
      }
      parcels.add(
          new HeldParcel(
              FEED, parcels.size(), ByteBuffer.wrap(rows.bytes()).order(ByteOrder.LITTLE_ENDIAN)));
    }
    return parcels;
  }

  /** Times are whole seconds, so that many are equal. */
  private static Parcel parcel(
      Random random, long[] phones, long epoch, int sequence, List<Row> all) {
    Rows rows = new Rows(new byte[(1 + random.nextInt(Parcel.MAX_ROWS)) * Rows.BYTES]);
    for (int row = 0; row < rows.size(); row++) {
      long phone = phones[random.nextInt(phones.length)];
      int time = 1000 * random.nextInt(-28, 10);
      int latitude = 450_000_000 + random.nextInt(1_000_000);
      rows.set(row, phone, latitude, 100_500_000, 0, 0, time);
      all.add(new Row(phone, epoch, sequence, row, epoch * 10_000 + time, latitude));
    }
    return new Parcel(FEED, sequence, SHARD, rows.bytes());
  }

  private static void assertTallies(EpochScanner.Output output, Map<Long, Row> newest) {
    long[] keys =
        newest.values().stream()
            .mapToLong(row -> CellTally.key(GRID.cellAt(100_500_000, row.latitude), Motions.STILL))
            .toArray();
    Map<Integer, CellTally> expected = CellTally.byPartition(GRID, keys, keys.length);
    assertThat(output.tallies().keySet()).isEqualTo(expected.keySet());
    expected.forEach(
        (partition, tally) -> assertThat(output.tallies().get(partition)).isEqualTo(tally.bytes()));
  }

  private static int[] exceptions(EpochScanner.Scanned scanned) {
    BitSet everyTile = new BitSet();
    everyTile.set(0, GRID.tiles());
    Ruling ruling = scanned.outcomes().rule(everyTile, new long[Verdict.values().length]).get(FEED);
    return ruling.exceptions();
  }

  private static int[] exceptions(List<Row> rows, Map<Long, Row> newest, long oldest) {
    return rows.stream()
        .filter(row -> !row.equals(newest.get(row.phone)))
        .flatMapToInt(
            row ->
                IntStream.of(
                    row.sequence,
                    row.row,
                    (row.time < oldest ? Verdict.LATE : Verdict.DUPLICATE).code()))
        .toArray();
  }
}
