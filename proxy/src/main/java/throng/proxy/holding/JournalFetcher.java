package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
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

/** Fetches a resting standby's {@link Journal}s, one page at a time from each tallier. */
final class JournalFetcher {
  /** Calls queue for so long behind a collection of garbage, on a link that has room. */
  private static final long MOMENT_MILLIS = 1000;

  private final Loop loop;
  private final PeerClient peers;
  private final BufferPool pool;
  private final long patienceMillis;

  /** By tallier, the end of the last fetch that was asked for. */
  private final Map<String, CompletableFuture<?>> lastFetches = new HashMap<>();

  /** By tallier, since when every fetch has found calls queueing on its link. */
  private final Map<String, Long> backedUpSince = new HashMap<>();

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
    CompletableFuture<?> turn = lastFetches.getOrDefault(tallier, completedFuture(null));
    loop.when(
        turn,
        ended -> ask(tallier, decision.epoch(), decided.table(), journal, result),
        never -> {});
    CompletableFuture<?> ended = CompletableFuture.allOf(turn, result);
    lastFetches.put(tallier, ended);
    loop.when(ended, done -> lastFetches.remove(tallier, ended), never -> {});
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
    if (result.isDone()) {
      return;
    }
    if (peers.links().isBackedUp(tallier)) {
      long since = backedUpSince.computeIfAbsent(tallier, unused -> loop.runningMillis());
      if (loop.runningMillis() - since < MOMENT_MILLIS) {
        loop.schedule(Loop.TURN_MILLIS, () -> ask(tallier, epoch, table, journal, result));
      } else {
        result.complete(Optional.empty());
      }
      return;
    }
    backedUpSince.remove(tallier);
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
