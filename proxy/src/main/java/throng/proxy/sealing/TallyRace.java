package throng.proxy.sealing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Node;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.rpc.Empty;
import throng.proxy.decisions.LedgerEntry.Release;
import throng.proxy.metrics.EpochPhases;
import throng.proxy.metrics.EpochPhases.Phase;
import throng.proxy.peers.PeerClient;
import throng.proxy.peers.Stragglers;
import throng.proxy.sealing.TallyPlan.Task;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Tallied;
import throng.proxy.wire.ProxyProtocol.TallyTask;

/**
 * Has one epoch tallied and cloaked. If some talliers are late, a second attempt gives their shards
 * to the other holders, and the first release to be ready wins. That costs little, since those
 * holders would have scanned the same shards after the decision. A hedge is never hedged.
 */
final class TallyRace {
  /** What the races of one sealer share. */
  record Means(
      String self,
      Loop loop,
      PeerClient peers,
      Stragglers stragglers,
      Releases releases,
      LateProxies lateProxies,
      EpochPhases phases) {}

  private static final Logger LOG = LoggerFactory.getLogger(TallyRace.class);

  /** Fewer are cloaked at once even by cold code, and sharing them out would only add calls. */
  static final long SHARED_CLOAK_PHONES = 200_000;

  private final Means means;
  private final Loop loop;
  private final PeerClient peers;
  private final RollCall roll;
  private final EpochChoice choice;
  private final boolean lastResort;
  private final Predicate<Set<String>> mayDoWithout;
  private final Map<Task, CompletableFuture<Tallied>> calls = new HashMap<>();
  private final Set<String> hedged = new HashSet<>();
  private final CompletableFuture<Optional<Release>> result = new CompletableFuture<>();
  private final long startedAt;

  /** How long each tallier took with its first task. */
  private final Map<String, Long> tookMillis = new HashMap<>();

  private int attempts;

  /**
   * Prepares a race.
   *
   * @param lastResort whether attempts keep failing, so that it must do without other cloakers
   * @param mayDoWithout whether a tally is good enough that lacks some proxies' parcels
   */
  TallyRace(
      Means means,
      RollCall roll,
      EpochChoice choice,
      boolean lastResort,
      Predicate<Set<String>> mayDoWithout) {
    this.means = means;
    this.roll = roll;
    this.choice = choice;
    this.lastResort = lastResort;
    this.mayDoWithout = mayDoWithout;
    loop = means.loop;
    peers = means.peers;
    startedAt = loop.elapsedMillis();
  }

  /** Gives the release, or none if some parcels are to be waited for. Cancel it to end the race. */
  CompletableFuture<Optional<Release>> run() {
    means.phases.finished(Phase.SURVEYED, choice.draft.epoch());
    Map<String, CompletableFuture<?>> work = new LinkedHashMap<>();
    for (Task task : choice.plan.tallies()) {
      work.merge(task.proxy(), tally(task), CompletableFuture::allOf);
    }
    attempt(choice.plan, Set.of());
    hedge(means.lateProxies.expected(choice.draft.epoch()));
    watch(work);
    return result;
  }

  private void watch(Map<String, CompletableFuture<?>> work) {
    loop.when(
        means.stragglers.among(work),
        late -> {
          means.lateProxies.remove(choice.draft.epoch(), Sets.difference(work.keySet(), late));
          // Where one site does all the work, there is nobody for it to be later than.
          if (late.size() < work.size()) {
            onLate(late);
          }
        },
        failure -> {});
  }

  private void onLate(Set<String> late) {
    means.lateProxies.add(choice.draft.epoch(), late);
    hedge(late);
  }

  private void hedge(Set<String> late) {
    if (!result.isDone() && choice.plan.asksAnyOf(late) && !hedged.containsAll(late)) {
      hedged.addAll(late);
      TallyPlan others = choice.plan.without(late);
      if (!others.asksAnyOf(late)) {
        LOG.info(
            "has other holders tally epoch {} too, since {} may be late",
            choice.draft.epoch(),
            late);
        attempt(others, late);
      }
    }
  }

