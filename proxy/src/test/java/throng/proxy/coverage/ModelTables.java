package throng.proxy.coverage;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.EpochCoverage;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Headcount;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.model.Rules;
import throng.model.VaguePhones;
import throng.proxy.catalog.Geography;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerState;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.EpochScanner;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.PhoneTable;
import throng.proxy.phones.ScanContext;
import throng.proxy.places.PlaceIndex;
import throng.proxy.sealing.EpochDraft;
import throng.proxy.sealing.TalliedEpoch;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.UnnamedRows;

/**
 * The real scan of one shard and the real judging of its sources, with no proxy around them. It has
 * two towns, one of the even phones and one of the odd.
 */
final class ModelTables {
  static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.2, 45.1), ClockSource.WALL).withHoldback(0);
  static final int PHONES = 16_000;

  private static final Rules RULES = PARAMETERS.initialRules();
  static final long CARRY_MILLIS = RULES.carryMillis();

  private static final Grid GRID = PARAMETERS.grid(RULES);
  private static final Geography GEOGRAPHY =
      new Geography(
          RULES, GRID, PARAMETERS.motions(), new PlaceIndex(PARAMETERS.epochs(), List.of()));
  private static final Catalog CATALOG = new Catalog(1, List.of(), List.of(), List.of(), List.of());
  private static final int LATITUDE = 450_500_000;
  private static final int[] LONGITUDES = {100_100_000, 101_900_000};
  private static final long[] HASHES =
      new Random(0).longs().filter(hash -> Shards.of(hash) == 0).limit(PHONES).toArray();

  final List<ModelFeed> feeds = new ArrayList<>();

  private final EpochScanner scanner = new EpochScanner(new BufferPool(Runnable::run));
  private final long[] newest = new long[PHONES];
  private final BitSet heardOf = new BitSet();
  private final List<Decision> decisions = new ArrayList<>();
  private @Nullable PhoneTable table;
  private long upSince;

  /** What an epoch says of one town. */
  record Town(int counted, double coverage) {}

  /** The earliest report that stands in an epoch. */
  static long oldest(long epoch) {
    return PARAMETERS.epochs().referenceMillis(epoch) - CARRY_MILLIS;
  }

  /** All proxies restart, and keep their ledger. */
  void restart(long epoch) {
    table = null;
    upSince = epoch;
    Arrays.fill(newest, 0);
  }

  /** Whether a report or a notice of a phone has reached these tables. */
  boolean heardOf(int phone) {
    return heardOf.get(phone);
  }

  List<Town> seal(long epoch) {
    EpochDraft draft =
        new EpochDraft(epoch, Shedding.ALL, PARAMETERS, CATALOG, ledger(), false, true);
    TalliedEpoch tallied = scan(draft);
    MissingPhones missing =
        new MissingPhones(draft, LastMemory.of(draft), List.of(inventory(epoch)), tallied, 1);
    int[] standing = new int[2];
    long oldest = oldest(epoch);
    for (int phone = 0; phone < PHONES; phone++) {
      standing[phone % 2] += newest[phone] >= oldest ? 1 : 0;
    }
    Map<Integer, Integer> present = Map.of(tile(0), standing[0], tile(1), standing[1]);
    TileNoise noise =
        new TileNoise(new Holdback(new byte[32], RULES.holdback()), GRID, RULES.k(), epoch);
    DarkTiles dark = new DarkTiles(draft, GRID, noise, missing, present);
    Manifest manifest =
        draft.manifest(
            Map.of(),
            new EpochTotals.V2(RULES, 0, RULES.k(), 0, EpochCoverage.FULL),
            new Headcount(epoch, tallied.phones()));
    decisions.add(
        new Decision(
            manifest,
            tallied.shards(),
            1,
            draft.before().failing(),
            missing.failing(),
            ImmutableIntArray.of(),
            false,
            true,
            dark.memory()));
    List<Town> towns = new ArrayList<>();
    for (int town = 0; town < 2; town++) {
      int counted = present.get(tile(town));
      double lacking = dark.missingByTile().getOrDefault(tile(town), 0.0);
      double coverage = lacking < RULES.k() ? 1 : counted / (counted + lacking);
      towns.add(new Town(counted, missing.known() ? coverage : Double.NaN));
    }
    return towns;
  }

  private LedgerState ledger() {
    List<Decision> recent =
        decisions.subList(Math.max(0, decisions.size() - LedgerState.RECENT), decisions.size());
    Manifest last = recent.isEmpty() ? null : Lists.reverse(recent).get(0).manifest();
    return new LedgerState(CATALOG, last, List.copyOf(recent), List.of(), false);
  }

  private TalliedEpoch scan(EpochDraft draft) {
    List<HeldParcel> parcels = new ArrayList<>();
    for (ModelFeed feed : feeds) {
      for (List<ModelFeed.Row> some : Lists.partition(feed.rows(draft.epoch()), 4096)) {
        parcels.add(new HeldParcel(feed.feed(), parcels.size(), encode(some)));
      }
    }
    PhoneTable base = table;
    EpochScanner.Output output =
        scanner.scan(
            new ScanContext(draft.terms(), PARAMETERS.epochs(), GEOGRAPHY),
            List.of(new EpochScanner.Input(0, base, parcels)),
            false);
    table = output.shards().get(0).table();
    if (base != null) {
      base.free();
    }
    Decision.Shard shard =
        new Decision.Shard(
            1, base == null ? Decision.NONE : 1, 1, output.shards().get(0).phones(), List.of());
    return new TalliedEpoch(List.of(shard), Map.of(), output.sources(), VaguePhones.NONE);
  }

  private ByteBuffer encode(List<ModelFeed.Row> some) {
    Rows rows = new Rows(new byte[some.size() * Rows.BYTES]);
    for (int i = 0; i < some.size(); i++) {
      ModelFeed.Row row = some.get(i);
      int phone = row.phone();
      int age = row.ageMillis();
      rows.set(
          i, HASHES[phone], LATITUDE, LONGITUDES[phone % 2], age >>> 16, (char) age, row.rowTime());
      heardOf.set(phone);
      if (!Rows.isNotice(row.rowTime())) {
        newest[phone] = Math.max(newest[phone], row.timeMillis());
      }
    }
    return ByteBuffer.wrap(rows.bytes()).order(ByteOrder.LITTLE_ENDIAN);
  }

  private Inventory inventory(long epoch) {
    return new Inventory(
        epoch,
        new long[0],
        new int[0],
        new long[0],
        List.of(),
        Set.of(),
        1,
        List.of(),
        0,
        0,
        false,
        false,
        true,
        Map.of(),
        feeds.stream().flatMap(feed -> feed.progress(epoch, upSince).stream()).toList(),
        List.of(),
        feeds.stream()
            .map(feed -> new UnnamedRows(feed.source, epoch, feed.unnamed(epoch)))
            .toList());
  }

  private static int tile(int town) {
    return GRID.tileOfCell(GRID.cellAt(LONGITUDES[town], LATITUDE));
  }
}
