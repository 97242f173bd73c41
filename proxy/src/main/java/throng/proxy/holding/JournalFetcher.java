package throng.proxy.holding;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import throng.net.loop.Loop;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.Journal;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.JournalPage;
import throng.proxy.wire.ProxyProtocol.JournalRequest;

/**
 * Fetches one tallier's journals of one epoch. It soon gives up, since a scan does without them,
 * and feeds may be waiting for this proxy's verdicts.
 */
final class JournalFetcher {
  static final long ALL_MILLIS = 2500;
  private static final long PAGE_MILLIS = 600;

  /** Pages double from this size, so that a thin link is given up before it is clogged. */
  private static final int FIRST_BYTES = 8 << 10;

  private final Loop loop;
  private final PeerClient peers;
  private final BufferPool pool;
  private final String tallier;
  private final long epoch;
  private final Deque<Long> wanted = new ArrayDeque<>();
  private final Map<Long, Journal> found = new HashMap<>();
  private final CompletableFuture<Map<Long, Journal>> result = new CompletableFuture<>();

  /** What has come of the first that is wanted. */
  private Journal partial;

  JournalFetcher(Loop loop, PeerClient peers, BufferPool pool, String tallier, long epoch) {
    this.loop = loop;
    this.peers = peers;
    this.pool = pool;
    this.tallier = tallier;
    this.epoch = epoch;
    partial = new Journal(pool);
  }

  /**
   * Gives those that came whole, by their tables' names, for the caller to free. It never fails.
   */
  CompletableFuture<Map<Long, Journal>> fetch(Collection<Long> tables) {
    wanted.addAll(tables);
    ask(FIRST_BYTES);
    return inTime(result, ALL_MILLIS);
  }

  private void ask(int bytes) {
    JournalRequest request =
        new JournalRequest(epoch, List.copyOf(wanted), partial.chunks(), bytes);
    loop.when(
        inTime(peers.call(tallier, ProxyProtocol.FETCH_JOURNALS, request), PAGE_MILLIS),
        page -> take(page, bytes),
        failure -> end());
  }

  private <T> CompletableFuture<T> inTime(CompletableFuture<T> work, long millis) {
    Loop.Timer timer = loop.timeout(peers.hedgeMillis(millis), this::end);
    return work.whenComplete((value, failure) -> timer.cancel());
  }

  private void take(JournalPage page, int bytes) {
    if (result.isDone()) {
      return;
    }
    int ended = page.chunks().size() - (page.more() ? 1 : 0);
    for (List<byte[]> chunks : page.chunks()) {
      chunks.forEach(chunk -> partial.add(ByteBuffer.wrap(chunk)));
      if (ended-- > 0) {
        long table = wanted.remove();
        if (chunks.isEmpty()) {
          partial.free();
        } else {
          found.put(table, partial);
        }
        partial = new Journal(pool);
      }
    }
    if (page.more()) {
      ask(Math.min(TableCopier.BYTES_A_CALL, 2 * bytes));
    } else {
      end();
    }
  }

  private void end() {
    partial.free();
    result.complete(found);
  }
}
