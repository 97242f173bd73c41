package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Rows;
import throng.proxy.decisions.Decision;
import throng.proxy.holding.ScanRunner.Job;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount.Claim;
import throng.proxy.phones.HeldParcel;
import throng.proxy.wire.ProxyProtocol.TableRequest;
import throng.proxy.wire.ProxyProtocol.Terms;

/**
 * Keeps one shard's parcels of the epochs that are decided while its table is being copied, and
 * then scans them. So a copy may take many epochs, and a table may be of any size.
 */
final class CatchUp {
  /** One shard's rows of so many epochs take about as much memory as a proxy's of one. */
  private static final int MAX_EPOCHS = 32;

  private final int shard;
  private final BufferPool pool;
  private final BufferPool.Arena arena;
  private final Deque<Missed> missed = new ArrayDeque<>();

  /** The name of the newest table that it can make, or {@link Decision#NONE} once it is lost. */
  private long newest;

  private int kept;

  private record Missed(Terms terms, Decision.Shard decided, List<HeldParcel> parcels) {}

  CatchUp(TableRequest copied, BufferPool pool) {
    shard = copied.shard();
    newest = copied.table();
    this.pool = pool;
    arena = pool.arena();
  }

  /** Takes each later decision, with what this proxy holds of its epoch. */
  void follow(Decision decision, @Nullable HeldEpoch reports) {
    Decision.Shard decided = decision.shards().get(shard);
    if (!isPossible() || decided.table() == newest) {
      return;
    }
    Optional<List<HeldParcel>> parcels =
        Optional.ofNullable(reports)
            .filter(held -> decided.base() == newest && kept++ < MAX_EPOCHS)
            .filter(
                held ->
                    pool.fitsArena(
                        Claim.PARCELS, (long) held.shards().get(shard).rows() * Rows.BYTES))
            .flatMap(held -> held.shards().get(shard).asOf(decided.parcels()));
    newest = parcels.isPresent() ? decided.table() : Decision.NONE;
    parcels.ifPresent(
        some ->
            missed.add(
                new Missed(
                    Tallier.termsOf(decision),
                    decided,
                    some.stream().map(each -> HeldParcel.keep(each.copy(shard), arena)).toList())));
  }

  /** Whether it has had the very parcels of every epoch since. */
  boolean isPossible() {
    return newest != Decision.NONE;
  }

  /** Takes over the copied table, and puts the newest into the store if it can make that. */
  CompletableFuture<Void> replay(TableRef table, ScanRunner runner, TableStore store) {
    Missed next = missed.poll();
    if (!isPossible()) {
      table.release();
      return completedFuture(null);
    }
    if (next == null) {
      store.put(shard, table);
      return completedFuture(null);
    }
    Job job = new Job(shard, table, next.decided.parcels(), next.parcels);
    return runner
        .run(next.terms, List.of(job), false)
        .whenComplete((output, failure) -> table.release())
        .thenApply(output -> completedFuture(ScanRunner.made(output, shard).table()))
        .thenCompose(made -> replay(new TableRef(next.decided.table(), made), runner, store));
  }

  /** Gives the parcels' memory back. */
  void close() {
    arena.release();
  }
}
