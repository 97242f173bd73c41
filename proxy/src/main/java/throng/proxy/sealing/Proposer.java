package throng.proxy.sealing;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Manifest;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerEntry;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerState;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Offer;

/**
 * Takes a release to the ledger. A stand-in never appends its own, since it can't know that the
 * ledger has lost nothing, and a second cloak of a lost epoch would then leave. It offers it to the
 * leader, which has asked storage since its election, and takes it as it would its own.
 */
final class Proposer {
  /** For a committed release to be applied here, or for a leader to be elected. */
  private static final long WAIT_MILLIS = 2000;

  private static final long RETRY_MILLIS = 50;

  private static final Logger LOG = LoggerFactory.getLogger(Proposer.class);

  private final Loop loop;
  private final PeerClient peers;
  private final LedgerClient ledgerClient;
  private final LeaderCheck leaderCheck;

  /** The newest offer, until this proxy may decide. */
  private @Nullable Offer offered;

  /** Ends when the last release that this proxy appended is decided, or given up. */
  private CompletableFuture<?> appending = CompletableFuture.completedFuture(null);

  /** {@code onOffer} runs when there is one to {@link #takeOffer take}. */
  Proposer(
      NodeContext context,
      PeerClient peers,
      LedgerClient ledgerClient,
      LeaderCheck leaderCheck,
      Runnable onOffer) {
    this.peers = peers;
    this.ledgerClient = ledgerClient;
    this.leaderCheck = leaderCheck;
    loop = context.loop();
    context
        .router()
        .answer(
            ProxyProtocol.OFFER,
            offer -> {
              offered = offer;
              onOffer.run();
              return Empty.VALUE;
            });
  }

  /** Appends a release that this proxy began as the leader, or has taken. */
  CompletableFuture<?> append(Release release) {
    appending =
        ledgerClient.append(release).thenCompose(done -> awaitDecision(release, WAIT_MILLIS));
    return appending;
  }

  /** Offers a stand-in's release, made by some version of the catalog, to whoever comes to lead. */
  CompletableFuture<?> offer(Release release, long catalog) {
    LOG.info("stands in as sealer of epoch {}", release.decision().epoch());
    Offer offer = new Offer(release.encode(), catalog);
    return offer(release, offer, loop.elapsedMillis() + WAIT_MILLIS);
  }

  private CompletableFuture<?> offer(Release release, Offer offer, long deadline) {
    return ledgerClient
        .ledger()
        .leader()
        .map(leader -> peers.call(leader, ProxyProtocol.OFFER, offer))
        .orElseGet(() -> CompletableFuture.failedFuture(refusal("there is no leader")))
        .handle((taken, failure) -> failure == null ? WAIT_MILLIS : RETRY_MILLIS)
        .thenCompose(millis -> awaitDecision(release, millis))
        .thenCompose(
            now ->
                follows(release, now) && loop.elapsedMillis() < deadline
                    ? offer(release, offer, deadline).thenRun(() -> {})
                    : CompletableFuture.completedFuture(null));
  }

  /**
   * The release that a stand-in has offered, if this proxy may decide it as the next. It takes none
   * while one is on its way into the log, which is slow enough as it is.
   */
  Optional<Release> takeOffer() {
    Offer offer = offered;
    if (offer == null || !appending.isDone() || !leaderCheck.mayDecide()) {
      return Optional.empty();
    }
    offered = null;
    LedgerState now = ledgerClient.now();
    return offer.catalog() == ledgerClient.catalog().version()
            && leaderCheck.nothingLost()
            && !Backlog.full(now)
            && LedgerEntry.decode(offer.release()) instanceof Release release
            && follows(release, now)
        ? Optional.of(release)
        : Optional.empty();
  }

  /** Notes that the ledger has moved on. */
  void dropOffer() {
    appending = CompletableFuture.completedFuture(null);
    offered = null;
  }

  private CompletableFuture<LedgerState> awaitDecision(Release release, long millis) {
    return ledgerClient.await(now -> !follows(release, now), millis);
  }

  /** By the digest too, since a proxy that was paused may have the history of another ledger. */
  private static boolean follows(Release release, LedgerState state) {
    Manifest manifest = release.decision().manifest();
    Manifest last = state.last();
    return last == null
        ? manifest.previous() == state.lastEpoch()
        : manifest.parent().equals(last.id());
  }

  private static CallException refusal(String reason) {
    return new CallException(CallException.Code.UNAVAILABLE, reason);
  }
}
