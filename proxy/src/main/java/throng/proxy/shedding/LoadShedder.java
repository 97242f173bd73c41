package throng.proxy.shedding;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shedding;
import throng.model.Epochs;

/**
 * The share of phones that each undecided epoch takes, as far as one proxy knows.
 *
 * <p>Any proxy may lower an epoch's share, and none may raise it. Proxies pass on the least that
 * they have heard, and the epoch is tallied with the least of all. A smaller share is part of every
 * larger one, so whatever a feed was told, it has sent all that is tallied. That needs no vote. See
 * {@code journal/shedding.md}.
 */
public final class LoadShedder {
  /** No epoch takes under 1%. Past that, holders refuse what they have no room for. */
  private static final int LEAST_SHARE = Shedding.ALL / 100;

  /** The next epoch's share is set this long before it, so that feeds hear of it in time. */
  private static final long NOTICE_MILLIS = FeedProtocol.WATCH_MILLIS + 600;

  private static final int MAX_EPOCHS = 128;
  private static final int UNSHED_RESERVE_PART = 64;

  private final Epochs epochs;
  private final Capacity capacity;
  private final TableShare tables;
  private final boolean enabled;
  private final NavigableMap<Long, Load> loads = new TreeMap<>();
  private long decided = Epochs.NONE;
  private long planned = Epochs.NONE;

  /** The last decided epoch's. */
  private Load previous = new Load();

  private static final class Load {
    int share = Shedding.ALL;

    /** The least that another proxy has given. */
    int heardShare = Shedding.ALL;

    /** The reports that would have come here, had no feed shed any. */
    double offered;

    /** The same, when the next epoch's share was set. */
    double offeredAtNotice;

    long tallyMillis;
  }

  /** It is not {@code enabled} under the feed clock, where feeds wait for room instead. */
  public LoadShedder(Epochs epochs, Capacity capacity, boolean enabled) {
    this.epochs = epochs;
    this.capacity = capacity;
    this.enabled = enabled;
    tables = new TableShare(capacity.phones());
  }

  /**
   * The memory for rows beside tables of this size. Past it a proxy refuses reports, whatever is
   * shed. Tables shrink only in a scan, and an epoch without rows has none, so some is always left:
   * enough for a full epoch where shedding bounds the tables, and for a light one where it can't.
   */
  public long roomForRows(long tableBytes) {
    long reserve = capacity.bytes() / (enabled ? 2 : UNSHED_RESERVE_PART);
    return Math.max(reserve, capacity.bytes() - tableBytes);
  }

  /** Whether there is memory for the named places' visitors, given what each shard's take. */
  public boolean hasRoomForVisitors(long[] shardBytes) {
    return capacity.fitsVisitors(shardBytes);
  }

  /** Notes how many phones this proxy's tables hold, as of an epoch that admitted some share. */
  public void tablesMade(long phones, int admitted) {
    tables.observe(phones, admitted);
    loads.values().forEach(load -> lower(load, tables.share()));
  }

  /** An undecided epoch's share, of {@link Shedding#ALL}. */
  public int admitted(long epoch) {
    Load load = loads.get(epoch);
    return load == null ? Shedding.ALL : load.share;
  }

  /** The share of each undecided epoch that sheds. */
  public Map<Long, Integer> shares() {
    return shares(load -> load.share);
  }

  /**
   * Those that another proxy has too, so that no share that a feed follows is lost with this one.
   */
  public Map<Long, Integer> sharesForFeeds() {
    return shares(load -> load.heardShare);
  }

  private Map<Long, Integer> shares(ToIntFunction<Load> shareOf) {
    Map<Long, Integer> shares = new HashMap<>();
    loads.forEach((epoch, load) -> shares.put(epoch, shareOf.applyAsInt(load)));
    shares.values().removeIf(share -> share == Shedding.ALL);
    return shares;
  }

  /** Takes another proxy's {@link #shares}. */
  public void heard(Map<Long, Integer> shares) {
    shares.forEach(
        (epoch, share) -> {
          Load load = load(epoch);
          lower(load, share);
          load.heardShare = Math.min(load.heardShare, Math.max(load.share, share));
        });
  }

  /** Notes a parcel that this proxy did not have before. */
  public void held(long epoch, Parcel parcel) {
    Load load = load(epoch);
    Rows rows = new Rows(parcel.rows());
    int admitted = rows.size();
    if (load.share < Shedding.ALL) {
      // Its feed may not have heard of the share yet, so only the rows within it are a fair sample.
      for (int row = 0; row < rows.size(); row++) {
        admitted -= Shedding.admits(rows.phone(row), epoch, load.share) ? 0 : 1;
      }
    }
    load.offered += (double) admitted * Shedding.ALL / load.share;
    fit(load, load.offered);
  }

  /** Notes how long one of an epoch's tallies took. They all start together. */
  public void tallied(long epoch, long millis) {
    Load load = load(epoch);
    load.tallyMillis = Math.max(load.tallyMillis, millis);
  }

  /** To be called several times a second, with the cluster's time. */
  public void tick(long nowMillis) {
    long next = epochs.at(nowMillis + Math.min(NOTICE_MILLIS, epochs.lengthMillis() / 2));
    if (next <= planned) {
      return;
    }
    planned = next;
    Load current = load(next - 1);
    Load before = loads.getOrDefault(next - 2, previous);
    current.offeredAtNotice = current.offered;
    // The current epoch will end as the one before did, or with less if the load has fallen.
    double fall =
        before.offeredAtNotice > current.offered ? current.offered / before.offeredAtNotice : 1;
    fit(load(next), current.offered + fall * (before.offered - before.offeredAtNotice));
  }

  /** Forgets the epochs up to one that is decided, or never will be. */
  public void forgetThrough(long epoch) {
    decided = Math.max(decided, epoch);
    while (!loads.isEmpty() && loads.firstKey() <= decided) {
      previous = loads.pollFirstEntry().getValue();
      capacity.tallied(
          (long) (previous.offered * previous.share / Shedding.ALL), previous.tallyMillis);
    }
  }

  private void fit(Load load, double offered) {
    lower(load, tables.share());
    if (offered > capacity.reports()) {
      lower(load, (int) (Shedding.ALL * (capacity.reports() / offered)));
    }
  }

  private void lower(Load load, int share) {
    load.share = Math.min(load.share, Math.max(LEAST_SHARE, share));
  }

  /** What is noted of an epoch that can't be shed is thrown away. */
  private Load load(long epoch) {
    boolean kept =
        enabled && epoch > decided && (loads.size() < MAX_EPOCHS || loads.containsKey(epoch));
    return kept ? loads.computeIfAbsent(epoch, unused -> new Load()) : new Load();
  }
}
