package throng.proxy.sealing;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import throng.model.Catalog;
import throng.model.CatalogStamp;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Headcount;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.ManifestPart;
import throng.model.Parameters;
import throng.model.Placement;
import throng.model.Rules;
import throng.proxy.coverage.MissingPhones;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerState;
import throng.proxy.phones.PhoneTable;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.Terms;

/**
 * What is settled about an epoch before anything is tallied: its rules, its share of the phones and
 * its place in the chain.
 */
public record EpochDraft(
    long epoch,
    int admitted,
    Parameters parameters,
    Catalog catalog,
    LedgerState before,
    boolean forgetsVisitors,
    boolean keepsGone) {
  private static final double NEARLY_ALL = 0.99;

  public EpochDraft(
      long epoch, int admitted, Parameters parameters, Catalog catalog, LedgerState before) {
    this(epoch, admitted, parameters, catalog, before, false, false);
  }

  /**
   * Makes room if some proxy has too many visitors. All shards forget together, since the visitors
   * of some are of no use. A proxy may not yet have the tables that the last decision made smaller.
   */
  EpochDraft fitting(Collection<Inventory> inventories) {
    boolean forgets =
        inventories.stream().anyMatch(Inventory::visitorsFull)
            && !before.lastDecision().map(Decision::forgotVisitors).orElse(false);
    boolean roomy = inventories.stream().allMatch(Inventory::tablesRoomy);
    return new EpochDraft(epoch, admitted, parameters, catalog, before, forgets, roomy);
  }

  /** An hour has one set of rules, even if a change for it is decided only after it has begun. */
  public Rules rules() {
    Manifest last = before.last();
    Placement hours = new Placement(catalog, parameters.epochs());
    return last != null
            && hours.span(last.epoch()) == hours.span(epoch)
            && last.totals() instanceof EpochTotals.V2 totals
        ? totals.rules()
        : catalog.rulesAt(parameters, epoch);
  }

  public Terms terms() {
    return new Terms(
        epoch,
        rules(),
        catalog.version(),
        admitted,
        before.failing().toArray(),
        forgetsVisitors,
        keepsGone);
  }

  Headcount lastHeadcount() {
    Manifest last = before.last();
    return last == null ? Headcount.NONE : last.headcount();
  }

  /** Whether an earlier epoch's phones may still be carried into this one. */
  public boolean carriesFrom(long earlier) {
    return earlier >= epoch - carryEpochs();
  }

  /** Whether all that was reported in the last epoch with reports still stands in some epoch. */
  boolean reportsStandThrough(long later) {
    Epochs epochs = parameters.epochs();
    long oldest = epochs.referenceMillis(later) - rules().carryMillis();
    return before.recent().stream()
        .anyMatch(each -> epochs.startMillis(each.epoch()) >= oldest && each.hadReports());
  }

  /**
   * Whether an epoch without reports still counts nearly all the phones of the last that had any.
   * If more have run out, nothing tells whether they are off or their reports are yet to come.
   */
  boolean carriesEnough(long phones) {
    long had =
        Lists.reverse(before.recent()).stream()
            .filter(Decision::hadReports)
            .limit(1)
            .flatMap(decision -> decision.shards().stream())
            .mapToLong(Decision.Shard::phones)
            .sum();
    return phones >= Math.max(rules().k(), NEARLY_ALL * had);
  }

  /** The carry, rounded up. */
  public int carryEpochs() {
    return (int) LongMath.divide(rules().carryMillis(), parameters.epochMillis(), RoundingMode.UP);
  }

  /** For how long the tables remember a missing phone. */
  public long missingEpochs() {
    return PhoneTable.MISSING_MILLIS / parameters.epochMillis();
  }

  /** The least share that was admitted by an epoch whose reports this one may carry. */
  public int leastAdmitted() {
    return before.recent().stream()
        .filter(decision -> carriesFrom(decision.epoch()))
        .mapToInt(Decision::admitted)
        .reduce(admitted, Math::min);
  }

  public Release gap(Collection<Inventory> inventories) {
    Manifest manifest = manifest(Map.of(), EpochTotals.V2.ofGap(rules()), lastHeadcount());
    return new Release(
        Decision.gap(manifest, before, MissingPhones.afterGap(this, inventories)), List.of());
  }

  public Manifest manifest(
      Map<Integer, Digest> blocks, EpochTotals.V2 totals, Headcount headcount) {
    Manifest last = before.last();
    ManifestId parent = last == null ? new ManifestId(Epochs.NONE, Digest.NONE) : last.id();
    return Manifest.of(
        epoch,
        parent,
        blocks,
        totals
            .with(ManifestPart.CATALOG, CatalogStamp.of(catalog, parameters.epochs(), epoch))
            .with(ManifestPart.ESTIMATOR, EpochTotals.CURRENT_ESTIMATOR),
        new ExpiryMark(parameters, catalog).at(epoch, last),
        headcount);
  }
}
