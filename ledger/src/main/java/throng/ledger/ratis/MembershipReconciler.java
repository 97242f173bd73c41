package throng.ledger.ratis;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.ledger.gate.MemberStatus;
import throng.ledger.gate.MemberStatus.State;
import throng.ledger.log.MemberConfiguration;
import throng.model.Node;
import throng.model.Quorum;

/** On the leader, moves the ledger's members toward the catalog's proxies, one at a time. */
final class MembershipReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipReconciler.class);

  /**
   * The pause before each step. It also gives a new leader's proxy time to pass on the catalog that
   * it has just applied, so that an older one is not acted on.
   */
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final String name;
  private final MemberClient peers;
  private volatile @Nullable List<Node> wanted;
  private CompletableFuture<?> step = CompletableFuture.completedFuture(null);
  private long busyNanos = System.nanoTime();

  private volatile boolean needsNewLeader;

  /** Epochs wait for a leader that stands aside, so its first try does not wait for the pause. */
  private volatile boolean urgent;

  /** The voters before and after the step that is being chosen, or has yet to be committed. */
  private volatile Set<String> changing = Set.of();

  MembershipReconciler(String name, MemberClient peers) {
    this.name = name;
    this.peers = peers;
  }

  void want(List<Node> proxies) {
    wanted = List.copyOf(proxies);
  }

  void standAside() {
    if (!needsNewLeader) {
      urgent = true;
    }
    needsNewLeader = true;
  }

  /** As {@link throng.ledger.Ledger#voters}, given the members as this one's log has them. */
  Set<String> voters(Optional<MemberConfiguration> now) {
    Set<String> voters = new TreeSet<>(changing);
    now.ifPresent(members -> members.electorates().forEach(voters::addAll));
    return voters;
  }

  /** Takes the next step, if one is due. May block to ask the members how they stand. */
  void tend(RaftMember member) throws IOException {
    List<Node> proxies = wanted;
    if (step.isDone()) {
      changing = Set.of();
    }
    if (member.slowerThanItsFollowers() && !needsNewLeader) {
      LOG.info("The ledger's leader stands aside: its disk is slower than the others'");
      standAside();
    }
    if (!member.leading()) {
      needsNewLeader = false;
    }
    if (proxies == null || !member.leading() || !step.isDone()) {
      busyNanos = System.nanoTime();
      return;
    }
    if (!(urgent && needsNewLeader) && System.nanoTime() - busyNanos < PAUSE.toNanos()) {
      return;
    }
    urgent = false;
    MemberConfiguration now = member.configuration();
    MemberConfiguration goal = MemberConfiguration.of(proxies);
    boolean handOver = needsNewLeader || !fitToLead(proxies).contains(name);
    if (handOver
        || !now.voters().keySet().equals(goal.voters().keySet())
        || !now.listeners().keySet().equals(goal.listeners().keySet())) {
      changing = Sets.union(now.voters().keySet(), goal.voters().keySet());
      peers.learn(goal);
      List<MemberStatus> answers = peers.askAll(0);
      Optional<String> successor = successor(name, proxies, now, answers);
      if (needsNewLeader && !mostAnswered(name, now, answers)) {
        begin(
            "loses its leader, which most voters don't answer in time",
            member.requests().stepDown());
      } else if (handOver && successor.isPresent()) {
        begin("hands the lead to " + successor.get(), member.requests().handOver(successor.get()));
      } else {
        change(member, now, next(name, now, goal, answers));
      }
    }
    busyNanos = System.nanoTime();
  }

  /**
   * If not, those who did answer may be as cut off as the leader. A successor that can't win goes
   * on raising the term, and keeps the others from electing anyone.
   */
  static boolean mostAnswered(String leader, MemberConfiguration now, List<MemberStatus> answers) {
    Set<String> answered = new HashSet<>(Lists.transform(answers, MemberStatus::name));
    answered.add(leader);
    return now.hasMajorityIn(answered);
  }

  /** The voter with the longest log; if possible in another rack, since a rack shares its links. */
  static Optional<String> successor(
      String leader, List<Node> proxies, MemberConfiguration now, List<MemberStatus> answers) {
    Set<String> fit = fitToLead(proxies);
    Set<String> rackMates =
        proxies.stream()
            .filter(node -> node.name().equals(leader) && !node.rack().isEmpty())
            .flatMap(own -> proxies.stream().filter(node -> node.rack().equals(own.rack())))
            .map(Node::name)
            .collect(Collectors.toSet());
    return answers.stream()
        .filter(other -> other.state().current() && now.votes(other.name()))
        .filter(other -> fit.contains(other.name()))
        .max(
            Comparator.comparing((MemberStatus other) -> !rackMates.contains(other.name()))
                .thenComparing(MemberStatus::last))
        .map(MemberStatus::name);
  }

  private static Set<String> fitToLead(List<Node> proxies) {
    return proxies.stream()
        .filter(node -> node.voter() && !node.draining())
        .map(Node::name)
        .collect(Collectors.toSet());
  }

  private void change(RaftMember member, MemberConfiguration now, MemberConfiguration next)
      throws IOException {
    if (!next.equals(now)) {
      if (!now.listeners().keySet().containsAll(next.listeners().keySet())) {
        // Ratis regards a listener that it added as unready for as long as that leader leads, and
        // drops it if a later change fails. A new leader starts afresh.
        needsNewLeader = true;
      }
      begin(
          "moves to voters %s and listeners %s"
              .formatted(next.voters().keySet(), next.listeners().keySet()),
          member.requests().change(next));
    }
  }

  private void begin(String what, CompletableFuture<?> request) {
    LOG.info("The ledger {}", what);
    step =
        request.whenComplete(
            (done, failure) -> {
              if (failure != null) {
                LOG.warn(FaultLatch.describe("The ledger will try that again", failure));
              }
            });
  }

  /**
   * The configuration after one step, or the same if none is safe yet. A member joins once it is
   * through its gate. A voter leaves only after the new ones have joined, and if a majority of the
   * rest is up; one that is to become a listener leaves and joins again.
   */
  static MemberConfiguration next(
      String leader,
      MemberConfiguration now,
      MemberConfiguration goal,
      List<MemberStatus> answers) {
    if (!now.formerVoters().isEmpty()) {
      return now;
    }
    Map<String, MemberStatus> statuses = Maps.uniqueIndex(answers, MemberStatus::name);
    Predicate<String> open = member -> stateOf(statuses, member).open();
    Predicate<String> up = member -> member.equals(leader) || stateOf(statuses, member).current();
    Map<String, String> voters = new HashMap<>(now.voters());
    Map<String, String> listeners = new HashMap<>(now.listeners());
    Set<String> newVoters = Sets.difference(goal.voters().keySet(), now.voters().keySet());

    for (Map.Entry<String, String> member : goal.everyone().entrySet()) {
      String joiner = member.getKey();
      boolean joins =
          now.listeners().containsKey(joiner)
              ? newVoters.contains(joiner) && up.test(joiner)
              : !now.votes(joiner) && open.test(joiner);
      if (joins) {
        listeners.remove(joiner);
        (newVoters.contains(joiner) ? voters : listeners).put(joiner, member.getValue());
        return new MemberConfiguration(voters, listeners, Map.of());
      }
    }
    if (!listeners.keySet().retainAll(goal.everyone().keySet()) && newVoters.isEmpty()) {
      for (String leaver : Sets.difference(now.voters().keySet(), goal.voters().keySet())) {
        Set<String> rest = Sets.difference(now.voters().keySet(), Set.of(leaver));
        if (!leaver.equals(leader)
            && Quorum.reached(rest.stream().filter(up).count(), rest.size())) {
          voters.remove(leaver);
          break;
        }
      }
    }
    return new MemberConfiguration(voters, listeners, Map.of());
  }

  private static State stateOf(Map<String, MemberStatus> statuses, String name) {
    MemberStatus status = statuses.get(name);
    return status == null ? State.BLANK : status.state();
  }
}
