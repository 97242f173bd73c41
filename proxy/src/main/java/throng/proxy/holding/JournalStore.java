package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import throng.model.Epochs;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.phones.Journal;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.JournalPage;
import throng.proxy.wire.ProxyProtocol.JournalRequest;

/** Keeps the journals of what this proxy has tallied, until their standbys have fetched them. */
final class JournalStore {
  /** By now a standby has given up, even if it heard of the decision late. */
  private static final long KEEP_MILLIS = 2 * JournalFetcher.ALL_MILLIS;

  private final Loop loop;

  /** By their tables' names. */
  private final Map<Long, Journal> journals = new HashMap<>();

  /** Ends when those of all decisions so far are here. */
  private CompletableFuture<?> written = completedFuture(null);

  private CompletableFuture<Void> nextDecision = new CompletableFuture<>();
  private long decided = Epochs.NONE;

  JournalStore(NodeContext context) {
    loop = context.loop();
    context.router().on(ProxyProtocol.FETCH_JOURNALS, this::serve);
  }

  /** Takes over those of some tables, which are being written. */
  void add(List<Long> tables, CompletableFuture<List<Optional<Journal>>> some) {
    written =
        CompletableFuture.allOf(written, some.thenAccept(each -> put(tables, each)))
            .exceptionally(failure -> null);
  }

  /** To be called once a decision's journals have been added. */
  void onDecided(long epoch) {
    decided = epoch;
    CompletableFuture<Void> awaited = nextDecision;
    nextDecision = new CompletableFuture<>();
    awaited.complete(null);
  }

  private void put(List<Long> tables, List<Optional<Journal>> some) {
    Streams.forEachPair(
        tables.stream(),
        some.stream(),
        (table, journal) -> journal.ifPresent(it -> journals.put(table, it)));
    loop.schedule(KEEP_MILLIS, () -> tables.forEach(this::drop));
  }

  private void drop(long table) {
    Journal journal = journals.remove(table);
    if (journal != null) {
      journal.free();
    }
  }

  /** A standby may hear of a decision first. */
  private CompletableFuture<JournalPage> serve(JournalRequest request) {
    CompletableFuture<Void> known =
        request.epoch() > decided ? nextDecision.copy() : completedFuture(null);
    return loop.hedged(known, JournalFetcher.ALL_MILLIS, () -> known.complete(null))
        .thenCompose(decision -> written)
        .thenApply(ready -> page(request));
  }

  private JournalPage page(JournalRequest request) {
    List<List<byte[]>> page = new ArrayList<>();
    int room = Math.min(request.bytes(), TableCopier.BYTES_A_CALL);
    int next = request.firstChunk();
    for (long table : request.tables()) {
      Journal journal = journals.get(table);
      List<byte[]> chunks = new ArrayList<>();
      page.add(chunks);
      for (; journal != null && next < journal.chunks(); next++) {
        if (room <= 0) {
          return new JournalPage(page, true);
        }
        chunks.add(journal.copyOfChunk(next));
        room -= chunks.get(chunks.size() - 1).length;
      }
      drop(table);
      next = 0;
    }
    return new JournalPage(page, false);
  }
}
