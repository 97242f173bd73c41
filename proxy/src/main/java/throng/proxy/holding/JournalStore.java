package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import throng.model.Epochs;
import throng.model.Node;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.proxy.decisions.Decision;
import throng.proxy.phones.Journal;
import throng.proxy.wire.JournalProtocol;
import throng.proxy.wire.JournalProtocol.Page;
import throng.proxy.wire.JournalProtocol.PageRequest;
import throng.proxy.wire.JournalProtocol.Rest;

/**
 * The {@link Journal}s that this proxy writes as a tallier, for the standbys that have said that
 * they rest. Each is kept until it has been fetched, or its standby has stopped waiting.
 */
final class JournalStore {
  /** A standby may hear of a decision, and ask for the next epoch, before this proxy has. */
  private static final int RESTS_A_STANDBY = 2;

  private final String self;
  private final String host;
  private final Loop loop;
  private final Supplier<List<Node>> proxies;
  private final BooleanSupplier linksAreShort;
  private final long patienceMillis;
  private final Map<String, Queue<Rest>> rests = new HashMap<>();

  /** By their tables' names. */
  private final Map<Long, CompletableFuture<Optional<Journal>>> written = new HashMap<>();

  private CompletableFuture<Void> nextDecision = new CompletableFuture<>();
  private long decided = Epochs.NONE;

  JournalStore(NodeContext context, Supplier<List<Node>> proxies, BooleanSupplier linksAreShort) {
    this.proxies = proxies;
    this.linksAreShort = linksAreShort;
    host = context.self().host();
    self = context.self().name();
    loop = context.loop();
    patienceMillis = JournalFetcher.patienceMillis(context);
    context.router().answer(JournalProtocol.REST, this::note);
    context.router().on(JournalProtocol.FETCH, this::serve);
  }

  /** Journals add a quarter to what a proxy sends, so on short links the standby scans instead. */
  private Empty note(Rest rest) {
    if (linksAreShort.getAsBoolean()
        && proxies.get().stream()
            .anyMatch(proxy -> proxy.name().equals(rest.standby()) && !proxy.host().equals(host))) {
      throw new CallException(CallException.Code.UNAVAILABLE, "reports need this proxy's links");
    }
    rests
        .computeIfAbsent(rest.standby(), unused -> EvictingQueue.create(RESTS_A_STANDBY))
        .add(rest);
    return Empty.VALUE;
  }

  /** Whether a shard's standby waits for a journal from this proxy. */
  boolean isWanted(Decision decision, int shard) {
    List<String> holders = decision.shards().get(shard).holders();
    Queue<Rest> asked = holders.indexOf(self) == 0 ? rests.get(Iterables.getLast(holders)) : null;
    return asked != null
        && asked.stream()
            .anyMatch(
                rest ->
                    rest.after() == decision.manifest().previous()
                        && rest.shards().contains(shard));
  }

  /** Takes over a table's journal, which is being written. */
  void add(long table, CompletableFuture<Optional<Journal>> journal) {
    written.put(table, journal);
    loop.schedule(2 * patienceMillis, () -> drop(table));
  }

  /** To be called once a decision's journals have been added. */
  void onDecided(long epoch) {
    decided = epoch;
    rests.values().removeIf(asked -> asked.stream().allMatch(rest -> rest.after() < epoch));
    CompletableFuture<Void> waiting = nextDecision;
    nextDecision = new CompletableFuture<>();
    waiting.complete(null);
  }

  private void drop(long table) {
    CompletableFuture<Optional<Journal>> journal = written.remove(table);
    if (journal != null) {
      loop.when(journal, made -> made.ifPresent(Journal::free), failure -> {});
    }
  }

  private CompletableFuture<Page> serve(PageRequest request) {
    CompletableFuture<Void> known =
        request.epoch() > decided ? nextDecision.copy() : completedFuture(null);
    return loop.hedged(known, patienceMillis, () -> known.complete(null))
        .thenCompose(
            ready -> written.getOrDefault(request.table(), completedFuture(Optional.empty())))
        .thenApply(journal -> journal.map(found -> page(found, request)).orElse(Page.NONE));
  }

  private Page page(Journal journal, PageRequest request) {
    if (request.from() >= journal.size()) {
      return Page.NONE;
    }
    Page page = new Page(journal.size(), journal.page(request.from(), JournalProtocol.PAGE_LONGS));
    if (request.from() + page.longs().length == page.size()) {
      drop(request.table());
    }
    return page;
  }
}
