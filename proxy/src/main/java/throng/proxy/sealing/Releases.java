package throng.proxy.sealing;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import throng.cloak.Holdback;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.catalog.GeographyCache;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.metrics.EpochPhases;
import throng.proxy.peers.PeerClient;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.wire.ProxyProtocol.Inventory;

/**
 * Turns an epoch's tallies into its release. Several attempts, on several proxies, may do that at
 * once, so it must change nothing: only the ledger's decision does.
 */
final class Releases {
  private final Loop loop;
  private final PeerClient peers;
  private final GeographyCache geographies;
  private final HoldbackSecret secret;
  private final EpochPhases phases;
  private final FlowCloser flows;

  Releases(
      NodeContext context,
      PeerClient peers,
      GeographyCache geographies,
      HoldbackSecret secret,
      EpochPhases phases,
      FlowCloser flows) {
    this.flows = flows;
    this.phases = phases;
    this.peers = peers;
    this.geographies = geographies;
    this.secret = secret;
    loop = context.loop();
  }

  /**
   * Gives the release, which is a gap if the tallies count too few.
   *
   * @param reach the share of a feed's reports that must have reached the tallies
   */
  CompletableFuture<Release> build(
      EpochDraft draft,
      Collection<Inventory> inventories,
      TalliedEpoch tallied,
      double reach,
      Cloakers cloakers) {
    if (!tallied.hasReports() && tallied.phones() < draft.rules().k()) {
      return CompletableFuture.completedFuture(draft.gap(inventories));
    }
    Tally tally =
        tallied.lostTables() ? Tally.TABLE_LOST : reach < 1 ? Tally.IN_DOUBT : Tally.WHOLE;
    Holdback holdback = secret.holdback(draft.rules());
    return geographies
        .get(draft.rules(), draft.catalog().version(), draft.epoch())
        .thenCompose(
            geography ->
                new ReleaseBuilder(
                        loop,
                        peers,
                        phases,
                        draft,
                        geography,
                        tallied,
                        inventories,
                        tally,
                        holdback,
                        flows.readyAfter(draft.before()))
                    .build(cloakers));
  }
}
