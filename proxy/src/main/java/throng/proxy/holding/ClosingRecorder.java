package throng.proxy.holding;

import java.util.Set;
import throng.model.ClockSource;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerEntry.Closed;

/**
 * Tells the ledger which sources have closed. Each decision does that too, but under the feed clock
 * the next may come only after every proxy has restarted.
 */
public final class ClosingRecorder {
  private final Loop loop;
  private final boolean needed;
  private final SourceTracker sources;
  private final LedgerClient ledgerClient;
  private boolean appending;

  public ClosingRecorder(NodeContext context, SourceTracker sources, LedgerClient ledgerClient) {
    loop = context.loop();
    needed = context.settings().parameters().clock() == ClockSource.FEED;
    this.sources = sources;
    this.ledgerClient = ledgerClient;
  }

  /** To be called several times a second. Any proxy may be the only one that heard. */
  public void tick() {
    if (!needed || appending) {
      return;
    }
    Set<Integer> open =
        ledgerClient.now().lastDecision().map(Decision::openSources).orElse(Set.of());
    Set<Integer> closed =
        open.isEmpty() ? open : Set.copyOf(sources.closedOf(open, ledgerClient.now().lastEpoch()));
    if (!closed.isEmpty()) {
      appending = true;
      loop.when(
          ledgerClient.append(new Closed(closed)),
          done -> appending = false,
          failure -> appending = false);
    }
  }
}
