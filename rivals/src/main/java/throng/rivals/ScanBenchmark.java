package throng.rivals;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import throng.city.City;
import throng.city.Fix;
import throng.city.RoughPhones;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.catalog.Geography;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.EpochScanner;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.PhoneTable;
import throng.proxy.phones.ScanContext;
import throng.proxy.places.PlaceIndex;
import throng.proxy.wire.ProxyProtocol.Terms;

/**
 * What a holder's scan costs for each phone, on rough phones, beside a {@link PhoneHashTable} that
 * only keeps the newest report. Arguments: a city and its phones, such as {@code country
 * 100000000}.
 */
public final class ScanBenchmark {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int EPOCHS = 10;
  private static final int TASK_PHONES = 3_000_000;

  private ScanBenchmark() {}

  public static void main(String[] args) {
    City city = City.valueOf(args[0].toUpperCase(Locale.ROOT));
    int phones = Integer.parseInt(args[1]);
    Parameters parameters = Parameters.defaults(city.bounds(), ClockSource.WALL);
    Epochs epochs = parameters.epochs();
    Rules rules = parameters.initialRules();
    Geography geography =
        new Geography(
            rules,
            parameters.grid(rules),
            parameters.motions(),
            new PlaceIndex(epochs, city.places()));
    RoughPhones rough =
        new RoughPhones(new Simulation(city, Scenario.RUSH, 1, phones, START_MILLIS), epochs);
    int shards = (int) Math.min(Shards.COUNT / 5, 1 + (long) TASK_PHONES * Shards.COUNT / phones);
    List<int[]> members =
        IntStream.range(0, shards)
            .mapToObj(
                shard ->
                    IntStream.range(0, phones)
                        .filter(phone -> Shards.of(hash(phone)) == shard)
                        .toArray())
            .toList();
    BufferPool pool = new BufferPool(Runnable::run);
    EpochScanner scanner = new EpochScanner(pool);
    PhoneTable[] tables = new PhoneTable[shards];
    List<PhoneHashTable> rivals =
        members.stream().map(each -> new PhoneHashTable(each.length)).toList();

    System.out.println(
        "| Epoch | Phones | Standby, ns a phone | Tallier | A hash table's updates alone |\n|---|---|---|---|---|");
    for (long epoch = epochs.at(START_MILLIS), end = epoch + EPOCHS; epoch < end; epoch++) {
      BufferPool.Arena arena = pool.arena();
      List<EpochScanner.Input> inputs = new ArrayList<>();
      for (int shard = 0; shard < shards; shard++) {
        inputs.add(
            new EpochScanner.Input(
                shard, tables[shard], parcels(rough, members.get(shard), shard, epoch, arena)));
      }
      ScanContext context =
          new ScanContext(new Terms(epoch, rules, 1, Shedding.ALL, new int[0]), epochs, geography);
      long start = cpuNanos();
      EpochScanner.Output standby = scanner.scan(context, inputs, false);
      long stoodBy = cpuNanos();
      EpochScanner.Output tallied = scanner.scan(context, inputs, true);
      long done = cpuNanos();
      for (EpochScanner.Input input : inputs) {
        rivals.get(input.shard()).update(epochs.startMillis(epoch) - START_MILLIS, input.parcels());
      }
      double counted = tallied.shards().stream().mapToInt(EpochScanner.Scanned::phones).sum();
      System.out.printf(
          "| %d | %.0f | %.0f | %.0f | %.0f |%n",
          EPOCHS + epoch - end,
          counted,
          (stoodBy - start) / counted,
          (done - stoodBy) / counted,
          (cpuNanos() - done) / counted);
      standby.shards().forEach(each -> each.table().free());
      Arrays.stream(tables).filter(Objects::nonNull).forEach(PhoneTable::free);
      Arrays.setAll(tables, shard -> tallied.shards().get(shard).table());
      arena.release();
    }
  }

  /** The reports that arrive in an epoch. */
  private static List<HeldParcel> parcels(
      RoughPhones rough, int[] phones, int shard, long epoch, BufferPool.Arena arena) {
    List<HeldParcel> parcels = new ArrayList<>();
    Rows rows = new Rows(new byte[Parcel.MAX_ROWS * Rows.BYTES]);
    Fix fix = new Fix();
    int size = 0;
    for (long tick = epoch - 2; tick <= epoch + 1; tick++) {
      for (int phone : phones) {
        long arrival = rough.arrivalMillis(phone, tick);
        if (arrival != RoughPhones.NEVER && rough.epochs().at(arrival) == epoch) {
          rough.report(phone, tick, fix);
          int latitude =
              rough.isPoor(phone, tick) ? Rows.NO_POSITION : (int) (fix.latitude() * 1e7);
          int time = (int) (fix.timeMillis() - rough.epochs().startMillis(epoch));
          rows.set(
              size++,
              hash(phone),
              latitude,
              (int) (fix.longitude() * 1e7),
              (int) (fix.speed() * 100),
              (int) (fix.heading() * 100),
              time);
          if (size == Parcel.MAX_ROWS) {
            parcels.add(HeldParcel.keep(new Parcel(1, parcels.size(), shard, rows.bytes()), arena));
            size = 0;
          }
        }
      }
    }
    parcels.add(
        HeldParcel.keep(
            new Parcel(1, parcels.size(), shard, Arrays.copyOf(rows.bytes(), size * Rows.BYTES)),
            arena));
    return parcels;
  }

  private static long hash(int phone) {
    return HashCommon.murmurHash3(phone + 1L);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
