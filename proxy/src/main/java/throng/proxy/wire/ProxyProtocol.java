package throng.proxy.wire;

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
import throng.net.rpc.Codec;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/** The proxies' calls to each other. */
@SuppressWarnings("ArrayRecordComponent")
public final class ProxyProtocol {
  private static final Codec<Batch> HELD = Batch.codec(HeldRows.BYTES);
  private static final Set<Role> PROXIES = Set.of(Role.PROXY);

  /**
   * A proxy's sign of life.
   *
   * @param boot changes when it restarts, and so forgets what it held
   * @param clockMillis its own reading of the time, or {@link
   *     throng.proxy.clock.ClusterClock#NO_TIME}
   * @param machineMillis what its machine's clock says
   * @param heldMillis the time since it got the first parcel of its oldest epoch, or 0
   */
  public record Heartbeat(
      String proxy, long boot, long clockMillis, long machineMillis, long heldMillis) {}

  public static final RpcMethod<Heartbeat, Heartbeat> HEARTBEAT =
      cbor(110, "pulse", Heartbeat.class, Heartbeat.class).asControl();

  /** Parcels of {@link HeldRows}, reduced by a proxy that knew places up to {@code newestPlace}. */
  public record Copy(int newestPlace, Batch batch) {}

  public static final RpcMethod<Copy, Receipt> HOLD =
      new RpcMethod<>(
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
  public record Freeze(long after, long through) {}

  /**
   * What a proxy holds of one epoch; of {@link throng.model.Epochs#NONE} if it holds none.
   *
   * @param digests for each shard, a digest of which parcels it holds
   * @param absent the proxies that it has not heard from since it got the first
   * @param ageMillis the time since it got the first
   * @param missed it had no room for some of the epoch, or stood still as the epoch ended
   * @param dockets what each feed last told it
   */
  public record Inventory(
      long epoch,
      long[] digests,
      int[] rows,
      int newestPlace,
      List<String> absent,
      long ageMillis,
      long uptimeMillis,
      boolean missed,
      List<Progress> dockets) {}

  public static final RpcMethod<Freeze, Inventory> FREEZE =
      cbor(112, "freeze", Freeze.class, Inventory.class).asControl();

  /** A shard, and the proxies that hold other parcels of it. */
  public record Duty(int shard, List<String> sources) {}

  public record Duties(long epoch, List<Duty> duties) {}

  /**
   * The tally of some shards.
   *
   * @param digests for each duty, of the parcels that were tallied
   * @param feeds whose rows they were
   * @param unreached the sources that could not be asked
   * @param visits the tallied {@link HeldRows} that are in a named place
   */
  public record Tallied(
      Tally tally,
      long[] digests,
      List<FeedRows> feeds,
      List<String> unreached,
      byte[] visits,
      long duplicates) {}

  public record FeedRows(long feed, long rows) {}

  /** Fetch what you lack from the sources, then tally. */
  public static final RpcMethod<Duties, Tallied> TALLY =
      cbor(113, "tally", Duties.class, Tallied.class);

  /** Fetch what you lack from the sources, so that you too can prove the verdicts. */
  public static final RpcMethod<Duties, Empty> UNITE =
      cbor(114, "unite", Duties.class, Empty.class);

  /** Asks for a shard's parcels, other than those with these fingerprints. */
  public record Pull(long epoch, int shard, long[] except) {}

  public static final RpcMethod<Pull, Batch> PULL =
      new RpcMethod<>(115, "pull", Codec.cbor(Pull.class), HELD, PROXIES);

  /** The rulings that the called proxy can prove by itself. */
  public static final RpcMethod<Ask, Rulings> RULE = cbor(116, "rule", Ask.class, Rulings.class);

  public static final RpcMethod<Arrivals, Empty> REMEMBER =
      cbor(117, "remember", Arrivals.class, Empty.class);

  /** Asks for an attempt's arrivals, and for some of those before them. */
  public record Recall(long attempt) {}

  public record Recalled(List<Arrivals> arrivals) {}

  public static final RpcMethod<Recall, Recalled> RECALL =
      cbor(118, "recall", Recall.class, Recalled.class);

  private ProxyProtocol() {}

  private static <Q, R> RpcMethod<Q, R> cbor(int id, String name, Class<Q> in, Class<R> out) {
    return RpcMethod.of(id, name, in, out, Role.PROXY);
  }
}
