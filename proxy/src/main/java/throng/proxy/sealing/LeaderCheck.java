package throng.proxy.sealing;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.net.loop.Loop;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.peers.PeerClient;
import throng.proxy.publishing.LedgerReconciler;

/**
 * Says whether this proxy may seal. Voters with old disks may have elected it, so a new leader asks
 * storage again. If storage does not answer, it stands aside for a proxy that may reach it. So does
 * one whose links are slow, and one that misses holders which another reaches.
 */
public final class LeaderCheck {
  private static final long WAIT_MILLIS = 1500;

  /** The wait while storage may still be starting. */
  private static final long FIRST_WAIT_MILLIS = 30_000;

  /** Proxies find one that has died at slightly different moments. */
  private static final long OUTREACHED_MILLIS = 700;

  /** If nobody takes the lead by then, a short epoch is better than none. */
  private static final long HANDOVER_MILLIS = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderCheck.class);

  private final Loop loop;
  private final PeerClient peers;
  private final SlowLeaderDetector slowness;
  private final LedgerClient ledgerClient;
  private final LedgerReconciler reconciler;
  private boolean leading;
  private long electedAt;

  /** When it last reached the holders as well as any other proxy that could lead. */
  private long reachedAt;

  public LeaderCheck(
      Loop loop, PeerClient peers, LedgerClient ledgerClient, LedgerReconciler reconciler) {
    this.loop = loop;
    this.peers = peers;
    slowness = new SlowLeaderDetector(loop.elapsedMillis());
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

  /** To be called several times a second. */
  public void tick() {
    if (!leading || !peers.outreached()) {
      reachedAt = loop.elapsedMillis();
    } else if (loop.elapsedMillis() - reachedAt > OUTREACHED_MILLIS) {
      ledgerClient.ledger().standAside();
    }
    standAsideIfSlow(false);
  }

  /** A leader on a thin link finds its peers slow one after another, and would try each in vain. */
  void onFailedAttempt() {
    standAsideIfSlow(true);
  }

  private void standAsideIfSlow(boolean attemptFailed) {
    long own = peers.peakRoundTripMillis();
    long best = peers.bestRoundTripMillis();
    if (slowness.shouldHandOver(
        loop.elapsedMillis(), leading, own, best, peers.passedOver(), attemptFailed)) {
      LOG.info("stands aside: its round trips take {} ms, and another voter's {} ms", own, best);
      peers.saySlow();
      ledgerClient.ledger().standAside();
    }
  }

  boolean maySeal() {
    return leading
        && ledgerClient.ledger().leading()
        && (!peers.outreached() || loop.elapsedMillis() - reachedAt > HANDOVER_MILLIS)
        && reconciler.heardMajoritySinceElection()
        && reconciler.caughtUp()
        && !reconciler.awaitsOperator();
  }
}
