package throng.proxy;

import throng.net.Loop;

/**
 * Says whether this proxy may seal. Voters with old disks may have elected it, so a new leader asks
 * storage again. If storage does not answer, it stands aside for a proxy that may reach it.
 */
final class LeaderCheck {
  private static final long WAIT_MILLIS = 1500;

  /** The wait while storage may still be starting. */
  private static final long FIRST_WAIT_MILLIS = 30_000;

  private final Loop loop;
  private final Decisions decisions;
  private final Reconciler reconciler;
  private boolean leading;
  private long electedAt;

  LeaderCheck(Loop loop, Decisions decisions, Reconciler reconciler) {
    this.loop = loop;
    this.decisions = decisions;
    this.reconciler = reconciler;
  }

  void poll() {
    if (leading != decisions.ledger().leading()) {
      leading = !leading;
      electedAt = loop.elapsedMillis();
      reconciler.onElection();
    }
    if (leading && !reconciler.heardMajoritySinceElection()) {
      reconciler.pollSinceElection();
      long patience = reconciler.heardMajority() ? WAIT_MILLIS : FIRST_WAIT_MILLIS;
      if (loop.elapsedMillis() - electedAt > patience) {
        decisions.ledger().standAside();
      }
    }
  }

  boolean maySeal() {
    return leading
        && decisions.ledger().leading()
        && reconciler.heardMajoritySinceElection()
        && reconciler.caughtUp()
        && !reconciler.awaitsOperator();
  }
}
