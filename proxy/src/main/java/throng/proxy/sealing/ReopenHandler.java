package throng.proxy.sealing;

import java.util.concurrent.CompletableFuture;
import throng.model.Epochs;
import throng.model.Gap;
import throng.net.CallException;
import throng.protocol.AdminProtocol.Closed;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerState;
import throng.proxy.publishing.LedgerReconciler;

/**
 * Takes the operator's word on how far a restored cluster had been fed, and makes a gap of those
 * epochs. Until then, {@link LedgerReconciler#awaitsOperator} keeps anything else from being
 * sealed.
 */
public final class ReopenHandler {
  private static final long PUBLISH_MILLIS = 3000;

  private final LedgerClient ledgerClient;
  private final LedgerReconciler reconciler;
  private final Sealer sealer;

  public ReopenHandler(LedgerClient ledgerClient, LedgerReconciler reconciler, Sealer sealer) {
    this.ledgerClient = ledgerClient;
    this.reconciler = reconciler;
    this.sealer = sealer;
  }

  public CompletableFuture<Closed> reopen(Closed fed) {
    if (!Epochs.isTime(fed.epoch())) {
      throw new CallException(CallException.Code.INVALID, "that epoch is not a time");
    }
    // A server that kept its disk may have brought later epochs back since storage was last asked.
    return reconciler.awaitsOperator()
        ? reconciler.refresh().thenCompose(done -> close(fed))
        : close(fed);
  }

  private CompletableFuture<Closed> close(Closed fed) {
    if (!ledgerClient.ledger().leading() || !reconciler.caughtUp()) {
      throw new CallException(
          CallException.Code.UNAVAILABLE, reconciler.problem().orElse("it does not lead"));
    }
    LedgerState now = ledgerClient.now();
    if (fed.epoch() <= now.lastEpoch()) {
      // After the machines have only restarted, nothing is missing, so no gap is needed.
      reconciler.trustDisks();
    }
    if (reconciler.awaitsOperator()) {
      // The gap is the ledger's record of the operator's word, so it has at least one epoch.
      long through = Math.max(fed.epoch(), Math.max(reconciler.noticed(), now.lastEpoch() + 1));
      through = Math.max(through, reconciler.remembered());
      // Nothing that is fed into a declared gap could ever be read.
      for (Gap declared : ledgerClient.catalog().gaps()) {
        through = Math.max(through, declared.to() - 1);
      }
      return sealer.skip(now, through).thenCompose(done -> close(fed));
    }
    if (now.lastEpoch() < fed.epoch()) {
      throw new CallException(
          CallException.Code.INVALID, "this cluster is not waiting to be reopened");
    }
    // Until storage has the gap, the ledger may yet have to give it up for storage's history.
    long closed = now.lastEpoch();
    return ledgerClient
        .await(later -> later.published() >= closed, PUBLISH_MILLIS)
        .thenApply(
            later -> {
              if (later.published() < closed || reconciler.awaitsOperator()) {
                throw new CallException(
                    CallException.Code.UNAVAILABLE, "storage has yet to take the gap");
              }
              return new Closed(closed);
            });
  }
}
