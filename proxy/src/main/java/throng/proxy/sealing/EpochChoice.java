package throng.proxy.sealing;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Parameters;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.LedgerState;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.ProxyProtocol.Inventory;

/**
 * Which epoch to seal next, going by some proxies' inventories, and what sealing it without the
 * others could lose.
 */
final class EpochChoice {
  final EpochDraft draft;
  final HolderSurvey survey;
  final TallyPlan plan;

  private final Parameters parameters;
  private final ClusterClock clock;
  private final PeerClient peers;
  private final Catalog catalog;
  private final LedgerState ledgerState;
  private final Map<String, Inventory> inventories;
  private final long leastMark;
  private final long oldest;
  private final Optional<TallyPlan> carrying;

  /** {@code through} is the newest epoch that is closed. */
  EpochChoice(
      Parameters parameters,
      ClusterClock clock,
      PeerClient peers,
      Catalog catalog,
      LedgerState ledgerState,
      long through,
      long leastMark,
      Map<String, Inventory> inventories) {
    this.parameters = parameters;
    this.clock = clock;
    this.peers = peers;
    this.catalog = catalog;
    this.ledgerState = ledgerState;
    this.inventories = inventories;
    this.leastMark = leastMark;
    oldest = HolderSurvey.oldest(inventories);
    carrying = carrying();
    draft =
        draft(carried() ? ledgerState.lastEpoch() + 1 : oldest == Epochs.NONE ? through : oldest);
    survey = new HolderSurvey(draft.epoch(), peers.all(), peers.shards(), inventories);
    plan = plan(draft);
  }

  /** Whether none of these proxies holds a report of any closed epoch. */
  boolean nothingHeld() {
    return oldest == Epochs.NONE;
  }

  boolean tooEarly() {
    return !nothingHeld() && survey.tooEarly();
  }

  /** Whether no report stands in the epoch, or none may be counted in it. */
  boolean isGap() {
    return (!plan.hasReports() && !carried()) || draft.awaitsExclusion();
  }

  /** Whether parcels or phone tables may be lost if the silent proxies are not waited for. */
  boolean needsSilent() {
    return needs(Set.of()) || scanned().filter(each -> each.needsTableOf(silent())).isPresent();
  }

  /** Whether parcels may be lost by a tally that lacks those of some more proxies. */
  boolean needs(Set<String> unreached) {
    Set<String> unheard = Sets.union(silent(), unreached);
    return survey.needsOneOf(unheard, peers.heldMillis(unheard));
  }

  /** Whether a phone table that nobody has is being rebuilt. */
  boolean awaitsTable() {
    return scanned().filter(TallyPlan::awaitsTable).isPresent();
  }

  /** Whether such a table's rebuild needs nothing from a silent proxy. */
  boolean awaitsTableAtHand() {
    return scanned().filter(TallyPlan::awaitsTableAtHand).isPresent();
  }

  /** Whether sealing now would leave a table in one site, though its old holder has not failed. */
  boolean awaitsSecondTable() {
    return !awaitedSecondTables().isEmpty();
  }

  /** The shards of those tables. */
  List<Integer> awaitedSecondTables() {
    boolean othersLive =
        peers.all().stream()
            .map(Node::name)
            .anyMatch(proxy -> !inventories.containsKey(proxy) && peers.inContact(proxy));
    return scanned().map(each -> each.awaitedSecondTables(othersLive)).orElse(List.of());
  }

  /** Whether it is sure that nothing is lost, even of what no holder could be waited for. */
  boolean losesNothing() {
    return !needsSilent()
        && survey.reach(Set.of()) == 1
        && scanned().filter(TallyPlan::losesTable).isEmpty()
        && !awaitsSecondTable()
        // A new standby that only this proxy can't hear has not failed, and may be at its tables.
        && !(mayAwaitSecondTable() && peers.othersReachMore());
  }

  private boolean mayAwaitSecondTable() {
    return scanned().filter(TallyPlan::mayAwaitSecondTable).isPresent();
  }

  /** Whether the inventories that are yet to come can't change that. */
  boolean isSettled() {
    return losesNothing() && !mayAwaitSecondTable();
  }

  /** The proxies that may lack reports for which they, or their peers, gave a receipt. */
  Set<String> doubtful() {
    return survey.doubtful(peers.heldMillis(inventories.keySet()));
  }

  Set<String> silent() {
    return survey.silent();
  }

  /** The plan by which tables would be scanned, if they were all there. */
  private Optional<TallyPlan> scanned() {
    return carrying.or(() -> Optional.of(plan).filter(TallyPlan::hasReports));
  }

  private boolean carried() {
    return carrying.filter(TallyPlan::hasAllTables).isPresent();
  }

  /**
   * The next epoch's plan, if it has no reports, but earlier ones stand for their phones. In a
   * recording they must do so until the next reports, or else the whole hole is a gap.
   */
  private Optional<TallyPlan> carrying() {
    long next = ledgerState.lastEpoch() + 1;
    if (ledgerState.recent().isEmpty()
        || next <= Sealer.expired(clock, 0)
        || (oldest == Epochs.NONE ? !clock.hasDeadlines() : oldest < next)) {
      return Optional.empty();
    }
    EpochDraft empty = draft(next);
    // An earlier attempt leaves the epoch held, with no report in it.
    return empty.reportsStandThrough(clock.hasDeadlines() ? next : Math.max(next, oldest - 1))
        ? Optional.of(plan(empty)).filter(each -> !each.hasReports())
        : Optional.empty();
  }

  private EpochDraft draft(long epoch) {
    int admitted = HolderSurvey.admitted(epoch, inventories);
    return new EpochDraft(epoch, admitted, parameters, catalog, ledgerState)
        .expiringBefore(leastMark)
        .fitting(inventories.values());
  }

  private TallyPlan plan(EpochDraft of) {
    return new TallyPlan(of, peers.shards(), inventories, Set.of(), List.of());
  }
}
