package throng.proxy.holding;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import throng.client.wire.Parcel;
import throng.client.wire.Shards;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.BufferPool;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.Pull;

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
  private boolean missed;
  private long bytes;

  /** The holder, until it lets go, and each piece of work that may yet touch the arena. */
  private int users = 1;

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
    return shards.get(pull.shard()).except(pull.except()).stream()
        .map(parcel -> parcel.copy(pull.shard()))
        .toList();
  }

  /** Fetches missing parcels, a shard at a time, and gives the sources that could not be asked. */
  CompletableFuture<Set<String>> unite(List<Duty> duties) {
    return retaining(
        () -> {
          Set<String> unreached = new TreeSet<>();
          CompletableFuture<?> done = CompletableFuture.completedFuture(null);
          for (Duty duty : duties) {
            for (String source : duty.sources()) {
              done = done.thenCompose(ready -> pull(duty.shard(), source, unreached));
            }
          }
          return done.thenApply(ready -> unreached);
        });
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
}
