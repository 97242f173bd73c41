package throng.proxy;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Set;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol.Ask;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.FeedProtocol.Rulings;
import throng.client.wire.Receipt;
import throng.cloak.Tally;
import throng.model.Role;
import throng.net.Codec;
import throng.net.Empty;
import throng.net.Method;

/** The proxies' calls to each other. */
@SuppressWarnings("ArrayRecordComponent")
final class ProxyProtocol {
  private static final Codec<Batch> HELD = Batch.codec(HeldRows.BYTES);
  private static final Set<Role> PROXIES = Set.of(Role.PROXY);

  /**
   * A proxy's sign of life.
   *
   * @param boot changes when it restarts, and so forgets what it held
   * @param clockMillis its own reading of the time, or {@link ClusterClock#NO_TIME}
   * @param machineMillis what its machine's clock says
   * @param heldMillis the time since it got the first parcel of its oldest epoch, or 0
   */
  record Pulse(String proxy, long boot, long clockMillis, long machineMillis, long heldMillis) {}

  static final Method<Pulse, Pulse> PULSE =
      cbor(110, "pulse", Pulse.class, Pulse.class).asControl();

  /** Parcels of {@link HeldRows}, reduced by a proxy that knew places up to {@code newestPlace}. */
  record Copy(int newestPlace, Batch batch) {}

  static final Method<Copy, Receipt> HOLD =
      new Method<>(
          111,
          "hold",
          new Codec<>() {
            @Override
            public void write(Copy copy, ByteBuf out) {
              HELD.write(copy.batch, out.writeIntLE(copy.newestPlace));
            }

            @Override
            public Copy read(ByteBuf in) {
              return new Copy(in.readIntLE(), HELD.read(in));
            }
          },
          Receipt.CODEC,
          PROXIES);

  /**
   * Take no more for epochs up to {@code through}, and describe your oldest after {@code after}.
   */
  record Freeze(long after, long through) {}

  /**
   * What a proxy holds of one epoch; of {@link throng.model.Epochs#NONE} if it holds none.
   *
   * @param digests for each shard, a digest of which parcels it holds
   * @param absent the proxies that it has not heard from since it got the first
   * @param ageMillis the time since it got the first
   * @param missed it had no room for some of the epoch, or stood still as the epoch ended
   * @param dockets what each feed last told it
   */
  record Inventory(
      long epoch,
      long[] digests,
      int[] rows,
      int newestPlace,
      List<String> absent,
      long ageMillis,
      long uptimeMillis,
      boolean missed,
      List<Progress> dockets) {}

  static final Method<Freeze, Inventory> FREEZE =
      cbor(112, "freeze", Freeze.class, Inventory.class).asControl();

  /** A shard, and the proxies that hold other parcels of it. */
  record Duty(int shard, List<String> sources) {}

  record Duties(long epoch, List<Duty> duties) {}

  /**
   * The tally of some shards.
   *
   * @param digests for each duty, of the parcels that were tallied
   * @param feeds whose rows they were
   * @param unreached the sources that could not be asked
   * @param visits the tallied {@link HeldRows} that are in a named place
   */
  record Tallied(
      Tally tally,
      long[] digests,
      List<FeedRows> feeds,
      List<String> unreached,
      byte[] visits,
      long duplicates) {}

  record FeedRows(long feed, long rows) {}

  /** Fetch what you lack from the sources, then tally. */
  static final Method<Duties, Tallied> TALLY = cbor(113, "tally", Duties.class, Tallied.class);

  /** Fetch what you lack from the sources, so that you too can prove the verdicts. */
  static final Method<Duties, Empty> UNITE = cbor(114, "unite", Duties.class, Empty.class);

  /** Asks for a shard's parcels, other than those with these fingerprints. */
  record Pull(long epoch, int shard, long[] except) {}

  static final Method<Pull, Batch> PULL =
      new Method<>(115, "pull", Codec.cbor(Pull.class), HELD, PROXIES);

  /** The rulings that the called proxy can prove by itself. */
  static final Method<Ask, Rulings> RULE = cbor(116, "rule", Ask.class, Rulings.class);

  static final Method<Arrivals, Empty> REMEMBER =
      cbor(117, "remember", Arrivals.class, Empty.class);

  /** Asks for an attempt's arrivals, and for some of those before them. */
  record Recall(long attempt) {}

  record Recalled(List<Arrivals> arrivals) {}

  static final Method<Recall, Recalled> RECALL = cbor(118, "recall", Recall.class, Recalled.class);

  private ProxyProtocol() {}

  private static <Q, R> Method<Q, R> cbor(int id, String name, Class<Q> in, Class<R> out) {
    return Method.of(id, name, in, out, Role.PROXY);
  }
}
