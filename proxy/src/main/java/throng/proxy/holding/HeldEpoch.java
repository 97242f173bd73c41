package throng.proxy.holding;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.FeedProtocol.Ruling;
import throng.client.wire.Parcel;
import throng.client.wire.Shards;
import throng.cloak.Tally;
import throng.model.Grid;
import throng.net.loop.Loop;
import throng.proxy.decisions.Decision;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Copy;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.FeedRows;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.Pull;
import throng.proxy.wire.ProxyProtocol.Tallied;

/** What one proxy holds of one epoch, in memory only, and the work done on it once it is frozen. */
final class HeldEpoch {
  /** The memory that a parcel takes besides its rows. */
  static final int PARCEL_BYTES = 160;

  private final long epoch;
  private final Grid grid;
  private final Loop loop;
  private final PeerClient peers;
  private final BufferPool.Arena arena;
  private final long openedAt;
  private final List<HeldShard> shards =
      Stream.generate(HeldShard::new).limit(Shards.COUNT).toList();
  private int newestPlace = Integer.MAX_VALUE;
  private boolean missed;
  private long bytes;

  /** The holder, until it lets go, and each piece of work that may yet touch the arena. */
  private int users = 1;

  /** Every fetch so far. Ruling waits for them, since they may bring what was decided. */
  private CompletableFuture<?> fetching = CompletableFuture.completedFuture(null);

  /** Found for tallies, which run side by side off the loop, and kept for ruling. */
  private final Map<Prefix, Winners> winners = new ConcurrentHashMap<>();

  HeldEpoch(long epoch, Grid grid, Loop loop, PeerClient peers, BufferPool.Arena arena) {
    this.epoch = epoch;
    this.grid = grid;
    this.loop = loop;
    this.peers = peers;
    this.arena = arena;
    openedAt = loop.elapsedMillis();
  }

  void add(Copy copy) {
    newestPlace = Math.min(newestPlace, copy.newestPlace());
    copy.batch().parcels().forEach(this::add);
  }

  /** Notes that this proxy could not take some reports. */
  void markMissed() {
    missed = true;
  }

  /** Ends one use. The last gives the rows' memory back. */
  void release() {
    if (--users == 0) {
      arena.release();
    }
  }

  /** When the first parcel came, by {@link Loop#elapsedMillis}. */
  long openedAt() {
    return openedAt;
  }

  long rows() {
    return shards.stream().mapToLong(HeldShard::rows).sum();
  }

  long bytes() {
    return bytes;
  }

  Inventory inventory(long uptimeMillis, List<Progress> dockets) {
    return new Inventory(
        epoch,
        shards.stream().mapToLong(HeldShard::digest).toArray(),
        shards.stream().mapToInt(HeldShard::rows).toArray(),
        newestPlace,
        peers.silentSince(openedAt),
        loop.elapsedMillis() - openedAt,
        uptimeMillis,
        missed,
        dockets);
  }

  List<Parcel> parcels(Pull pull) {
    return shards.get(pull.shard()).except(pull.except()).stream()
        .map(parcel -> parcel.copy(pull.shard()))
        .toList();
  }

  CompletableFuture<Set<String>> unite(List<Duty> duties) {
    CompletableFuture<Set<String>> fetched = retaining(() -> fetch(duties));
    fetching = CompletableFuture.allOf(fetching, fetched);
    return fetched;
  }

  CompletableFuture<Tallied> tally(List<Duty> duties) {
    return retaining(() -> unite(duties).thenCompose(unreached -> tally(duties, unreached)));
  }

  /** For each shard that this proxy holds just as it was decided, each feed's ruling. */
  CompletableFuture<Map<Integer, Map<Long, Ruling>>> rule(Decision decision) {
    return retaining(
        () ->
            fetching.thenCompose(
                fetched -> {
                  Map<Integer, List<HeldParcel>> decided = decided(decision);
                  return loop.offload(() -> rule(decision, decided));
                }));
  }

