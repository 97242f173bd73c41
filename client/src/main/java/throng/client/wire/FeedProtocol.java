package throng.client.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Build;
import throng.model.CellSet;
import throng.model.Epochs;
import throng.model.IdKind;
import throng.model.Node;
import throng.model.Role;
import throng.model.RuleChange;
import throng.model.Rules;
import throng.model.SourceStatus;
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
      new RpcMethod<>(104, "submit-timed", Batch.CODEC, Receipt.CODEC, FEEDS);

  /**
   * Asks for a {@link View}: at once, or as soon as an epoch after {@code published} is.
   *
   * @param source the name of the feed's. Feeds of 0.4.0 give none, and are refused.
   * @param version the newest cluster version that the feed knows. Feeds of 0.5.0 give 0.
   */
  public record Watch(long published, boolean immediately, @Nullable String source, int version) {
    public Watch(long published, boolean immediately, @Nullable String source) {
      this(published, immediately, source, Build.newestVersion());
    }
  }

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
   * @param source how the feed's stands
   * @param excluded the version of the {@link Excluded} ground; 0 if there is none
   * @param room how many of the source's reports of an epoch this proxy can hold beside those of
   *     other sources, before it sheds. Proxies of 0.5.0 don't say.
   * @param ids the cluster's kind of id. Proxies of 0.6.0 don't say.
   * @param optOuts the version of this proxy's opt-out list, as {@link OptOutProtocol} has it
   * @param version the cluster's. Proxies of 0.6.0 give 0.
   * @param lostTables 0 unless the proxies lack the source's phones since they lost their tables.
   *     Each loss has a greater number.
   */
  public record View(
      long boot,
      long nowMillis,
      long published,
      long catalog,
      List<Node> proxies,
      @Nullable Rules rules,
      @Nullable List<RuleChange> changes,
      @Nullable Map<Long, Integer> admitted,
      @Nullable SourceStatus source,
      long excluded,
      @Nullable Long room,
      @Nullable IdKind ids,
      long optOuts,
      int version,
      long lostTables) {
    public static final long NO_TIME = Long.MIN_VALUE;

    /** A view that leaves the rules as a feed has them. */
    public View(long boot, long nowMillis, long published, long catalog, List<Node> proxies) {
      this(
          boot, nowMillis, published, catalog, proxies, null, null, null, null, 0, null, null, 0, 0,
          0);
    }
  }

  public static final RpcMethod<Watch, View> WATCH = cbor(101, "watch", Watch.class, View.class);

  /** The cells that are excluded now, on the grid of some rules. */
  public record Excluded(long version, Rules rules, CellSet cells) {}

  public static final RpcMethod<Empty, Excluded> EXCLUDED =
      cbor(106, "excluded", Empty.class, Excluded.class);

  /**
   * How many of a feed's rows an epoch should count.
   *
   * @param again those of them that missed an earlier epoch
   */
  public record Due(long epoch, long rows, long again) {}

  /**
   * All that a run declares. It goes to every proxy, as it passes an epoch and once a second, so it
   * outlives any of them. It also moves the feed clock.
   *
   * @param revision rises with each change, since calls can overtake each other
   * @param epoch the run has passed all earlier epochs; under the feed clock, with every receipt
   * @param done it will send nothing more. That does not end its source.
   * @param due for each epoch from the newest published, up to about {@link #keptEpochs}. One that
   *     it has not passed is as of the last second.
   * @param accounts for the same epochs, and each part that it held in them
   * @param pages from cluster version 8, in place of {@code accounts}, in order of their epochs. A
   *     proxy is sent the newest, and those that it lacks.
   */
  public record Progress(
      @JsonDeserialize(using = FeedId.class) long feed,
      long revision,
      long epoch,
      boolean done,
      Origin origin,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Due> due,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Account> accounts,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<AccountPage> pages) {
    public static final int MAX_EPOCHS = 128;

    /** The most that a feed may send without pages. */
    public static final int MAX_ACCOUNTS = 8 * Origin.MAX_PARTS;

    /** Proxies give up on an epoch sooner, under the longest grace too. */
    private static final long KEPT_MILLIS = 125_000;

    /** A replay may be so far ahead of what is published, however long its epochs. */
    private static final int LEAST_EPOCHS = 12;

    public Progress {
      Preconditions.checkArgument(
          feed == origin.feed((int) feed), "a feed's id starts with its source's number");
      Preconditions.checkArgument(
          due.size() <= MAX_EPOCHS && pages.size() <= MAX_EPOCHS, "too many epochs");
      Preconditions.checkArgument(
          accounts.stream().allMatch(each -> each.part() < Math.max(1, origin.parts())),
          "an account is of a part that the source does not have");
      due = List.copyOf(due);
      accounts = List.copyOf(accounts);
      pages = List.copyOf(pages);
    }

    /** With no pages. */
    public Progress(
        long feed,
        long revision,
        long epoch,
        boolean done,
        Origin origin,
        List<Due> due,
        List<Account> accounts) {
      this(feed, revision, epoch, done, origin, due, accounts, List.of());
    }

    public Progress with(List<Account> otherAccounts, List<AccountPage> otherPages) {
      return new Progress(feed, revision, epoch, done, origin, due, otherAccounts, otherPages);
    }

    /** The later of two words of one run, with the newest page of each epoch from either. */
    public Progress merge(Progress other) {
      NavigableMap<Long, AccountPage> newest = new TreeMap<>();
      for (AccountPage page : Iterables.concat(pages, other.pages)) {
        newest.merge(page.epoch(), page, (one, two) -> two.revision() > one.revision() ? two : one);
      }
      while (newest.size() > MAX_EPOCHS) {
        newest.pollFirstEntry();
      }
      Progress later = other.revision >= revision ? other : this;
      return later.with(later.accounts, List.copyOf(newest.values()));
    }

    /** With its pages as accounts. The source may have fewer parts than when a page was made. */
    public Progress unpacked() {
      Stream<Account> paged =
          pages.stream()
              .flatMap(page -> page.accounts().stream())
              .filter(each -> each.part() < Math.max(1, origin.parts()));
      return with(Stream.concat(accounts.stream(), paged).toList(), List.of());
    }

    /** How many epochs a run accounts for while none is published. */
    public static int keptEpochs(Epochs epochs) {
      return (int) Math.max(LEAST_EPOCHS, KEPT_MILLIS / epochs.lengthMillis());
    }

    /** Of a run that has not yet passed an epoch. */
    public static Progress start(long feed, Origin origin) {
      return new Progress(feed, 0, Epochs.NONE, false, origin, List.of(), List.of());
    }

    public boolean passed(long other) {
      return done || epoch > other;
    }

    public long rowsOf(long wanted) {
      return due.stream().filter(each -> each.epoch == wanted).mapToLong(Due::rows).sum();
    }

    public List<Account> accountsOf(long wanted) {
      return accounts.stream().filter(each -> each.epoch() == wanted).toList();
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

    /** The same, with every row that was not counted among the exceptions, by that code. */
    public Ruling withoutBitmaps(int overloadedCode) {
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
        overloadedRows(parcel).forEach(row -> all.add(sequence).add(row).add(overloadedCode));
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
   * The reports that were late since a feed last said. It is only for metrics.
   *
   * @param moved those that went into a later epoch than their own
   * @param refused those whose verdict was {@code late}
   */
  public record Lateness(long moved, long refused) {}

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
