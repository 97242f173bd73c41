package throng.proxy.phones;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.phones.PhoneEntries.STANDING;
import static throng.proxy.phones.PhoneEntries.TIMES;
import static throng.proxy.phones.PhoneEntries.WORDS;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.catalog.Geography;
import throng.proxy.memory.BufferPool;
import throng.proxy.places.PlaceIndex;
import throng.proxy.places.WatchedPhone;
import throng.proxy.wire.ProxyProtocol.Terms;

/** A standby's entries must have the times that its tallier's have, which few counts show. */
class PendingReportsTest {
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.03, 45.02), ClockSource.WALL)
          .withCarry(Parameters.MAX_CARRY_MILLIS);

  /** Both are of shard 0. */
  private static final long[] PHONES = {0, 89};

  private final Rules rules = PARAMETERS.initialRules();
  private final Geography geography =
      new Geography(
          rules,
          PARAMETERS.grid(rules),
          PARAMETERS.motions(),
          new PlaceIndex(PARAMETERS.epochs(), List.of()));
  private final EpochScanner scanner = new EpochScanner(new BufferPool(Runnable::run));

  /** One phone reports in every epoch, and stays young. The other's entry only grows older. */
  @ParameterizedTest
  @ValueSource(ints = {5, 300})
  void afterSoManyEpochsOfRest(int epochs) {
    PhoneTable tallier = scanner.emptyTable();
    PhoneTable standby = scanner.emptyTable();
    for (int epoch = 0; epoch < epochs; epoch++) {
      List<HeldParcel> parcels = List.of(parcel(epoch == 0 ? 2 : 1));
      EpochScanner.Output output =
          scanner.scan(context(epoch), List.of(new EpochScanner.Input(0, tallier, parcels)), true);
      EpochScanner.Kept kept =
          scanner.keep(output.shards(), shard -> true, new BitSet()).shards().get(0);
      EpochScanner.Input input = new EpochScanner.Input(0, standby, parcels);
      standby = scanner.follow(context(epoch), input, kept.journal().orElseThrow()).shard().table();
      tallier = kept.shard().table();
    }

    assertThat(times(standby, epochs)).hasSize(2).isEqualTo(times(tallier, epochs));
  }

  private ScanContext context(int epoch) {
    Terms terms = new Terms(180_000_000L + epoch, rules, 1, Shedding.ALL, new int[0]);
    return new ScanContext(terms, PARAMETERS.epochs(), geography);
  }

  private static HeldParcel parcel(int phones) {
    Rows rows = new Rows(new byte[phones * Rows.BYTES]);
    for (int row = 0; row < phones; row++) {
      rows.set(row, PHONES[row], Rows.units(45.01), Rows.units(10.01), 0, 0, 1000);
    }
    return new HeldParcel(1, 0, ByteBuffer.wrap(rows.bytes()).order(ByteOrder.LITTLE_ENDIAN));
  }

  /** By rank, as of an epoch. */
  private Map<Long, Long> times(PhoneTable table, int epoch) {
    TableAge age = new TableAge(table, context(epoch));
    LongBuffer words = table.image().chunks().get(0).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    Map<Long, Long> times = new TreeMap<>();
    for (int at = 0; at < words.capacity(); at += WORDS) {
      times.put(
          WatchedPhone.phone(words.get(at)),
          age.now(words.get(at + TIMES), words.get(at + STANDING)));
    }
    return times;
  }
}
