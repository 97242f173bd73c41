package throng.cluster.admin;

import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.TopologyRules;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Role;
import throng.net.node.NodeStatus;
import throng.proxy.publishing.LedgerReconciler;

/** How every node was doing at one moment. */
public record ClusterStatus(List<Member> nodes) {
  /** A node's condition in a word. */
  public enum State {
    READY,
    /** It answers, but can't do its job yet. */
    WAITING,
    DRAINING,
    /** Nothing depends on it any more. */
    DRAINED,
    /** It does not answer, and may be starting, paused or cut off. */
    SILENT,
    /** It is a node of this machine, and has no process. */
    DOWN;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One node.
   *
   * @param answer null if it gave none
   * @param problems its own, or why it did not answer
   */
  public record Member(Node node, State state, @Nullable NodeStatus answer, List<String> problems) {
    static Member answered(Node node, NodeStatus answer) {
      State working = answer.ready() ? State.READY : State.WAITING;
      State leaving = answer.drained() ? State.DRAINED : State.DRAINING;
      return new Member(node, node.draining() ? leaving : working, answer, answer.problems());
    }

    static Member silent(Node node, String why) {
      return new Member(node, State.SILENT, null, List.of(why));
    }

    Member withProblem(String problem) {
      return new Member(
          node,
          state,
          answer,
          Stream.concat(problems.stream(), Stream.of(problem)).distinct().toList());
    }

    public String name() {
      return node.name();
    }

    public boolean ready() {
      return answer != null && answer.ready();
    }

    public boolean well() {
      return state == State.READY && problems.isEmpty();
    }

    public boolean leader() {
      return answer != null && answer.leader();
    }

    /** Whether it has started as far as it will: a node that is leaving need not be ready. */
    public boolean settled() {
      return answer != null && (answer.ready() || node.draining());
    }

    /** The node's name, state and problems on one line. */
    public String describe() {
      return name()
          + " is "
          + state
          + (problems.isEmpty() ? "" : ": " + String.join("; ", problems));
    }
  }

  public ClusterStatus {
    nodes =
        nodes.stream()
            .sorted(
                Comparator.comparingInt(
                    member -> TopologyRules.NODE_ROLES.indexOf(member.node().role())))
            .toList();
  }

  /** Whether the cluster takes reports and answers counts, though some nodes may be down. */
  public boolean ready() {
    return obstacles().isEmpty();
  }

  /** Why the cluster is not {@link #ready}. */
  public List<String> obstacles() {
    List<String> obstacles = obstaclesToStart();
    if (leader().filter(at -> at.problems().contains(LedgerReconciler.REOPEN)).isPresent()) {
      obstacles.add("it takes no reports until 'throng reopen'");
    }
    if (nodes.stream().anyMatch(at -> at.problems().contains(AdminClient.NOT_HANDED_ON))) {
      obstacles.add("no two proxies confirm this folder's records");
    }
    return obstacles;
  }

  /** Those of the {@link #obstacles} that pass as nodes start, with no word from an operator. */
  public List<String> obstaclesToStart() {
    List<String> obstacles = new ArrayList<>();
    if (nodes.stream().noneMatch(member -> member.leader() && member.ready())) {
      obstacles.add("the ledger has no ready leader");
    }
    int servers = nodes(Role.STORAGE).size();
    if (readyCount(Role.STORAGE) < TopologyRules.needed(Role.STORAGE, servers)) {
      obstacles.add(
          "only " + readyCount(Role.STORAGE) + " of " + servers + " storage servers are ready");
    }
    if (readyCount(Role.GATEWAY) == 0) {
      obstacles.add("no gateway is ready");
    }
    return obstacles;
  }

  /** Whether nothing at all needs an operator, and so the next fault is safe. */
  public boolean healthy() {
    return ready() && nodes.stream().allMatch(Member::well);
  }

  /** A line for each node that keeps the cluster from being {@link #healthy}. */
  public List<String> troubles() {
    return nodes.stream().filter(member -> !member.well()).map(Member::describe).toList();
  }

  public Optional<Member> leader() {
    return nodes.stream().filter(Member::leader).findFirst();
  }

  /** The newest epoch that a gateway can count, or {@link Epochs#NONE}. */
  public long newest() {
    return nodes(Role.GATEWAY).stream()
        .mapToLong(member -> member.answer() == null ? Epochs.NONE : member.answer().newest())
        .max()
        .orElse(Epochs.NONE);
  }

  /** The address of a gateway: a ready one, if there is one. */
  public URI url() {
    List<Member> gateways = nodes(Role.GATEWAY);
    return Addresses.url(
        gateways.stream().filter(Member::ready).findFirst().orElse(gateways.get(0)).node());
  }

  public List<Member> nodes(Role role) {
    return nodes.stream().filter(member -> member.node().role() == role).toList();
  }

  private long readyCount(Role role) {
    return nodes(role).stream().filter(Member::ready).count();
  }
}
