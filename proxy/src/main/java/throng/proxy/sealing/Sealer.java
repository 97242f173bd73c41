package throng.proxy.sealing;

import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerState;
import throng.proxy.metrics.ProxyMetrics;
import throng.proxy.peers.PeerClient;
import throng.proxy.places.Visitors;
import throng.proxy.publishing.LedgerReconciler;
import throng.proxy.sealing.ReleaseDraft.Outcome;
import throng.proxy.sealing.TallyPlan.Task;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Duties;
import throng.proxy.wire.ProxyProtocol.Duty;
import throng.proxy.wire.ProxyProtocol.Freeze;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.Tallied;

/**
 * Seals closed epochs, in order, while this proxy leads the ledger: freeze, tally, cloak, decide.
 * Nothing here depends on there being one sealer. The ledger keeps the first release that follows
 * its last, and a losing attempt never leaves the trusted side.
 */
public final class Sealer {
  /** Under the wall clock, an epoch that could not be sealed for this long becomes a gap. */
  private static final long QUEUE_MILLIS = 60_000;

  private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);

  /** Sealing waits while storage is this many releases behind. */
  private static final int MAX_UNPUBLISHED = 8;

  /** What is at hand is sealed this long before it would become a gap, whoever is missing. */
  private static final long LAST_CALL_MILLIS = 15_000;

  private static final long APPLY_MILLIS = 2000;

  private final NodeContext context;
  private final Loop loop;
  private final Parameters parameters;
  private final ClusterClock clock;
  private final PeerClient peers;
  private final LedgerClient ledgerClient;
  private final LedgerReconciler reconciler;
  private final LeaderCheck leaderCheck;
  private final Visitors visitors;
  private final ProxyMetrics metrics;

  /** The proxy that last let a tally down. Others are given its shards, and fetch from it. */
  private @Nullable String suspect;

  private boolean busy;
  private long base = Long.MIN_VALUE;
  private long hopingSince = Long.MAX_VALUE;

  /** Under the feed clock: no proxy holds an undecided epoch up to this one. */
  private long emptyThrough = Epochs.NONE;

  public Sealer(
      NodeContext context,
      ClusterClock clock,
      PeerClient peers,
      LedgerClient ledgerClient,
      LedgerReconciler reconciler,
      LeaderCheck leaderCheck,
      Visitors visitors,
      ProxyMetrics metrics) {
    this.context = context;
    this.clock = clock;
    this.peers = peers;
    this.ledgerClient = ledgerClient;
    this.reconciler = reconciler;
    this.leaderCheck = leaderCheck;
    this.visitors = visitors;
    this.metrics = metrics;
    loop = context.loop();
    parameters = context.settings().parameters();
  }

  /** The newest epoch that no sealer has asked for in the last so long, or {@link Epochs#NONE}. */
  public static long expired(ClusterClock clock, long agoMillis) {
    long overdue = clock.overdueBy(QUEUE_MILLIS + agoMillis);
    return overdue == Epochs.NONE ? overdue : overdue - 1;
  }

  /** Starts an attempt, if one is due and none is under way. */
  public void poll() {
    if (busy || !leaderCheck.maySeal()) {
      return;
    }
    LedgerState ledgerState = ledgerClient.now();
    if (reconciler.noticed() > ledgerState.lastEpoch() && !ledgerState.recovered()) {
      busy = true;
      loop.when(skip(ledgerState, reconciler.noticed()), done -> end(false), failure -> end(false));
      return;
    }
    long through = clock.closed();
    if (through <= Math.max(ledgerState.lastEpoch(), emptyThrough)
        || ledgerState.unpublished().size() >= MAX_UNPUBLISHED) {
      return;
    }
    if (base != ledgerState.lastEpoch()) {
      base = ledgerState.lastEpoch();
      hopingSince = Long.MAX_VALUE;
      suspect = null;
    }
    long after = Math.max(base, expired(clock, 0));
    boolean firstTry = suspect == null;
    busy = true;
    loop.when(
        peers
            .gather(peers.all(), ProxyProtocol.FREEZE, new Freeze(after, through))
            .thenCompose(inventories -> choose(ledgerState, through, inventories)),
        this::end,
        failure -> {
          LOG.warn("an attempt to seal failed: {}", failure.getMessage());
          end(firstTry && suspect != null && failure.code() == CallException.Code.LOST);
        });
  }

  private void end(boolean again) {
    busy = false;
    if (again) {
      poll();
    }
  }

  /** Picks the epoch and seals it; gives false if that should be tried again a little later. */
  private CompletableFuture<Boolean> choose(
      LedgerState ledgerState, long through, Map<String, Inventory> inventories) {
    if (ledgerState.recovered()) {
      // Any closed epoch may have been cloaked by a lost decision, so all of them become a gap.
      return skip(ledgerState, through);
    }
    long oldest = TallyPlan.oldest(inventories);
    long epoch = visitors.firstToSeal(ledgerState, oldest == Epochs.NONE ? through : oldest);
    TallyPlan tallyPlan = new TallyPlan(epoch, peers.all(), peers.shards(), inventories, suspect);
    Coverage coverage = new Coverage(epoch, inventories.values());
    if ((oldest != Epochs.NONE && coverage.tooEarly())
        || worthWaiting(epoch, tallyPlan, tallyPlan.silent())) {
      return CompletableFuture.completedFuture(false);
    }
    if (oldest == Epochs.NONE && !clock.hasDeadlines()) {
      emptyThrough = through;
      base = Long.MIN_VALUE;
      return CompletableFuture.completedFuture(true);
    }
    return seal(ledgerState, epoch, tallyPlan, coverage);
  }

  /** Makes a gap of every undecided epoch up to one. */
  CompletableFuture<Boolean> skip(LedgerState ledgerState, long epoch) {
    return seal(
        ledgerState,
        epoch,
        new TallyPlan(epoch, List.of(), peers.shards(), Map.of(), null),
        new Coverage(epoch, List.of()));
  }

  private CompletableFuture<Boolean> seal(
      LedgerState ledgerState, long epoch, TallyPlan tallyPlan, Coverage coverage) {
    tallyPlan.unions().forEach(task -> unite(epoch, task));
    List<Task> tasks = tallyPlan.tallies();
    return tally(epoch, tasks)
        .thenCombine(visitors.mend(ledgerState), (tallies, mended) -> tallies)
        .thenCompose(
            tallies -> {
              Set<String> unheard = new HashSet<>(tallyPlan.silent());
              tallies.forEach(tallied -> unheard.addAll(tallied.unreached()));
              if (worthWaiting(epoch, tallyPlan, unheard)) {
                return CompletableFuture.completedFuture(false);
              }
              int whole = coverage.wholeShards(tallies, tallyPlan.reach(unheard));
              ReleaseDraft draft = draft(epoch, ledgerState, tallyPlan, whole, tasks, tallies);
              return loop.offload(() -> draft.seal(parameters))
                  .thenCompose(outcome -> decide(ledgerState, outcome));
            });
  }

  /** A holder that shows any sign of life is waited for. A wrong guess costs only time. */
  private boolean worthWaiting(long epoch, TallyPlan tallyPlan, Set<String> unheard) {
    if (!tallyPlan.needsOneOf(unheard, peers.heldMillis(unheard))
        || epoch <= clock.overdueBy(QUEUE_MILLIS - LAST_CALL_MILLIS)) {
      return false;
    }
    long now = loop.elapsedMillis();
    hopingSince = Math.min(hopingSince, now);
    long since = now - clock.holderTimeoutMillis();
    return hopingSince > since || unheard.stream().anyMatch(name -> peers.heardSince(name, since));
  }

  /** A second holder catches up in the background; only verdicts after a further fault need it. */
  private void unite(long epoch, Task task) {
    Duties duties = new Duties(epoch, task.duties());
    loop.when(peers.call(task.proxy(), ProxyProtocol.UNITE, duties), done -> {}, failure -> {});
  }

  private CompletableFuture<List<Tallied>> tally(long epoch, List<Task> tasks) {
    List<CompletableFuture<Tallied>> calls = new ArrayList<>();
    for (Task task : tasks) {
      calls.add(
          peers
              .call(task.proxy(), ProxyProtocol.TALLY, new Duties(epoch, task.duties()))
              .whenComplete(
                  (tallied, failure) -> {
                    if (failure != null || tallied.unreached().stream().anyMatch(peers::up)) {
                      suspect = task.proxy();
                    }
                  }));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
        .thenApply(done -> calls.stream().map(CompletableFuture::join).toList());
  }

  private ReleaseDraft draft(
      long epoch,
      LedgerState ledgerState,
      TallyPlan tallyPlan,
      int wholeShards,
      List<Task> tasks,
      List<Tallied> tallies) {
    long[] digests = new long[Shards.COUNT];
    int next = 0;
    for (Task task : tasks) {
      List<Duty> duties = task.duties();
      Tallied tallied = tallies.get(next++);
      for (int i = 0; i < duties.size(); i++) {
        digests[duties.get(i).shard()] = tallied.digests()[i];
      }
    }
    return new ReleaseDraft(
        epoch,
        context.random().nextLong(1, Long.MAX_VALUE),
        ledgerState.last(),
        ledgerState.lastBlocks(),
        tallies,
        ImmutableLongArray.copyOf(digests),
        wholeShards,
        tallyPlan.newestPlace(),
        visitors.log(ledgerState));
  }

  private CompletableFuture<Boolean> decide(LedgerState before, Outcome outcome) {
    return visitors
        .share(outcome.arrivals())
        .thenCompose(shared -> ledgerClient.append(outcome.release()))
        .thenCompose(
            done -> ledgerClient.await(now -> now.lastEpoch() != before.lastEpoch(), APPLY_MILLIS))
        .thenApply(
            now -> {
              Decision own = outcome.release().decision();
              if (now.settling(own.epoch())
                  .filter(won -> won.attempt() == own.attempt())
                  .isPresent()) {
                metrics.sealed(outcome);
              }
              return true;
            });
  }
}
