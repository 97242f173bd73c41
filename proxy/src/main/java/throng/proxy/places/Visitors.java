package throng.proxy.places;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.PlaceCount;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerState;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.Arrivals;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Recall;
import throng.proxy.wire.ProxyProtocol.Recalled;

/**
 * Remembers for an hour who arrived at named places. Every proxy keeps all of it, as a chain that
 * hangs from the ledger's last decision, and fetches any link that it lacks. So any proxy can take
 * over as sealer, and the memory survives while one of them does.
 */
public final class Visitors {
  private static final int RECALL_BYTES = 8 << 20;
  private static final long TIDY_MILLIS = 1000;

  private final Loop loop;
  private final Parameters parameters;
  private final Epochs epochs;
  private final PeerClient peers;
  private final LedgerClient ledgerClient;
  private final Map<Long, Arrivals> byAttempt = new HashMap<>();

  /** An attempt whose arrivals every other proxy has said that it lacks. */
  private long lostForGood = Arrivals.ORIGIN;

  public Visitors(NodeContext context, PeerClient peers, LedgerClient ledgerClient) {
    this.peers = peers;
    this.ledgerClient = ledgerClient;
    loop = context.loop();
    parameters = context.settings().parameters();
    epochs = parameters.epochs();
    context.router().answer(ProxyProtocol.REMEMBER, this::remember);
    context.router().answer(ProxyProtocol.RECALL, this::recall);
    loop.schedule(TIDY_MILLIS, this::tidy);
  }

  /**
   * The epoch to seal on the way to {@code wanted}. A slot's counts go out with its last epoch, so
   * that one is sealed even if it is a gap.
   */
  public long firstToSeal(LedgerState ledgerState, long wanted) {
    long last = ledgerState.lastEpoch();
    long endOfSlot = (epochs.slot(last) + 1) * epochs.perSlot() - 1;
    return last == Epochs.NONE || last == endOfSlot ? wanted : Math.min(wanted, endOfSlot);
  }

  /** The unbroken chain that ends with a decision. */
  public VisitLog log(LedgerState ledgerState) {
    List<Decision> recent = ledgerState.recent();
    long last = ledgerState.last() == null ? Arrivals.ORIGIN : Arrivals.LOST;
    last = recent.isEmpty() ? last : recent.get(recent.size() - 1).attempt();
    List<Arrivals> chain = chain(last, Long.MAX_VALUE);
    long missingThrough = ledgerState.lastEpoch();
    if (!chain.isEmpty()) {
      Arrivals oldest = chain.get(chain.size() - 1);
      missingThrough = oldest.previousEpoch();
    }
    return new VisitLog(
        parameters,
        ledgerClient.catalog().places(),
        last,
        ledgerState.lastEpoch(),
        chain,
        missingThrough);
  }

  /** Gives an attempt's arrivals to the others. Completes once one has them, or none will. */
  public CompletableFuture<Void> share(Arrivals arrivals) {
    remember(arrivals);
    CompletableFuture<Void> copied = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        peers.others().stream()
            .map(peer -> peers.call(peer, ProxyProtocol.REMEMBER, arrivals))
            .map(call -> call.thenRun(() -> copied.complete(null)))
            .toArray(CompletableFuture[]::new);
    loop.when(CompletableFuture.allOf(calls), copied::complete, failure -> copied.complete(null));
    return copied;
  }

  /** Fetches the links that a decision's chain lacks, for as long as another proxy has them. */
  public CompletableFuture<Void> mend(LedgerState ledgerState) {
    long missing = missingLink(ledgerState);
    if (missing == Arrivals.ORIGIN) {
      return CompletableFuture.completedFuture(null);
    }
    List<Node> asked = peers.others();
    return peers
        .gather(asked, ProxyProtocol.RECALL, new Recall(missing))
        .thenCompose(
            answers -> {
              answers.values().forEach(answer -> answer.arrivals().forEach(this::remember));
              if (byAttempt.containsKey(missing)) {
                return mend(ledgerState);
              }
              lostForGood = answers.size() == asked.size() ? missing : lostForGood;
              return CompletableFuture.completedFuture(null);
            });
  }

  /** Whether this proxy lacks visits that another may still have. */
  public boolean incomplete() {
    return missingLink(ledgerClient.now()) != Arrivals.ORIGIN;
  }

  /** The attempt to fetch next, or {@link Arrivals#ORIGIN} if there is none. */
  private long missingLink(LedgerState ledgerState) {
    VisitLog log = log(ledgerState);
    List<Arrivals> chain = log.chain();
    long missing = chain.isEmpty() ? log.lastAttempt() : chain.get(chain.size() - 1).previous();
    boolean wanted =
        !log.places().isEmpty()
            && missing > Arrivals.ORIGIN
            && missing != lostForGood
            && epochs.slot(log.missingThrough()) >= oldestSlot(ledgerState);
    return wanted ? missing : Arrivals.ORIGIN;
  }

  private void tidy() {
    long oldest = oldestSlot(ledgerClient.now());
    byAttempt.values().removeIf(arrivals -> epochs.slot(arrivals.epoch()) < oldest);
    Runnable again = () -> loop.schedule(TIDY_MILLIS, this::tidy);
    loop.when(mend(ledgerClient.now()), done -> again.run(), failure -> again.run());
  }

  private long oldestSlot(LedgerState ledgerState) {
    return epochs.slot(ledgerState.lastEpoch()) - PlaceCount.SLOTS + 1;
  }

  private Empty remember(Arrivals arrivals) {
    byAttempt.put(arrivals.attempt(), arrivals);
    return Empty.VALUE;
  }

  private Recalled recall(Recall recall) {
    return new Recalled(chain(recall.attempt(), RECALL_BYTES));
  }

  private List<Arrivals> chain(long attempt, long maxBytes) {
    List<Arrivals> chain = new ArrayList<>();
    long bytes = 0;
    for (Arrivals link = byAttempt.get(attempt);
        link != null && bytes < maxBytes;
        link = byAttempt.get(link.previous())) {
      chain.add(link);
      bytes += link.rows().length;
    }
    return chain;
  }
}