  private Map<Integer, List<HeldParcel>> decided(Decision decision) {
    Map<Integer, List<HeldParcel>> decided = new HashMap<>();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      Integer number = shard;
      shards
          .get(shard)
          .asOf(decision.digests().get(shard))
          .ifPresent(parcels -> decided.put(number, parcels));
    }
    return decided;
  }

  private <T> CompletableFuture<T> retaining(Supplier<CompletableFuture<T>> work) {
    checkState(users++ > 0, "the epoch's rows are gone");
    return work.get().whenComplete((result, failure) -> release());
  }

  private void add(Parcel parcel) {
    if (shards.get(parcel.shard()).add(parcel, arena)) {
      bytes += parcel.rows().length + PARCEL_BYTES;
    }
  }

  /** Fetches missing parcels, a shard at a time, and gives the sources that could not be asked. */
  private CompletableFuture<Set<String>> fetch(List<Duty> duties) {
    Set<String> unreached = new TreeSet<>();
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    for (Duty duty : duties) {
      for (String source : duty.sources()) {
        done = done.thenCompose(ready -> pull(duty.shard(), source, unreached));
      }
    }
    return done.thenApply(ready -> unreached);
  }

  private CompletableFuture<Void> pull(int shard, String source, Set<String> unreached) {
    return peers
        .call(source, ProxyProtocol.PULL, new Pull(epoch, shard, shards.get(shard).fingerprints()))
        .thenAccept(batch -> batch.parcels().forEach(this::add))
        .exceptionally(
            failure -> {
              unreached.add(source);
              return null;
            });
  }

  private CompletableFuture<Tallied> tally(List<Duty> duties, Set<String> unreached) {
    Map<Integer, List<HeldParcel>> parcels = new LinkedHashMap<>();
    duties.forEach(duty -> parcels.put(duty.shard(), shards.get(duty.shard()).parcels()));
    long[] digests = duties.stream().mapToLong(duty -> shards.get(duty.shard()).digest()).toArray();
    int rows = duties.stream().mapToInt(duty -> shards.get(duty.shard()).rows()).sum();
    return loop.offload(
        () -> {
          IntArrayList keys = new IntArrayList(rows);
          ByteArrayOutputStream visits = new ByteArrayOutputStream();
          Map<Long, Long> byFeed = new TreeMap<>();
          long duplicates = 0;
          for (Map.Entry<Integer, List<HeldParcel>> shard : parcels.entrySet()) {
            Winners found = winners(shard.getKey(), shard.getValue());
            found.collect(keys, visits);
            duplicates += found.duplicates();
            for (HeldParcel parcel : shard.getValue()) {
              byFeed.merge(parcel.feed(), (long) parcel.rows().size(), Long::sum);
            }
          }
          Tally tally = Tally.of(grid, keys.elements(), keys.size());
          List<FeedRows> feeds = new ArrayList<>();
          byFeed.forEach((feed, count) -> feeds.add(new FeedRows(feed, count)));
          return new Tallied(
              tally, digests, feeds, List.copyOf(unreached), visits.toByteArray(), duplicates);
        });
  }

  private Map<Integer, Map<Long, Ruling>> rule(
      Decision decision, Map<Integer, List<HeldParcel>> decided) {
    Map<Integer, Map<Long, Ruling>> rulings = new HashMap<>();
    decided.forEach(
        (shard, parcels) ->
            rulings.put(shard, winners(shard, parcels).rule(shard, grid, decision.tiles())));
    return rulings;
  }

  /** A shard's set only grows, so its size says which prefix its winners are from. */
  private Winners winners(int shard, List<HeldParcel> parcels) {
    return winners.computeIfAbsent(
        new Prefix(shard, parcels.size()), unused -> new Winners(parcels));
  }

  private record Prefix(int shard, int parcels) {}
}
