package throng.cluster.admin;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.admin.ClusterStatus.State;
import throng.cluster.folder.TopologyRules;
import throng.model.Node;
import throng.model.Role;
import throng.net.node.NodeStatus;
import throng.proxy.decisions.FeedSilenceDetector;
import throng.proxy.publishing.LedgerReconciler;

/** Says when a node can be stopped at no cost in reports, visitors, stored copies or answers. */
public final class StopCheck {
  private StopCheck() {}

  /** Returns once the node is safe to stop, or throws with what is still in the way. */
  public static void await(AdminClient admin, String name, Duration wait, Consumer<String> progress)
      throws IOException {
    Consumer<String> news = ProgressThrottle.throttled(progress);
    List<String> obstacles = new ArrayList<>();
    Polling.until(
        wait,
        () -> {
          obstacles.clear();
          obstacles.addAll(obstacles(admin.status(), name));
          obstacles.stream().findFirst().ifPresent(news);
          return obstacles.isEmpty();
        });
    if (!obstacles.isEmpty()) {
      throw new IOException(name + " is not safe to stop:\n" + String.join("\n", obstacles));
    }
  }

  static List<String> obstacles(ClusterStatus status, String name) {
    List<Node> nodes = status.nodes().stream().map(Member::node).toList();
    Member leaving =
        status.nodes().stream()
            .filter(member -> member.name().equals(name))
            .findFirst()
            .orElseThrow(() -> AdminClient.noSuchNode(name, nodes));
    boolean gateway = leaving.node().role() == Role.GATEWAY;
    if (gateway && !leaving.node().draining()) {
      throw new IllegalArgumentException(
          "partners' questions to %1$s would fail; run 'throng node drain %1$s' first"
              .formatted(name));
    }
    Set<String> ready =
        status.nodes().stream().filter(Member::ready).map(Member::name).collect(toSet());
    List<String> obstacles = new ArrayList<>();
    // Gateways hold nothing, so they matter only to each other.
    (gateway ? List.of(leaving) : holders(status))
        .stream().filter(member -> !isSound(member)).map(Member::describe).forEach(obstacles::add);
    TopologyRules.whyNeeded(leaving.node(), nodes, ready).ifPresent(obstacles::add);
    obstacles.addAll(RoomCheck.obstacles(status, leaving.node()));
    return obstacles;
  }

  private static List<Member> holders(ClusterStatus status) {
    return status.nodes().stream().filter(member -> member.node().role() != Role.GATEWAY).toList();
  }

  private static boolean isSound(Member member) {
    return member.state() == State.DRAINED
        || (member.state() == State.READY
            && member.problems().stream().allMatch(StopCheck::isHarmless));
  }

  /** Any other problem is taken for a risk, so that a new kind needs no entry here. */
  private static boolean isHarmless(String problem) {
    return problem.startsWith(FeedSilenceDetector.PROBLEM)
        || problem.startsWith(NodeStatus.RENEWAL)
        || problem.startsWith(NodeStatus.CLIENT_RENEWAL)
        || problem.equals(LedgerReconciler.REOPEN);
  }
}
