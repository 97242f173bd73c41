package throng.proxy;

import java.util.concurrent.CompletableFuture;
import throng.model.Epochs;
import throng.net.CallException;
import throng.protocol.Administration.Closed;

/**
 * Takes the operator's word on how far a restored cluster had been fed, and makes a gap of those
 * epochs. Until then, {@link Reconciler#awaitsOperator} keeps anything else from being sealed.
 */
final class Reopening {
  private final Decisions decisions;
  private final Reconciler reconciler;
  private final Sealer sealer;

  Reopening(Decisions decisions, Reconciler reconciler, Sealer sealer) {
    this.decisions = decisions;
    this.reconciler = reconciler;
    this.sealer = sealer;
  }

  CompletableFuture<Closed> reopen(Closed fed) {
    if (!Epochs.isTime(fed.epoch())) {
      throw new CallException(CallException.Code.INVALID, "that epoch is not a time");
    }
    if (!decisions.ledger().leading() || !reconciler.caughtUp()) {
      throw new CallException(
          CallException.Code.UNAVAILABLE, reconciler.problem().orElse("it does not lead"));
    }
    Decided now = decisions.now();
    if (reconciler.awaitsOperator()) {
      // The gap is the ledger's record of the operator's word, so it has at least one epoch.
      long through = Math.max(fed.epoch(), Math.max(reconciler.noticed(), now.lastEpoch() + 1));
      return sealer.skip(now, through).thenCompose(done -> reopen(fed));
    }
    if (now.lastEpoch() < fed.epoch()) {
      throw new CallException(
          CallException.Code.INVALID, "this cluster is not waiting to be reopened");
    }
    return CompletableFuture.completedFuture(new Closed(now.lastEpoch()));
  }
}
