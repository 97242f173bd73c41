package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import throng.net.loop.Loop;
import throng.proxy.decisions.Decision;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.PhoneTable;
import throng.proxy.wire.ProxyProtocol.TableRequest;

/**
 * Makes one decision's tables on a standby that has their parcels, but not the tables before. The
 * holder that it replaces has kept those, so neither the new tables nor the verdicts depend on the
 * tallier alone. It goes on for as long as such a holder shows signs of life, however slow it is.
 *
 * <p>A standby that has an old table, but no time to scan it, copies the new one. It scans after
 * all if the tallier is lost first.
 */
final class TableRebuild {
  private final Loop loop;
  private final PeerClient peers;
  private final TableCopier copier;
  private final TableStore tables;
  private final Decision decision;
  private final Map<Integer, List<String>> keepers;
  private final IntConsumer make;
  private final Deque<Integer> queue;
  private final Set<Integer> pending;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  /**
   * Starts at once.
   *
   * @param keepers for each shard, the proxies that may have its old table
   * @param make replaces a shard's old table, once that is in the store, with the new
   */
  TableRebuild(
      Loop loop,
      TableCopier copier,
      TableStore tables,
      Decision decision,
      Map<Integer, List<String>> keepers,
      IntConsumer make) {
    this.loop = loop;
    this.copier = copier;
    this.tables = tables;
    this.decision = decision;
    this.keepers = keepers;
    this.make = make;
    peers = copier.peers();
    queue = new ArrayDeque<>(keepers.keySet());
    pending = new TreeSet<>(queue);
    // It has one epoch for them all, so small tables don't wait for a round trip each.
    int phones = decision.shards().stream().mapToInt(Decision.Shard::phones).reduce(1, Math::max);
    int atOnce = 1 + TableCopier.PHONES_A_CALL / phones;
    for (int started = 0; started < Math.min(atOnce, keepers.size() + 1); started++) {
      next();
    }
  }

  /** The shards whose tables it may yet make. */
  Set<Integer> pending() {
    return Set.copyOf(pending);
  }

  boolean isPending(int shard) {
    return pending.contains(shard);
  }

  /** Completes once it needs the parcels no more. */
  CompletableFuture<Void> ended() {
    return ended;
  }

  void stop() {
    queue.clear();
    pending.clear();
    ended.complete(null);
  }

  private void next() {
    pending.removeIf(this::isHere);
    queue.retainAll(pending);
    if (pending.isEmpty()) {
      stop();
    } else if (!queue.isEmpty()) {
      rebuild(queue.remove());
    }
  }

  private void rebuild(int shard) {
    Decision.Shard decided = decision.shards().get(shard);
    boolean hasBase = tables.find(shard, decided.base()).isPresent();
    TableRequest request =
        hasBase
            ? new TableRequest(decision.epoch(), shard, decided.table(), 0)
            : new TableRequest(decision.manifest().previous(), shard, decided.base(), 0);
    List<String> sources =
        hasBase ? decided.holders().subList(0, 1) : keepers.getOrDefault(shard, List.of());
    loop.when(
        copier.copy(request, sources, () -> pending.contains(shard)),
        copy -> {
          PhoneTable table = copy.table();
          // The sealer waits for a rebuild, and only the next epoch can make room.
          if (table == null
              && !copy.full()
              && pending.contains(shard)
              && !isHere(shard)
              && copy.unanswered().stream().anyMatch(peers::inContact)) {
            loop.schedule(TableFetcher.RETRY_MILLIS, () -> rebuild(shard));
            return;
          }
          boolean wanted = pending.remove(shard) && !isHere(shard);
          if (table != null && wanted) {
            tables.put(shard, new TableRef(request.table(), completedFuture(table)));
          } else if (table != null) {
            table.free();
          }
          if (wanted && !isHere(shard) && (hasBase || table != null)) {
            make.accept(shard);
          }
          next();
        },
        failure -> stop());
  }

  private boolean isHere(int shard) {
    return tables.find(shard, decision.shards().get(shard).table()).isPresent();
  }
}
