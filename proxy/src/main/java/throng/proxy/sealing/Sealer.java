package throng.proxy.sealing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shedding;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Parameters;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.catalog.GeographyCache;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.decisions.LedgerState;
import throng.proxy.peers.PeerClient;
import throng.proxy.publishing.LedgerReconciler;
import throng.proxy.sealing.Attempts.BadLink;
import throng.proxy.sealing.TallyPlan.Task;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Freeze;
import throng.proxy.wire.ProxyProtocol.Inventory;
import throng.proxy.wire.ProxyProtocol.Tallied;
import throng.proxy.wire.ProxyProtocol.TallyTask;

/**
 * Seals closed epochs, in order, while this proxy leads the ledger: freeze, tally, cloak, decide.
 * It directs that work, which the holders and each {@link Cloaker} do. Nothing here depends on
 * there being one sealer. The ledger keeps the first release that follows its last, and a losing
 * attempt never leaves the trusted side.
 */
public final class Sealer {
  /** Under the wall clock, an epoch that could not be sealed for this long becomes a gap. */
  private static final long QUEUE_MILLIS = 60_000;

  private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);

  /** What is at hand is sealed this long before it would become a gap, whoever is missing. */
  private static final long LAST_CALL_MILLIS = 15_000;

  /** Long enough for a standby to find that a source is slow. */
  private static final long UNITE_MILLIS = 700;

  private static final long APPLY_MILLIS = 2000;

  private final String self;
  private final Loop loop;
  private final Parameters parameters;
  private final ClusterClock clock;
  private final PeerClient peers;
  private final LedgerClient ledgerClient;
  private final LedgerReconciler reconciler;
  private final LeaderCheck leaderCheck;
  private final Releases releases;

  private @Nullable Attempts attempts;
  private boolean busy;

  /** Under the feed clock: no proxy holds an undecided epoch up to this one. */
  private long emptyThrough = Epochs.NONE;

  public Sealer(
      NodeContext context,
      ClusterClock clock,
      PeerClient peers,
      LedgerClient ledgerClient,
      LedgerReconciler reconciler,
      LeaderCheck leaderCheck,
      GeographyCache geographies,
      HoldbackSecret secret) {
    self = context.self().name();
    this.clock = clock;
    this.peers = peers;
    this.ledgerClient = ledgerClient;
    this.reconciler = reconciler;
    this.leaderCheck = leaderCheck;
    releases = new Releases(context, peers, geographies, secret);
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
    if (reconciler.noticed() > ledgerState.lastEpoch()
        && (!ledgerState.recovered() || !clock.hasDeadlines())) {
      busy = true;
      loop.when(skip(ledgerState, reconciler.noticed()), done -> end(false), failure -> end(false));
      return;
    }
    if (Backlog.full(ledgerState)) {
      keepExpiring(ledgerState);
      return;
    }
    long through = clock.closed();
    if (through <= Math.max(ledgerState.lastEpoch(), emptyThrough)) {
      return;
    }
    if (attempts == null || attempts.after != ledgerState.lastEpoch()) {
      attempts = new Attempts(ledgerState.lastEpoch(), peers);
    }
    Attempts current = attempts;
    byte[] last =
        ledgerState.lastDecision().map(Decision::withoutMemory).map(Decision::encode).orElse(null);
    Freeze freeze = new Freeze(Math.max(ledgerState.lastEpoch(), expired(clock, 0)), through, last);
    busy = true;
    loop.when(
        freeze(current, freeze)
            .thenCompose(inventories -> choose(current, ledgerState, through, inventories)),
        this::end,
        failure -> {
          LOG.warn("an attempt to seal failed: {}", failure.getMessage());
          leaderCheck.onFailedAttempt();
          end(current.failures++ == 0 && failure.code() == CallException.Code.LOST);
        });
  }

  private void keepExpiring(LedgerState ledgerState) {
    long lost = expired(clock, 0);
    if (Backlog.gapDue(ledgerState, parameters.epochs(), lost)) {
      Release gap = draft(ledgerState, lost, Shedding.ALL).gap(List.of());
      if (Backlog.takes(ledgerState, parameters.epochs(), gap.decision().manifest())) {
        busy = true;
        loop.when(decide(ledgerState, gap), done -> end(false), failure -> end(false));
      }
    }
  }

  private void end(boolean again) {
    busy = false;
    if (again) {
      poll();
    }
  }

  /** Gives the inventories of the proxies that are not passed over, and answer. */
  private CompletableFuture<Map<String, Inventory>> freeze(Attempts current, Freeze freeze) {
    Set<String> passedOver = current.patient ? Set.of() : current.shunned();
    Map<String, Inventory> inventories = new LinkedHashMap<>();
    return CompletableFuture.allOf(
            peers.all().stream()
                .map(Node::name)
                .filter(name -> !passedOver.contains(name))
                .map(
                    name ->
                        current
                            .relyingOn(
                                List.of(name), peers.call(name, ProxyProtocol.FREEZE, freeze))
                            .thenAccept(inventory -> inventories.put(name, inventory))
                            .exceptionally(failure -> null))
                .toArray(CompletableFuture[]::new))
        .thenApply(done -> inventories);
  }

  /** Picks the epoch and seals it; gives false if that should be tried again a little later. */
  private CompletableFuture<Boolean> choose(
      Attempts current, LedgerState ledgerState, long through, Map<String, Inventory> inventories) {
    if (ledgerState.recovered()) {
      // Any closed epoch may have been cloaked by a lost decision, so all of them become a gap.
      return skip(ledgerState, through);
    }
    long oldest = HolderSurvey.oldest(inventories);
    Optional<TallyPlan> carrying = carrying(current, ledgerState, oldest, inventories);
    boolean carried = carrying.filter(TallyPlan::hasAllTables).isPresent();
    long epoch = carried ? ledgerState.lastEpoch() + 1 : oldest == Epochs.NONE ? through : oldest;
    EpochDraft draft = draft(ledgerState, epoch, inventories);
    HolderSurvey survey = new HolderSurvey(draft.epoch(), peers.all(), peers.shards(), inventories);
    TallyPlan plan = plan(current, draft, inventories);
    Set<String> silent = survey.silent();
    boolean needed =
        needs(current, survey, silent)
            || (plan.hasReports() && plan.needsTableOf(silent))
            || carrying.filter(next -> next.needsTableOf(silent)).isPresent();
    if (oldest != Epochs.NONE && survey.tooEarly()) {
      return CompletableFuture.completedFuture(false);
    }
    if (needed && worthWaiting(current, draft, silent)) {
      current.patient = true;
      return CompletableFuture.completedFuture(false);
    }
    if (oldest == Epochs.NONE && !clock.hasDeadlines()) {
      emptyThrough = through;
      attempts = null;
      return CompletableFuture.completedFuture(true);
    }
    return plan.hasReports() || carried
        ? seal(current, draft, survey, plan)
        : decide(ledgerState, draft.gap(survey.inventories()));
  }

  /**
   * The next epoch's plan, if it has no reports, but earlier ones stand for their phones. In a
   * recording they must do so until the next reports, or else the whole hole is a gap.
   */
  private Optional<TallyPlan> carrying(
      Attempts current, LedgerState ledgerState, long oldest, Map<String, Inventory> inventories) {
    long next = ledgerState.lastEpoch() + 1;
    if (ledgerState.recent().isEmpty()
        || next <= expired(clock, 0)
        || (oldest == Epochs.NONE ? !clock.hasDeadlines() : oldest < next)) {
      return Optional.empty();
    }
    EpochDraft draft = draft(ledgerState, next, inventories);
    // An earlier attempt leaves the epoch held, with no report in it.
    return draft.reportsStandThrough(clock.hasDeadlines() ? next : Math.max(next, oldest - 1))
        ? Optional.of(plan(current, draft, inventories)).filter(plan -> !plan.hasReports())
        : Optional.empty();
  }

  private EpochDraft draft(
      LedgerState ledgerState, long epoch, Map<String, Inventory> inventories) {
    return draft(ledgerState, epoch, HolderSurvey.admitted(epoch, inventories))
        .fitting(inventories.values());
  }

  private TallyPlan plan(Attempts current, EpochDraft draft, Map<String, Inventory> inventories) {
    return new TallyPlan(draft, peers.shards(), inventories, current.shunned(), current.tasks)
        .through(current.relay)
        .besides(peers.maybeSound());
  }

  /** Makes a gap of every undecided epoch up to one. */
  CompletableFuture<Boolean> skip(LedgerState ledgerState, long epoch) {
    return decide(ledgerState, draft(ledgerState, epoch, Shedding.ALL).gap(List.of()));
  }

  private EpochDraft draft(LedgerState ledgerState, long epoch, int admitted) {
    return new EpochDraft(epoch, admitted, parameters, ledgerClient.catalog(), ledgerState);
  }

  private CompletableFuture<Boolean> seal(
      Attempts current, EpochDraft draft, HolderSurvey survey, TallyPlan plan) {
    if (draft.forgetsVisitors()) {
      LOG.warn(
          "a proxy's heap is too small for the named places' visitors; they are counted afresh from epoch {}",
          draft.epoch());
    }
    List<Task> tasks = plan.tallies();
    current.tasks = tasks;
    Set<String> talliers = tasks.stream().map(Task::proxy).collect(Collectors.toSet());
    CompletableFuture<Set<BadLink>> united = unite(current, draft, plan);
    return current
        .relyingOn(
            talliers, Futures.all(tasks.stream().map(task -> tally(current, draft, task)).toList()))
        .thenCompose(replies -> united.thenApply(done -> replies))
        .thenCompose(
            replies -> {
              Set<String> unheard = new HashSet<>(survey.silent());
              Set<BadLink> badLinks = new HashSet<>(united.join());
              for (int i = 0; i < tasks.size(); i++) {
                unheard.addAll(replies.get(i).unreached());
                badLinks.addAll(badLinks(tasks.get(i), replies.get(i).unreached()));
              }
              // A standby that lacks some of its tallier's parcels would leave it the only table.
              boolean alone =
                  !current.hasSuspect()
                      && united.join().stream().anyMatch(link -> talliers.contains(link.source()));
              if (alone
                  || (needs(current, survey, unheard) && worthWaiting(current, draft, unheard))) {
                return getAround(current, draft, plan, badLinks).thenApply(done -> false);
              }
              TalliedEpoch tallied = TalliedEpoch.of(plan, tasks, replies);
              return current
                  .relyingOn(
                      talliers,
                      releases.build(
                          draft,
                          survey.inventories(),
                          tallied,
                          survey.reach(unheard),
                          cloakers(current, tallied)))
                  .thenCompose(release -> decide(draft.before(), release));
            });
  }

  /**
   * Prepares the next attempt. Where only the links between other proxies fail, this one relays
   * their parcels, since passing over either end would leave some tables with one holder.
   */
  private CompletableFuture<Void> getAround(
      Attempts current, EpochDraft draft, TallyPlan plan, Set<BadLink> badLinks) {
    Set<String> ends = new HashSet<>();
    badLinks.forEach(link -> ends.addAll(List.of(link.holder(), link.source())));
    Runnable blame =
        () -> {
          current.patient |= current.hasSuspect() || badLinks.isEmpty();
          current.suspect(badLinks);
        };
    if (ends.isEmpty()
        || ends.contains(self)
        || !current.shunned().isEmpty()
        || current.relay.epoch() == draft.epoch()) {
      blame.run();
      return CompletableFuture.completedFuture(null);
    }
    Task task = plan.relay(self, badLinks);
    return peers
        .call(self, ProxyProtocol.UNITE, request(current, draft, task))
        .thenAccept(
            united -> {
              if (united.unreached().isEmpty()) {
                current.relay = Relay.of(draft.epoch(), self, task.duties());
              } else {
                blame.run();
              }
            });
  }

  /** Whether sealing without these proxies may lose reports, or do so only for being in a hurry. */
  private boolean needs(Attempts current, HolderSurvey survey, Set<String> unheard) {
    return survey.needsOneOf(unheard, peers.heldMillis(unheard))
        || (!current.patient && unheard.stream().anyMatch(peers::up) && survey.reach(unheard) < 1);
  }

  /** A holder that shows any sign of life is waited for. A wrong guess costs only time. */
  private boolean worthWaiting(Attempts current, EpochDraft draft, Set<String> unheard) {
    if (draft.epoch() <= clock.overdueBy(QUEUE_MILLIS - LAST_CALL_MILLIS)) {
      return false;
    }
    long now = loop.elapsedMillis();
    current.waitingSince = Math.min(current.waitingSince, now);
    long since = now - clock.holderTimeoutMillis();
    return current.waitingSince > since
        || unheard.stream().anyMatch(name -> peers.heardSince(name, since));
  }

  /**
   * Has the standbys fetch what they lack. One that is slow is not waited for long. One that has
   * also stopped answering may never have heard, and counts as a bad link to this proxy.
   */
  private CompletableFuture<Set<BadLink>> unite(
      Attempts current, EpochDraft draft, TallyPlan plan) {
    Set<BadLink> badLinks = new HashSet<>();
    CompletableFuture<Set<BadLink>> done = new CompletableFuture<>();
    List<Task> unanswered = new ArrayList<>(plan.unions());
    long patience = parameters.clock().timeoutMillis(UNITE_MILLIS);
    long halfway = loop.elapsedMillis() + patience / 2;
    Runnable end =
        () -> {
          unanswered.stream()
              .map(Task::proxy)
              .filter(name -> !peers.heardSince(name, halfway) || peers.slow().contains(name))
              .forEach(name -> badLinks.add(new BadLink(name, self)));
          done.complete(Set.copyOf(badLinks));
        };
    CompletableFuture<?>[] calls =
        List.copyOf(unanswered).stream()
            .map(
                task ->
                    peers
                        .call(task.proxy(), ProxyProtocol.UNITE, request(current, draft, task))
                        .thenAccept(united -> badLinks.addAll(badLinks(task, united.unreached())))
                        .thenRun(() -> unanswered.remove(task)))
            .toArray(CompletableFuture[]::new);
    loop.when(
        loop.hedged(CompletableFuture.allOf(calls), patience, end),
        all -> end.run(),
        failure -> end.run());
    return done;
  }

  private CompletableFuture<Tallied> tally(Attempts current, EpochDraft draft, Task task) {
    return peers
        .call(task.proxy(), ProxyProtocol.TALLY, request(current, draft, task))
        .whenComplete(
            (tallied, failure) -> {
              // One that only seemed silent keeps its tasks, if it answers the next attempt.
              if (failure != null && peers.up(task.proxy())) {
                current.suspect(task.proxy());
              }
            });
  }

  private static TallyTask request(Attempts current, EpochDraft draft, Task task) {
    return new TallyTask(draft.terms(), task.duties(), current.patient);
  }

  private List<BadLink> badLinks(Task task, Collection<String> unreached) {
    return unreached.stream()
        .filter(peers::up)
        .map(source -> new BadLink(task.proxy(), source))
        .toList();
  }

  /** This proxy, then the talliers. If attempts keep failing, some may not reach each other. */
  private List<String> cloakers(Attempts current, TalliedEpoch tallied) {
    return current.failures > 1
        ? List.of(self)
        : Stream.concat(Stream.of(self), tallied.tallies().keySet().stream()).distinct().toList();
  }

  private CompletableFuture<Boolean> decide(LedgerState before, Release release) {
    return ledgerClient
        .append(release)
        .thenCompose(
            done -> ledgerClient.await(now -> now.lastEpoch() != before.lastEpoch(), APPLY_MILLIS))
        .thenApply(now -> true);
  }
}
