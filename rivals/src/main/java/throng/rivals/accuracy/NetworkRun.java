package throng.rivals.accuracy;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.city.Fix;
import throng.city.NetworkEvents;
import throng.client.Report;
import throng.client.cells.CellPlan;
import throng.client.wire.CoarseFix;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.cloak.CellTally;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.catalog.Geography;
import throng.proxy.memory.BufferPool;
import throng.proxy.phones.EpochScanner;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.PhoneTable;
import throng.proxy.phones.ScanContext;
import throng.proxy.places.PlaceIndex;
import throng.proxy.wire.ProxyProtocol.Terms;

/**
 * A network's events, through the proxies' own scan with an hour's carry. It begins an hour before
 * the simulation does. To save time, each scan takes a minute's events.
 */
public final class NetworkRun {
  public static final int EPOCHS_A_LOOK = 6;
  private static final Epochs EPOCHS = Population.EPOCHS;

  /** One epoch's tally, and where the phones really were in its middle. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  public record Look(long epoch, long[] keys, double[] longitudes, double[] latitudes) {}

  private final NetworkEvents events;
  private final Parameters parameters;
  private final Geography geography;
  private final int[] phones;
  private final IntArrayList[] ofShard = new IntArrayList[Shards.COUNT];
  private final BufferPool pool = new BufferPool(Runnable::run);
  private final EpochScanner scanner = new EpochScanner(pool);
  private final @Nullable PhoneTable[] tables = new PhoneTable[Shards.COUNT];
  private final @Nullable CellPlan plan;
  private long epoch;

  /**
   * Follows only some of the phones; one that is listed again has another keyed hash. Its first
   * look is at {@code firstEpoch}.
   */
  public NetworkRun(NetworkEvents events, int[] phones, Parameters parameters, long firstEpoch) {
    this(events, null, phones, parameters, firstEpoch);
  }

  /** With a plan, every event names only its cell. */
  NetworkRun(
      NetworkEvents events,
      @Nullable CellPlan plan,
      int[] phones,
      Parameters parameters,
      long firstEpoch) {
    this.plan = plan;
    this.phones = phones;
    this.parameters = parameters;
    Rules rules = parameters.withCarry(Parameters.MAX_CARRY_MILLIS).initialRules();
    geography =
        new Geography(
            rules, parameters.grid(rules), parameters.motions(), new PlaceIndex(EPOCHS, List.of()));
    this.events = events;
    Arrays.setAll(ofShard, shard -> new IntArrayList());
    IntStream.range(0, phones.length).forEach(at -> ofShard[Shards.of(id(at))].add(at));
    epoch = firstEpoch - EPOCHS.at(rules.carryMillis());
    while (epoch + EPOCHS_A_LOOK < firstEpoch) {
      scan(false);
    }
  }

  public Look next() {
    LongArrayList keys = new LongArrayList(phones.length);
    for (EpochScanner.Output output : scan(true)) {
      output.tallies().values().forEach(bytes -> addKeys(new CellTally(bytes), keys));
    }
    Look look =
        new Look(epoch, keys.toLongArray(), new double[phones.length], new double[phones.length]);
    Fix fix = new Fix();
    for (int i = 0; i < phones.length; i++) {
      events.simulation().locate(phones[i], EPOCHS.referenceMillis(epoch), fix);
      look.longitudes[i] = fix.longitude();
      look.latitudes[i] = fix.latitude();
    }
    return look;
  }

  private static void addKeys(CellTally tally, LongArrayList keys) {
    tally.forEach(
        (cell, motion, users) -> {
          for (int i = 0; i < users; i++) {
            keys.add(CellTally.key(cell, motion));
          }
        });
  }

  private List<EpochScanner.Output> scan(boolean tally) {
    epoch += EPOCHS_A_LOOK;
    ScanContext context =
        new ScanContext(
            new Terms(epoch, geography.rules(), 1, Shedding.ALL, new int[0]), EPOCHS, geography);
    return IntStream.range(0, Shards.COUNT)
        .parallel()
        .filter(shard -> !ofShard[shard].isEmpty())
        .mapToObj(shard -> scan(context, shard, tally))
        .toList();
  }

  private EpochScanner.Output scan(ScanContext context, int shard, boolean tally) {
    byte[] rows = rows(shard);
    PhoneTable before = tables[shard];
    List<HeldParcel> parcels = new ArrayList<>();
    for (int at = 0, most = Parcel.MAX_ROWS * Rows.BYTES; at < rows.length; at += most) {
      ByteBuffer some = ByteBuffer.wrap(rows, at, Math.min(most, rows.length - at)).slice();
      parcels.add(new HeldParcel(1, parcels.size(), some.order(ByteOrder.LITTLE_ENDIAN)));
    }
    EpochScanner.Output output =
        scanner.scan(context, List.of(new EpochScanner.Input(shard, before, parcels)), tally);
    tables[shard] = output.shards().get(0).table();
    if (before != null) {
      before.free();
    }
    return output;
  }

  /** The events that have arrived since the last scan, but before this epoch's end. */
  private byte[] rows(int shard) {
    long end = EPOCHS.endMillis(epoch);
    long from = EPOCHS.endMillis(epoch - EPOCHS_A_LOOK);
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    Rows row = new Rows(new byte[Rows.BYTES]);
    Fix fix = new Fix();
    for (int at : ofShard[shard]) {
      int phone = phones[at];
      for (long tick = EPOCHS.at(from - events.maxTransitMillis()); tick <= epoch; tick++) {
        long arrival = events.arrivalMillis(phone, tick);
        if (arrival >= from && arrival < end) {
          Report report = report(phone, tick, fix);
          int word =
              report.accuracy() > parameters.minCell()
                  ? CoarseFix.word(report.accuracy())
                  : Rows.NO_VELOCITY;
          row.set(
              0,
              id(at),
              Rows.units(report.lat()),
              Rows.units(report.lon()),
              word >>> Short.SIZE,
              (char) word,
              (int) (fix.timeMillis() - EPOCHS.startMillis(epoch)));
          all.writeBytes(row.bytes());
        }
      }
    }
    return all.toByteArray();
  }

  private Report report(int phone, long tick, Fix fix) {
    if (plan != null) {
      String cell = events.cell(phone, tick, fix);
      return plan.report("", fix.timeMillis(), cell);
    }
    events.report(phone, tick, fix);
    return new Report("", fix.timeMillis(), fix.latitude(), fix.longitude(), 0, 0, fix.accuracy());
  }

  private long id(int at) {
    return HashCommon.murmurHash3(((long) at << Integer.SIZE) | phones[at]);
  }
}
