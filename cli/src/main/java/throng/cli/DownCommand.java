package throng.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import throng.cli.command.ClusterCommand;
import throng.cluster.LocalCluster;
import throng.cluster.folder.Addresses;

/** {@code throng down}. */
@Command(
    name = "down",
    description = "Stop every node of a cluster on this machine. The data stays.")
final class DownCommand extends ClusterCommand {
  @Override
  public void run() throws IOException {
    try (LocalCluster cluster = LocalCluster.open(dir())) {
      if (!cluster.nodes().stream().allMatch(node -> Addresses.loopback(node.node().host()))) {
        throw new IllegalArgumentException(
            "the nodes of " + dir() + " run on their own hosts; stop 'throng serve' on each");
      }
      cluster.stopRemoved();
      cluster.stop(cluster.nodes());
    }
    System.out.println("Stopped. The data stays in " + dir());
  }
}
