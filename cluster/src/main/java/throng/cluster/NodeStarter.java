package throng.cluster;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import throng.cluster.admin.ClusterStatus;
import throng.cluster.admin.ClusterStatus.Member;
import throng.cluster.admin.Polling;
import throng.cluster.admin.ProgressThrottle;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.LocalPorts;
import throng.cluster.folder.TopologyRules;
import throng.model.ClockSource;
import throng.model.Durations;
import throng.model.Json;
import throng.model.Node;
import throng.model.Parameters;
import throng.net.Settings;
import throng.net.rpc.ParameterCheck;
import throng.proxy.decisions.FeedSilenceDetector;
import throng.proxy.publishing.LedgerReconciler;

/** Starts nodes on this machine, and waits until they are ready or says why they are not. */
final class NodeStarter {
  /** Dozens of JVMs may be starting on a few cores. */
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /**
   * How long a node that answers gets to become ready while others, which it may need, are down.
   */
  private static final Duration TIMEOUT_ALONE = Duration.ofSeconds(5);

  /** Enough for a usual epoch to be published, and for a short history to be copied. */
  private static final Duration TIMEOUT_WHEN_READY = Duration.ofSeconds(30);

  private final LocalCluster cluster;
  private final Consumer<String> progress;

  /** For how long the nodes have answered while some other has not. */
  private final Stopwatch alone = Stopwatch.createUnstarted();

  private List<String> obstacles = List.of();

  NodeStarter(LocalCluster cluster, Consumer<String> progress) {
    this.cluster = cluster;
    this.progress = ProgressThrottle.throttled(progress);
  }

  static void checkPorts(List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      if (!Addresses.loopback(node.host())) {
        throw new IllegalArgumentException(
            "%s belongs on %s: run 'throng serve' there".formatted(node.name(), node.host()));
      }
      for (int port = node.port(); port < node.port() + Node.PORTS; port++) {
        if (!LocalPorts.free(node.host(), port)) {
          throw new IOException(
              "%s needs port %d, which another program is using".formatted(node.name(), port));
        }
      }
    }
  }

  void start(List<NodeProcess> nodes) throws IOException {
    checkParameters(nodes);
    List<NodeProcess> started = cluster.folder().exclusively(() -> launch(nodes));
    try {
      if (!Polling.until(TIMEOUT, () -> settled(nodes))) {
        throw new IOException(
            "not ready after %s:\n%s"
                .formatted(Durations.text(TIMEOUT.toMillis()), String.join("\n", obstacles)));
      }
    } catch (Died e) {
      NodeProcess.stop(started);
      throw e;
    }
  }

  /** Starts some nodes while the rest stay down, and waits until each answers or has ended. */
  void startAlone(List<NodeProcess> nodes) throws IOException {
    checkParameters(nodes);
    cluster.folder().exclusively(() -> launch(nodes));
    Polling.until(
        TIMEOUT,
        () ->
            nodes.stream()
                .allMatch(
                    node -> !node.running() || cluster.admin().ask(node.node()).answer() != null));
  }

  /** The operator could not reach such a node, and would wait for it in vain. */
  private void checkParameters(List<NodeProcess> nodes) throws IOException {
    byte[] operators = Json.write(cluster.parameters());
    for (NodeProcess node : nodes) {
      TopologyRules.refuse(
          ParameterCheck.difference(
                  Settings.read(node.folder()).parameters(), operators, "in the operator's")
              .map(difference -> node.name() + " can't start: " + difference));
    }
  }

  void awaitCalm() throws IOException {
    Polling.until(
        TIMEOUT_WHEN_READY,
        () -> {
          Optional<String> unrest = unrest(cluster.admin().status());
          unrest.ifPresent(progress);
          return unrest.isEmpty();
        });
  }

  /** What is worth waiting for. While a node is down, the others' problems will not pass. */
  private Optional<String> unrest(ClusterStatus status) {
    if (!status.nodes().stream().allMatch(Member::ready)) {
      return Optional.empty();
    }
    Parameters parameters = cluster.parameters();
    long due = parameters.epochs().at(System.currentTimeMillis() - parameters.graceMillis()) - 1;
    if (parameters.clock() == ClockSource.WALL && status.newest() < due - 1) {
      return Optional.of("waiting for an epoch to be published");
    }
    return status.nodes().stream()
        .filter(member -> !member.problems().stream().allMatch(NodeStarter::comesLater))
        .map(Member::describe)
        .findFirst();
  }

  /** Feeds are started, and a restored cluster is reopened, once it runs. */
  private static boolean comesLater(String problem) {
    return problem.startsWith(FeedSilenceDetector.PROBLEM)
        || problem.equals(LedgerReconciler.REOPEN);
  }

  private static List<NodeProcess> launch(List<NodeProcess> nodes) throws IOException {
    List<NodeProcess> stopped = nodes.stream().filter(node -> !node.running()).toList();
    // A process that was killed lets go of its ports a moment after it vanishes.
    List<Node> needPorts = stopped.stream().map(NodeProcess::node).toList();
    Polling.until(Duration.ofSeconds(2), () -> needPorts.stream().allMatch(LocalPorts::free));
    checkPorts(needPorts);
    for (NodeProcess node : stopped) {
      LocalPorts.keep(node.node(), node.folder());
      node.start();
    }
    return stopped;
  }

  private boolean settled(List<NodeProcess> nodes) throws IOException {
    for (NodeProcess node : nodes) {
      if (!node.running()) {
        throw new Died(node);
      }
    }
    List<String> names = nodes.stream().map(NodeProcess::name).toList();
    ClusterStatus status = cluster.admin().status();
    List<Member> waiting =
        status.nodes().stream().filter(m -> names.contains(m.name()) && !m.settled()).toList();
    obstacles = new ArrayList<>(waiting.stream().map(Member::describe).toList());
    if (nodes.size() > 1) {
      obstacles.addAll(status.obstaclesToStart());
    }
    if (obstacles.isEmpty()) {
      return true;
    }
    progress.accept(
        "%d of %d ready; %s"
            .formatted(nodes.size() - waiting.size(), nodes.size(), obstacles.get(0)));
    List<Member> silent = status.nodes().stream().filter(m -> m.answer() == null).toList();
    if (silent.isEmpty() || silent.stream().anyMatch(member -> names.contains(member.name()))) {
      alone.reset();
    } else if (!alone.isRunning()) {
      alone.start();
    }
    return alone.elapsed().compareTo(TIMEOUT_ALONE) > 0;
  }

  private static final class Died extends IOException {
    private static final long serialVersionUID = 1;

    Died(NodeProcess node) throws IOException {
      super(
          "%s ended while starting. The end of %s:\n  %s"
              .formatted(
                  node.name(), node.log(), String.join("\n  ", new NodeLog(node.log()).tail())));
    }
  }
}
