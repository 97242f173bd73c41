package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount;
import throng.proxy.memory.MemoryAccount.Claim;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.Journal;
import throng.proxy.wire.JournalProtocol;
import throng.proxy.wire.JournalProtocol.PageRequest;

/**
 * Fetches a resting standby's {@link Journal}s, one page at a time from each tallier, or a few if
 * that takes long.
 */
final class JournalFetcher {
  /** Pages in a row take their time for the round trips, and leave the link mostly idle. */
  private static final int MOST_AT_ONCE = 3;

  /**
   * A journal goes beside the ones before it once it has waited one part in so many of its time.
   */
  private static final int WAITS_IN_PATIENCE = 10;

  private final Loop loop;
  private final PeerClient peers;
  private final BufferPool pool;
  private final long patienceMillis;

  /** By tallier, the ends of the last fetches that were asked for, oldest first. */
  private final Map<String, Deque<CompletableFuture<?>>> lastFetches = new HashMap<>();

  /** By shard. */
  private final Multimap<Integer, CompletableFuture<Optional<Journal>>> awaited =
      ArrayListMultimap.create();

  JournalFetcher(NodeContext context, PeerClient peers, BufferPool pool) {
    this.peers = peers;
    this.pool = pool;
    loop = context.loop();
    patienceMillis = patienceMillis(context);
  }

  /** After so long, a scan in a journal's place can still end before the next close. */
  static long patienceMillis(NodeContext context) {
    return context.settings().parameters().epochMillis() / 2;
  }

  /** Gives a shard's journal if it comes in time, for the caller to free. It never fails. */
  CompletableFuture<Optional<Journal>> fetch(Decision decision, int shard) {
    Decision.Shard decided = decision.shards().get(shard);
    String tallier = decided.holders().get(0);
    Journal journal = new Journal(pool);
    CompletableFuture<Optional<Journal>> result = new CompletableFuture<>();
    Loop.Timer timer = loop.timeout(patienceMillis, () -> result.complete(Optional.empty()));
    loop.when(
        turnOf(tallier, result),
        ended -> ask(tallier, decision.epoch(), decided.table(), journal, result),
        never -> {});
    awaited.put(shard, result);
    return result.whenComplete(
        (found, never) -> {
          timer.cancel();
          awaited.remove(shard, result);
          if (found.isEmpty()) {
            journal.free();
          }
        });
  }

  private CompletableFuture<?> turnOf(String tallier, CompletableFuture<?> fetch) {
    Deque<CompletableFuture<?>> last =
        lastFetches.computeIfAbsent(tallier, unused -> new ArrayDeque<>());
    CompletableFuture<?> alone = last.isEmpty() ? completedFuture(null) : last.getLast();
    CompletableFuture<?> beside =
        last.size() < MOST_AT_ONCE ? completedFuture(null) : last.remove();
    last.add(CompletableFuture.allOf(alone, fetch));
    CompletableFuture<Void> waited = new CompletableFuture<>();
    return CompletableFuture.anyOf(
        loop.hedged(alone, patienceMillis / WAITS_IN_PATIENCE, () -> waited.complete(null)),
        CompletableFuture.allOf(waited, beside));
  }

  /** Waits for no more journals of a shard. */
  void giveUp(int shard) {
    List.copyOf(awaited.get(shard)).forEach(journal -> journal.complete(Optional.empty()));
  }

  /** Following it may add an entry for each five of its longs. */
  private boolean fits(long longs) {
    return pool.account()
        .fits(Claim.JOURNAL, longs * Long.BYTES + longs / 5 * MemoryAccount.TABLE_BYTES_A_PHONE);
  }

  private void ask(
      String tallier,
      long epoch,
      long table,
      Journal journal,
      CompletableFuture<Optional<Journal>> result) {
    // Parcels need the link more, and a scan can take a journal's place.
    // It does not wait for the queue to clear: on a thin link, it would fill each gap.
    if (result.isDone() || peers.links().isBackedUp(tallier)) {
      result.complete(Optional.empty());
      return;
    }
    loop.when(
        peers.call(tallier, JournalProtocol.FETCH, new PageRequest(epoch, table, journal.size())),
        page -> {
          if (result.isDone() || page.longs().length == 0 || !fits(page.size())) {
            result.complete(Optional.empty());
            return;
          }
          journal.add(page.longs(), page.longs().length);
          if (journal.size() < page.size()) {
            ask(tallier, epoch, table, journal, result);
          } else {
            result.complete(Optional.of(journal));
          }
        },
        failure -> result.complete(Optional.empty()));
  }
}
