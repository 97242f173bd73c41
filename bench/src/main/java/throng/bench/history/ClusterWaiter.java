package throng.bench.history;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.model.Role;
import throng.net.node.NodeStatus;
import throng.net.rpc.Empty;

/** Waits on a cluster of which only some roles run. */
public record ClusterWaiter(LocalCluster cluster, Consumer<String> progress) {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final long POLL_MILLIS = 50;
  private static final long MAX_LOGS = 24;

  /** Starts nodes, and returns when each is ready. */
  public void start(List<NodeProcess> nodes) throws IOException, InterruptedException {
    for (NodeProcess node : nodes) {
      node.start();
    }
    for (NodeProcess node : nodes) {
      await(node.name(), () -> says(node, NodeStatus::ready));
    }
  }

  public void await(String what, BooleanSupplier done) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!done.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        throw new IOException("gave up waiting for " + what);
      }
      progress.accept("Waiting for " + what);
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Holds a load back until servers have at most {@value #MAX_LOGS} hours each to compact. */
  public void awaitRoom(Disks disks) throws IOException, InterruptedException {
    await("compaction", () -> disks.count(".block-log") <= MAX_LOGS * disks.servers().size());
  }

  /** A server that starts goes through every stored hour, and is not well until it has. */
  public void awaitCheckedHistory() throws IOException, InterruptedException {
    for (NodeProcess server : cluster.nodes(Role.STORAGE)) {
      await(
          server.name() + " to check its history",
          () -> says(server, it -> it.problems().isEmpty()));
    }
  }

  private boolean says(NodeProcess node, Predicate<NodeStatus> wanted) {
    try {
      return wanted.test(cluster.admin().call(node.node(), NodeStatus.METHOD, Empty.VALUE));
    } catch (IOException starting) {
      return false;
    }
  }
}
