package throng.proxy.sealing;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shedding;
import throng.cloak.Holdback;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CatalogStamp;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.FlowProgress;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.ManifestPart;
import throng.model.Parameters;
import throng.model.Placement;
import throng.model.RestoreNotes;
import throng.model.Rules;
import throng.model.flows.FlowPeriod;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.Decision.Crowding;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerState;
import throng.proxy.sources.EpochFacts;
import throng.proxy.sources.EpochFacts.Tally;
import throng.proxy.sources.Judgement;
import throng.proxy.sources.Patches;
import throng.proxy.sources.SourceMemory;
import throng.proxy.sources.SourceNoise;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.Terms;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.TileCounts;

/**
 * What is settled about an epoch before anything is tallied: its rules, its share of the phones and
 * its place in the chain.
 */
record EpochDraft(
    long epoch,
    int admitted,
    Parameters parameters,
    Catalog catalog,
    LedgerState before,
    boolean forgetsVisitors,
    boolean keepsShed,
    int nextCrowding,
    long leastMark) {
  EpochDraft(long epoch, int admitted, Parameters parameters, Catalog catalog, LedgerState before) {
    this(epoch, admitted, parameters, catalog, before, false, false, 0, Epochs.NONE);
  }

  EpochDraft expiringBefore(long mark) {
    return new EpochDraft(
        epoch,
        admitted,
        parameters,
        catalog,
        before,
        forgetsVisitors,
        keepsShed,
        nextCrowding,
        mark);
  }

  /**
   * Makes room if some proxy has too many visitors. All shards forget together, since the visitors
   * of some are of no use. A proxy may not yet have the tables that the last decision made smaller.
   */
  EpochDraft fitting(Collection<Inventory> inventories) {
    boolean forgets =
        inventories.stream().anyMatch(Inventory::visitorsFull)
            && !before.lastDecision().map(Decision::forgotVisitors).orElse(false);
    // Under a long carry, a phone that is dropped may not report again for a long time.
    boolean keeps =
        admitted < Shedding.ALL
            && Parameters.isLongCarry(rules().carryMillis())
            && inventories.stream().noneMatch(Inventory::tablesFull);
    int crowding = inventories.stream().mapToInt(Inventory::crowding).max().orElse(0);
    return new EpochDraft(
        epoch, admitted, parameters, catalog, before, forgets, keeps, crowding, leastMark);
  }

  /** An hour has one set of rules, even if a change for it is decided only after it has begun. */
  Rules rules() {
    Manifest last = before.last();
    Placement hours = new Placement(catalog, parameters.epochs());
    return last != null
            && hours.span(last.epoch()) == hours.span(epoch)
            && last.totals() instanceof EpochTotals.V2 totals
        ? totals.rules()
        : catalog.rulesAt(parameters, epoch);
  }

  Terms terms() {
    return new Terms(
        epoch,
        rules(),
        catalog.version(),
        admitted,
        before.failing().toArray(),
        forgetsVisitors,
        keepsShed,
        leastAdmitted(),
        before.sources().doubts(),
        before.lastDecision().map(Decision::crowding).map(Crowding::ofNext).orElse(0),
        version());
  }

  /** The cluster's version, or 0 while a proxy may not know that terms have one. */
  int version() {
    int version = catalog.get(CatalogPart.CLUSTER_VERSION);
    return version < Build.VERSION_8 ? 0 : version;
  }

  /** What its decision says of the tables' room. */
  @Nullable Crowding crowding() {
    int crowding = terms().crowding();
    return crowding == 0 && nextCrowding == 0 ? null : new Crowding(crowding, nextCrowding);
  }

  /** Whether all that was reported in the last epoch with reports still stands in some epoch. */
  boolean reportsStandThrough(long later) {
    Epochs epochs = parameters.epochs();
    long oldest = epochs.referenceMillis(later) - rules().carryMillis();
    return before.recent().stream()
        .anyMatch(each -> epochs.startMillis(each.epoch()) >= oldest && each.hadReports());
  }

  /** The least share that was admitted of any epoch whose reports can still stand. */
  private int leastAdmitted() {
    Epochs epochs = parameters.epochs();
    long oldest = epochs.at(epochs.referenceMillis(epoch) - rules().carryMillis());
    return Math.min(admitted, before.sources().leastAdmittedAfter(oldest - 1));
  }

  /** Holds the sources to their rule. */
  Judgement judge(
      Collection<Inventory> inventories,
      ScanCounts counts,
      TileCounts present,
      List<TileCounts> byPlot,
      long stored,
      Tally tally,
      Holdback holdback) {
    Rules rules = rules();
    EpochFacts facts =
        new EpochFacts(
            epoch,
            before.lastEpoch(),
            parameters,
            rules,
            catalog,
            admitted,
            leastAdmitted(),
            keepsShed,
            inventories.stream().map(Inventory::sources).toList(),
            counts,
            Maps.uniqueIndex(counts.senders(), SenderCount::sender),
            present,
            byPlot,
            stored,
            tally);
    SourceNoise noise = new SourceNoise(holdback, rules.k(), epoch);
    return Judgement.of(before.sources(), facts, new Patches(parameters.grid(rules), noise));
  }

  Release gap(Collection<Inventory> inventories) {
    return gap(inventories, EpochTotals.V2.ofGap(rules()));
  }

  /** A gap that also gives up each hour of flows that its epochs may have carried. */
  Release gapAfterLoss() {
    EpochTotals.V2 totals = EpochTotals.V2.ofGap(rules());
    FlowProgress flows =
        FlowCloser.progressOf(before.last())
            .afterLoss(FlowPeriod.closedUntil(parameters.epochs().endMillis(epoch)));
    return gap(
        List.of(),
        catalog.get(CatalogPart.FLOWS).isEmpty() ? totals : totals.with(ManifestPart.FLOWS, flows));
  }

  private Release gap(Collection<Inventory> inventories, EpochTotals.V2 totals) {
    // A gap counts no phones, and tells storage nothing of its sources.
    SourceMemory memory =
        judge(inventories, ScanCounts.NONE, TileCounts.NONE, List.of(), 0, Tally.GAP, Holdback.NONE)
            .memory();
    Manifest manifest = manifest(Map.of(), totals);
    return new Release(Decision.gap(manifest, before, memory), List.of());
  }

  boolean awaitsExclusion() {
    return parameters.epochs().slot(epoch) < RestoreNotes.countsFrom(catalog);
  }

  boolean excludesGround() {
    long slot = parameters.epochs().slot(epoch);
    return catalog.get(CatalogPart.EXCLUSIONS).stream().anyMatch(ground -> ground.holdsIn(slot));
  }

  Manifest manifest(Map<Integer, Digest> blocks, EpochTotals.V2 totals) {
    Manifest last = before.last();
    ManifestId parent = last == null ? new ManifestId(Epochs.NONE, Digest.NONE) : last.id();
    ExpiryMark mark =
        new ExpiryMark(parameters, catalog, Math.max(leastMark, before.expiredBefore()));
    FlowProgress flows = totals.parts().get(ManifestPart.FLOWS).orElse(FlowCloser.progressOf(last));
    EpochTotals.V2 stated =
        flows.equals(FlowProgress.NONE) ? totals : totals.with(ManifestPart.FLOWS, flows);
    return Manifest.of(
        epoch,
        parent,
        blocks,
        mark.statedIn(stated, epoch, last)
            .with(ManifestPart.CATALOG, CatalogStamp.of(catalog, parameters.epochs(), epoch))
            .with(ManifestPart.ESTIMATOR, EpochTotals.estimatorUnder(catalog)),
        mark.at(epoch, last));
  }
}
