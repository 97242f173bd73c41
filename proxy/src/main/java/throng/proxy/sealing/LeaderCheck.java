package throng.proxy.sealing;

import throng.net.loop.Loop;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerState;
import throng.proxy.publishing.LedgerReconciler;

/**
 * Says whether this proxy may decide. Voters with old disks may have elected it, so a new leader
 * asks storage again. If storage does not answer, it stands aside for a proxy that may reach it.
 */
public final class LeaderCheck {
  private static final long WAIT_MILLIS = 1500;

  /** The wait while storage may still be starting. */
  private static final long FIRST_WAIT_MILLIS = 30_000;

  private final Loop loop;
  private final LedgerClient ledgerClient;
  private final LedgerReconciler reconciler;
  private boolean leading;
  private long electedAt;

  public LeaderCheck(Loop loop, LedgerClient ledgerClient, LedgerReconciler reconciler) {
    this.loop = loop;
    this.ledgerClient = ledgerClient;
    this.reconciler = reconciler;
  }

  public void poll() {
    if (leading != ledgerClient.ledger().leading()) {
      leading = !leading;
      electedAt = loop.elapsedMillis();
      reconciler.onElection();
    }
    if (leading && !reconciler.heardMajoritySinceElection()) {
      reconciler.pollSinceElection();
      long timeout = reconciler.heardMajority() ? WAIT_MILLIS : FIRST_WAIT_MILLIS;
      if (loop.elapsedMillis() - electedAt > timeout) {
        ledgerClient.ledger().standAside();
      }
    }
  }

  /** Whether this proxy leads, and may append a release or a gap. */
  boolean mayDecide() {
    return leading
        && ledgerClient.ledger().leading()
        && reconciler.heardMajoritySinceElection()
        && followsStorage();
  }

  /** Whether, as far as this proxy knows, no epoch after the ledger's last has been decided. */
  boolean nothingLost() {
    LedgerState now = ledgerClient.now();
    return followsStorage() && !now.recovered() && reconciler.noticed() <= now.lastEpoch();
  }

  private boolean followsStorage() {
    return reconciler.caughtUp() && !reconciler.awaitsOperator();
  }
}
