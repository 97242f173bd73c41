package throng.client.wire;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.Verdict;
import throng.model.Node;
import throng.model.Role;
import throng.model.RuleChange;
import throng.model.Rules;
import throng.net.rpc.Codec;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/** A feed's calls to a proxy. A proxy makes them too, for feeds that speak JSON to it. */
@SuppressWarnings("ArrayRecordComponent")
public final class FeedProtocol {
  /** The longest that a proxy keeps a {@link #WATCH} waiting. */
  public static final long WATCH_MILLIS = 1000;

  /** Under the feed clock, time stops waiting for a feed that has been silent this long. */
  public static final long LEASE_MILLIS = 10_000;

  /** Under the wall clock, an epoch that is slow to be sealed takes reports this much longer. */
  public static final long LATE_MILLIS = 2000;

  private static final Set<Role> FEEDS = Set.of(Role.FEED, Role.PROXY);

  public static final RpcMethod<Batch, Receipt> SUBMIT =
      new RpcMethod<>(104, "submit-timed", Batch.codec(Rows.BYTES), Receipt.CODEC, FEEDS);

  /** As {@link #SUBMIT}, for rows without a time. Each is taken to be from its epoch's middle. */
  public static final RpcMethod<Batch, Receipt> SUBMIT_UNTIMED =
      new RpcMethod<>(100, "submit", Batch.codec(Rows.UNTIMED_BYTES), Receipt.CODEC, FEEDS);

  /** Asks for a {@link View}: at once, or as soon as an epoch after {@code published} is. */
  public record Watch(long published, boolean immediately) {}

  /**
   * The cluster as one proxy sees it.
   *
   * @param boot changes when the proxy restarts, and so forgets what it held
   * @param nowMillis the cluster's time, or {@link #NO_TIME}
   * @param published verdicts are ready for this epoch and all before
   * @param catalog the version of the catalog that {@code proxies} is from
   * @param rules those of the current epoch
   * @param changes those that are set for later epochs, in order
   * @param admitted for each open epoch that {@linkplain Shedding sheds}, the share that it takes.
   *     An epoch's share only ever falls, so the least that any proxy has given holds.
   */
  public record View(
      long boot,
      long nowMillis,
      long published,
      long catalog,
      List<Node> proxies,
      @Nullable Rules rules,
      @Nullable List<RuleChange> changes,
      @Nullable Map<Long, Integer> admitted) {
    public static final long NO_TIME = Long.MIN_VALUE;

    /** A view that leaves the rules as a feed has them. */
    public View(long boot, long nowMillis, long published, long catalog, List<Node> proxies) {
      this(boot, nowMillis, published, catalog, proxies, null, null, null);
    }
  }

  public static final RpcMethod<Watch, View> WATCH = cbor(101, "watch", Watch.class, View.class);

  /** How many of a feed's rows an epoch should count. */
  public record Due(long epoch, long rows) {}

  /**
   * Sent to every proxy on each change and once a second. It moves the feed clock, and under either
   * clock it lets the proxies tell how much of an epoch they lack.
   *
   * @param epoch the feed has passed all earlier epochs; under the feed clock, with every receipt
   * @param done it will send nothing more, so nothing need wait for it
   * @param due for the epochs that it has passed, from the newest published; null if it won't say
   * @param certificate the name of the feed's, whose revocation closes it; null if it won't say
   */
  public record Progress(
      @JsonDeserialize(using = FeedId.class) long feed,
      long epoch,
      boolean done,
      @Nullable List<Due> due,
      @Nullable String certificate) {
    public static final int MAX_DUE = 128;

    /** Of a feed that does not name its certificate. */
    public Progress(long feed, long epoch, boolean done, @Nullable List<Due> due) {
      this(feed, epoch, done, due, null);
    }

    public boolean passed(long other) {
      return done || epoch > other;
    }

    public long rowsOf(long wanted) {
      return dues().filter(each -> each.epoch == wanted).mapToLong(Due::rows).sum();
    }

    /** The feed's size: the most rows of any recent epoch. */
    public long usualRows() {
      return dues().mapToLong(Due::rows).max().orElse(0);
    }

    private Stream<Due> dues() {
      return due == null ? Stream.empty() : due.stream();
    }
  }

  public static final RpcMethod<Progress, Empty> PROGRESS =
      cbor(102, "progress", Progress.class, Empty.class);

  /**
   * Asks for a feed's verdicts in some shards of a published epoch.
   *
   * @param bitmaps whether the feed reads {@link Ruling#overloaded}
   */
  public record Ask(
      @JsonDeserialize(using = FeedId.class) long feed,
      long epoch,
      List<Integer> shards,
      boolean bitmaps) {
    public Ask {
      shards = List.copyOf(shards);
    }
  }

  /**
   * What became of a feed's parcels in one shard.
   *
   * @param included the sequences of the parcels that were tallied; the others added nothing
   * @param exceptions sequence, row and verdict, for each included row that was not counted
   * @param overloaded none, or for each included parcel a {@link BitSet} of rows with that verdict,
   *     which are then not among the exceptions. In an overload they are millions.
   */
  public record Ruling(int shard, int[] included, int[] exceptions, List<byte[]> overloaded) {
    /** None of the feed's parcels was tallied. */
    public static Ruling nothing(int shard) {
      return new Ruling(shard, new int[0], new int[0], List.of());
    }

    /** The same, with every row that was not counted among the exceptions. */
    public Ruling withoutBitmaps() {
      if (overloaded.isEmpty()) {
        return this;
      }
      IntStream.Builder all = IntStream.builder();
      int next = 0;
      for (int parcel = 0; parcel < included.length; parcel++) {
        int sequence = included[parcel];
        for (; next < exceptions.length && exceptions[next] == sequence; next += 3) {
          all.add(sequence).add(exceptions[next + 1]).add(exceptions[next + 2]);
        }
        overloadedRows(parcel)
            .forEach(row -> all.add(sequence).add(row).add(Verdict.OVERLOADED.code()));
      }
      return new Ruling(shard, included, all.build().toArray(), List.of());
    }

    /** The rows in the bitmap of a parcel, by its place among the included. */
    public IntStream overloadedRows(int parcel) {
      return overloaded.isEmpty()
          ? IntStream.empty()
          : BitSet.valueOf(overloaded.get(parcel)).stream();
    }
  }

  /** A ruling for each shard whose fate can be proved now. */
  public record Rulings(List<Ruling> rulings) {}

  public static final RpcMethod<Ask, Rulings> ASK = cbor(103, "ask", Ask.class, Rulings.class);

  /**
   * The reports that were late or unusable since a feed last said.
   *
   * @param moved those that went into a later epoch than their own
   * @param refused those whose verdict was {@code late}
   * @param unnamed those that it refused, as invalid or for their time, with no {@linkplain Rows
   *     notice}
   * @param feed lets the proxies tell that its source is failing; null if it won't say
   */
  public record Lateness(
      long moved,
      long refused,
      long unnamed,
      @JsonDeserialize(using = FeedId.class) @Nullable Long feed) {}

  public static final RpcMethod<Lateness, Empty> LATENESS =
      cbor(105, "lateness", Lateness.class, Empty.class);

  private FeedProtocol() {}

  /** Under the feed clock, whether the slowest feed may not send an epoch yet. */
  public static boolean beyondSlowestFeed(long epoch, long currentEpoch) {
    return epoch > currentEpoch + 1;
  }

  private static <Q, R> RpcMethod<Q, R> cbor(int id, String name, Class<Q> in, Class<R> out) {
    return new RpcMethod<>(id, name, Codec.cbor(in), Codec.cbor(out), FEEDS);
  }
}
