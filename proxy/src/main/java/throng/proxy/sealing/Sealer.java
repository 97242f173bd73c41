package throng.proxy.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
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
  private final FlowCloser flows;
  private final TallyRace.Means means;

  private Sealing sealing;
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
    flows = new FlowCloser(context, peers, ledgerClient, geographies, this::poll);
    means =
        new TallyRace.Means(
            context.self().name(),
            loop,
            peers,
            new Stragglers(context, peers),
            new Releases(context, peers, geographies, secret, phases, flows),
            new LateProxies(parameters.epochs()),
            phases);
    sealing = new Sealing(means, parameters, clock, ledgerClient);
    awaitRehearsal(activity);
  }

  /**
   * The rehearsal must come while the leader is as cold, however soon that epoch is decided.
   * Another proxy's rehearsal may ask for its tally before the leader does.
   */
  private void awaitRehearsal(SealerActivity activity) {
    loop.when(
        activity.nextTally(),
        begun -> {
          if (standInTurn.awaitsLeader()) {
            awaitRehearsal(activity);
          }
          poll();
        },
        failure -> {});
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

  public Optional<String> flowsProblem() {
    return flows.problem();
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
    flows.poll();
    if (!underWay.isDone() || (!clock.hasDeadlines() && flows.isAwaited())) {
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
      }
    } else if (leading && state.recovered()) {
      // Any closed epoch may have been cloaked by a lost decision, so all of them become a gap.
      underWay = skip(state, through);
    } else if (mayAttempt(state, leading) && !sealing.isPaused()) {
      attempt(through, leading);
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

  /** Makes a gap of every undecided epoch up to one, which a lost decision may have cloaked. */
  CompletableFuture<?> skip(LedgerState state, long epoch) {
    return proposer.append(draftOfGap(state, epoch).gapAfterLoss());
  }

  private Release gap(LedgerState state, long epoch) {
    return draftOfGap(state, epoch).gap(List.of());
  }

  private EpochDraft draftOfGap(LedgerState state, long epoch) {
    return new EpochDraft(epoch, Shedding.ALL, parameters, ledgerClient.catalog(), state);
  }
}