  /** The race fails with the newest attempt, since an earlier one may take any time. */
  private void attempt(TallyPlan plan, Set<String> late) {
    int number = ++attempts;
    loop.when(
        Futures.all(plan.tallies().stream().map(this::tally).toList())
            .thenCompose(replies -> finish(plan, replies, late)),
        release -> {
          if (release.isPresent() || number == attempts) {
            result.complete(release);
          }
        },
        failure -> {
          if (number == attempts) {
            result.completeExceptionally(failure);
          }
        });
  }

  private CompletableFuture<Tallied> tally(Task task) {
    return calls.computeIfAbsent(
        task,
        unused ->
            peers
                .work(
                    task.proxy(),
                    ProxyProtocol.TALLY,
                    new TallyTask(
                        means.self, choice.draft.terms(), task.duties(), choice.doubtful()))
                .whenComplete(
                    (tallied, failure) -> {
                      tookMillis.putIfAbsent(task.proxy(), loop.elapsedMillis() - startedAt);
                      // One that refuses the work may well do so again.
                      if (failure != null
                          && CallException.of(failure).code() != CallException.Code.LOST) {
                        means.lateProxies.add(choice.draft.epoch(), List.of(task.proxy()));
                      }
                    }));
  }

  private CompletableFuture<Optional<Release>> finish(
      TallyPlan plan, List<Tallied> replies, Set<String> late) {
    List<Set<String>> unreached = replies.stream().map(Tallied::unreached).distinct().toList();
    if (result.isDone() || !unreached.stream().allMatch(mayDoWithout)) {
      return completedFuture(Optional.empty());
    }
    EpochDraft draft = choice.draft;
    means.phases.finished(Phase.TALLIED, draft.epoch());
    TalliedEpoch tallied = TalliedEpoch.of(plan.tallies(), replies);
    double reach = unreached.stream().mapToDouble(choice.survey::reach).min().orElseThrow();
    Standbys standbys =
        new Standbys(
            means.self, peers, means.stragglers, roll, plan, draft.epoch(), tallied.shards());
    CompletableFuture<Optional<Release>> release =
        means
            .releases
            .build(draft, choice.survey.inventories(), tallied, reach, cloakers(tallied, late))
            .thenCompose(
                built ->
                    means.phases.ending(
                        Phase.STOOD_BY, draft.epoch(), withStandbys(built, standbys)))
            .thenApply(Optional::of);
    return late.isEmpty() ? means.stragglers.ifLate(release, () -> findSlow(standbys)) : release;
  }

  private static CompletableFuture<Release> withStandbys(Release release, Standbys standbys) {
    return release.decision().manifest().gap()
        ? completedFuture(release)
        : standbys
            .named()
            .thenApply(
                shards -> new Release(release.decision().withShards(shards), release.blocks()));
  }

  /**
   * A tallier may be quick to answer, and slow to hand its tallies or parcels out. An empty call
   * shows the first, since it waits behind them.
   */
  private void findSlow(Standbys standbys) {
    Map<String, CompletableFuture<?>> work = new LinkedHashMap<>();
    standbys
        .byTallier()
        .forEach(
            (tallier, stoodBy) ->
                work.put(
                    tallier,
                    CompletableFuture.allOf(
                        stoodBy, peers.work(tallier, ProxyProtocol.PROBE, Empty.VALUE))));
    watch(work);
  }

  /**
   * Every proxy has its own share of a large epoch, whoever seals it. So the code is warm wherever
   * it runs, and another sealer finds the work begun. The talliers that were prompt take the shares
   * of the others, since the cloak too waits for its slowest.
   */
  private Cloakers cloakers(TalliedEpoch tallied, Set<String> late) {
    List<String> talliers = List.copyOf(tallied.tallies().keySet());
    if (lastResort || tallied.phones() < SHARED_CLOAK_PHONES) {
      return Cloakers.only(late.contains(means.self) ? talliers.get(0) : means.self);
    }
    List<String> prompt = means.stragglers.prompt(Maps.filterKeys(tookMillis, talliers::contains));
    return new Cloakers(peers.all().stream().map(Node::name).toList(), prompt);
  }
}
