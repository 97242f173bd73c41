package throng.proxy.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shedding;
import throng.model.Build;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.catalog.GeographyCache;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerEntry;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerState;
import throng.proxy.holding.SealerActivity;
import throng.proxy.metrics.EpochPhases;
import throng.proxy.peers.PeerClient;
import throng.proxy.peers.Stragglers;
import throng.proxy.publishing.LedgerReconciler;

/**
 * Seals closed epochs, in order, while this proxy leads the ledger or stands in for the one that
 * does. Nothing here depends on there being one sealer. The ledger keeps the first release that
 * follows its last, and a losing attempt never leaves the trusted side.
 */
public final class Sealer {
  /** Under the wall clock, an epoch that could not be sealed for this long becomes a gap. */
  static final long QUEUE_MILLIS = 60_000;

  /** A new leader is ready within this. */
  private static final long HAND_OVER_MILLIS = 3000;

  /** Lest two slow proxies pass the lead back and forth. */
  private static final long HAND_OVERS_APART_MILLIS = 300_000;

  private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);

  private final Loop loop;
  private final Parameters parameters;
  private final ClusterClock clock;
  private final LedgerClient ledgerClient;
  private final LedgerReconciler reconciler;
  private final LeaderCheck leaderCheck;
  private final BooleanSupplier storageIsFull;
  private final StandInTurn standInTurn;
  private final Proposer proposer;
  private final TallyRace.Means means;

  private Sealing sealing;
  private long mayStandAsideAt = Long.MIN_VALUE;
  private CompletableFuture<?> underWay = completedFuture(null);

  public Sealer(
      NodeContext context,
      ClusterClock clock,
      PeerClient peers,
      LedgerClient ledgerClient,
      LedgerReconciler reconciler,
      LeaderCheck leaderCheck,
      SealerActivity activity,
      GeographyCache geographies,
      HoldbackSecret secret,
      EpochPhases phases,
      BooleanSupplier storageIsFull) {
    this.storageIsFull = storageIsFull;
    this.clock = clock;
    this.ledgerClient = ledgerClient;
    this.reconciler = reconciler;
    this.leaderCheck = leaderCheck;
    loop = context.loop();
    parameters = context.settings().parameters();
    standInTurn = new StandInTurn(context, peers, ledgerClient.ledger(), activity);
    proposer = new Proposer(context, peers, ledgerClient, leaderCheck, this::poll);
    means =
        new TallyRace.Means(
            context.self().name(),
            loop,
            peers,
            new Stragglers(context, peers),
            new Releases(context, peers, geographies, secret, phases),
            new LateProxies(parameters.epochs()),
            phases);
    sealing = new Sealing(means, parameters, clock, ledgerClient);
    // The rehearsal must come while the leader is as cold, however soon that epoch is decided.
    loop.when(activity.firstTally(), begun -> poll(), failure -> {});
  }

  /** The newest epoch that no sealer has asked for in the last so long, or {@link Epochs#NONE}. */
  public static long expired(ClusterClock clock, long agoMillis) {
    long overdue = clock.overdueBy(QUEUE_MILLIS + agoMillis);
    return overdue == Epochs.NONE ? overdue : overdue - 1;
  }

  /** The proxies whose tallies have long been left to others, as far as this sealer has seen. */
  public Set<String> slowTalliers() {
    return means.lateProxies().lasting(ledgerClient.now().lastEpoch());
  }

  /** Starts an attempt, if one is due and none is under way. */
  public void poll() {
    LedgerState state = ledgerClient.now();
    if (sealing.after != state.lastEpoch()) {
      startAfresh(completedFuture(null));
      standInTurn.reset();
      proposer.dropOffer();
    }
    proposer
        .takeOffer()
        // Holders may have let go of an older epoch's scans.
        .filter(release -> release.decision().epoch() > expired(clock, 0))
        .ifPresent(release -> startAfresh(proposer.append(release)));
    if (!underWay.isDone()) {
      return;
    }
    long through = clock.closed();
    boolean leading = leaderCheck.mayDecide();
    if (leading
        && reconciler.noticed() > state.lastEpoch()
        && (!state.recovered() || !clock.hasDeadlines())) {
      underWay = skip(state, reconciler.noticed());
    } else if (leading && Backlog.full(state) && markForRoom(state) == Epochs.NONE) {
      keepExpiring(state);
    } else if (through <= Math.max(state.lastEpoch(), sealing.emptyThrough)) {
      standInTurn.reset();
      if (leading) {
        makeRoom(state);
        standAsideIfSlow(state);
      }
    } else if (leading && state.recovered()) {
      // Any closed epoch may have been cloaked by a lost decision, so all of them become a gap.
      underWay = skip(state, through);
    } else if (mayAttempt(state, leading) && !sealing.isPaused()) {
      attempt(through, leading);
    }
  }

  /**
   * A machine that is slow with its tallies is as slow with a large release, and nobody can race
   * the commit. The lead's own work comes after the tally, so it is no excuse.
   */
  private void standAsideIfSlow(LedgerState state) {
    if (clock.hasDeadlines()
        && state.unpublished().isEmpty()
        && clock.untilNextClose() > HAND_OVER_MILLIS
        && loop.elapsedMillis() >= mayStandAsideAt
        && slowTalliers().contains(means.self())
        && state.lastDecision().stream()
                .flatMap(last -> last.shards().stream())
                .mapToLong(Decision.Shard::phones)
                .sum()
            >= TallyRace.SHARED_CLOAK_PHONES) {
      LOG.info("stands aside, since other proxies have had to do its tallies");
      mayStandAsideAt = loop.elapsedMillis() + HAND_OVERS_APART_MILLIS;
      ledgerClient.ledger().standAside();
    }
  }

  private void startAfresh(CompletableFuture<?> after) {
    underWay = after;
    sealing.stop();
    sealing = new Sealing(means, parameters, clock, ledgerClient);
  }

  private boolean mayAttempt(LedgerState state, boolean leading) {
    boolean turn = standInTurn.hasCome();
    return leading || (turn && leaderCheck.nothingLost() && !Backlog.full(state));
  }

  private void attempt(long through, boolean leading) {
    Sealing current = sealing;
    underWay = seal(current, through, leading);
    loop.when(
        underWay,
        done -> {},
        failure -> {
          if (current.after == ledgerClient.now().lastEpoch()) {
            LOG.warn("an attempt to seal failed: {}", failure.getMessage());
            if (current.failures++ == 0 && failure.code() == CallException.Code.LOST) {
              poll();
            }
          }
        });
  }

  private CompletableFuture<?> seal(Sealing current, long through, boolean leading) {
    long catalog = ledgerClient.catalog().version();
    return current
        .attempt(through, leading, markForRoom(ledgerClient.now()))
        .thenCompose(
            made ->
                made.<CompletableFuture<?>>map(
                        release ->
                            leading ? proposer.append(release) : proposer.offer(release, catalog))
                    .orElseGet(() -> completedFuture(null)));
  }

  private void keepExpiring(LedgerState state) {
    long lost = expired(clock, 0);
    if (Backlog.gapDue(state, parameters.epochs(), lost)) {
      Release gap = gap(state, lost);
      if (Backlog.takes(state, parameters.epochs(), gap.decision().manifest())) {
        underWay = proposer.append(gap);
      }
    }
  }

  /**
   * The mark that the next release needs to make room in full storage, or {@link Epochs#NONE}.
   * Under the feed clock no epoch is ever lost, so no gap can carry it.
   */
  private long markForRoom(LedgerState state) {
    return clock.hasDeadlines() || state.last() == null || !storageIsFull.getAsBoolean()
        ? Epochs.NONE
        : new ExpiryMark(parameters, ledgerClient.catalog(), Epochs.NONE)
            .forRoom(state.last(), clock.closed());
  }

  /** Decides such a mark by itself, since no epoch is left to seal. */
  private void makeRoom(LedgerState state) {
    long mark = markForRoom(state);
    if (mark > state.expiredBefore()
        && ledgerClient.catalog().get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_7) {
      underWay = ledgerClient.append(new LedgerEntry.Expired(mark));
    }
  }

  /** Makes a gap of every undecided epoch up to one. */
  CompletableFuture<?> skip(LedgerState state, long epoch) {
    return proposer.append(gap(state, epoch));
  }

  private Release gap(LedgerState state, long epoch) {
    return new EpochDraft(epoch, Shedding.ALL, parameters, ledgerClient.catalog(), state)
        .gap(List.of());
  }
}
