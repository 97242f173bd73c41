package throng.proxy.holding;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import throng.client.wire.Parcel;
import throng.client.wire.Shards;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.HeldParcel;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Pull;
import throng.proxy.wire.ProxyProtocol.TallyTask;

/** The parcels that one proxy holds of one epoch, in memory only. */
final class HeldEpoch {
  /** The memory that a parcel takes besides its rows. */
  static final int PARCEL_BYTES = 160;

  private final long epoch;
  private final PeerClient peers;
  private final BufferPool.Arena arena;
  private final long openedAt;
  private final List<HeldShard> shards =
      Stream.generate(HeldShard::new).limit(Shards.COUNT).toList();
  private final Map<Fetch, CompletableFuture<Void>> fetches = new HashMap<>();
  private boolean missed;
  private long bytes;

  /** The holder, until it lets go, and each piece of work that may yet touch the arena. */
  private int users = 1;

  private record Fetch(String source, List<Integer> shards) {}

  HeldEpoch(long epoch, long openedAt, PeerClient peers, BufferPool.Arena arena) {
    this.epoch = epoch;
    this.openedAt = openedAt;
    this.peers = peers;
    this.arena = arena;
  }

  /** Returns whether the parcel is new here. */
  boolean add(Parcel parcel) {
    boolean added = shards.get(parcel.shard()).add(parcel, arena);
    bytes += added ? parcel.rows().length + PARCEL_BYTES : 0;
    return added;
  }

  /** Notes that this proxy could not take some reports. */
  void markMissed() {
    missed = true;
  }

  long epoch() {
    return epoch;
  }

  boolean missed() {
    return missed;
  }

  /** When the first parcel came, in elapsed time. */
  long openedAt() {
    return openedAt;
  }

  List<HeldShard> shards() {
    return shards;
  }

  long rows() {
    return shards.stream().mapToLong(HeldShard::rows).sum();
  }

  long bytes() {
    return bytes;
  }

  List<Parcel> parcels(Pull pull) {
    List<Parcel> found = new ArrayList<>();
    long length = 0;
    for (Map.Entry<Integer, long[]> shard : pull.except().entrySet()) {
      for (HeldParcel held : shards.get(shard.getKey()).except(shard.getValue())) {
        Parcel parcel = held.copy(shard.getKey());
        found.add(parcel);
        length += parcel.rows().length;
        if (length >= ProxyProtocol.PULL_BYTES) {
          return found;
        }
      }
    }
    return found;
  }

  /**
   * Fetches missing parcels, and gives the sources that could not be asked. One source goes first,
   * since the others mostly have what it has.
   */
  CompletableFuture<Set<String>> unite(TallyTask task) {
    ListMultimap<String, Integer> wanted =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    task.duties()
        .forEach(duty -> duty.sources().forEach(source -> wanted.put(source, duty.shard())));
    List<Fetch> all =
        wanted.keySet().stream().map(source -> new Fetch(source, wanted.get(source))).toList();
    int first = Math.min(1, all.size());
    Set<String> unreached = new TreeSet<>();
    return retaining(
        () ->
            fetch(all.subList(0, first), task.patient(), unreached)
                .thenCompose(
                    done -> fetch(all.subList(first, all.size()), task.patient(), unreached))
                .thenApply(done -> unreached));
  }

  /** Keeps the rows' memory until some work ends. */
  <T> CompletableFuture<T> retaining(Supplier<CompletableFuture<T>> work) {
    checkState(users++ > 0, "the epoch's rows are gone");
    return work.get().whenComplete((result, failure) -> release());
  }

  /** Ends one use. The last gives the rows' memory back. */
  void release() {
    if (--users == 0) {
      arena.release();
    }
  }

  private CompletableFuture<Void> fetch(List<Fetch> some, boolean patient, Set<String> unreached) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Fetch fetch : some) {
      CompletableFuture<Void> call = pullOnce(fetch);
      calls.add(
          (patient ? call : peers.unlessSlow(List.of(fetch.source), call))
              .exceptionally(
                  failure -> {
                    unreached.add(fetch.source);
                    return null;
                  }));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
  }

  /** A sealer that keeps trying must not fill a slow link with the same request. */
  private CompletableFuture<Void> pullOnce(Fetch fetch) {
    CompletableFuture<Void> call = fetches.get(fetch);
    if (call == null || call.isDone()) {
      call = pull(fetch.source, new TreeSet<>(fetch.shards));
      fetches.put(fetch, call);
    }
    return call;
  }

  private CompletableFuture<Void> pull(String source, SortedSet<Integer> wanted) {
    Pull pull =
        new Pull(
            epoch, new TreeMap<>(Maps.asMap(wanted, shard -> shards.get(shard).fingerprints())));
    return peers
        .call(source, ProxyProtocol.PULL, pull)
        .thenCompose(
            batch -> {
              // Whoever asked may have given up, and the epoch be gone.
              if (users == 0) {
                return CompletableFuture.<Void>completedFuture(null);
              }
              batch.parcels().forEach(this::add);
              long length = batch.parcels().stream().mapToLong(each -> each.rows().length).sum();
              return length < ProxyProtocol.PULL_BYTES
                  ? CompletableFuture.<Void>completedFuture(null)
                  : pull(source, wanted.tailSet(Iterables.getLast(batch.parcels()).shard()));
            });
  }
}
