package throng.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import throng.cli.command.ClusterCommand;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.UpgradeAdmin;
import throng.model.Build;

/** {@code throng upgrade}. */
@Command(
    name = "upgrade",
    description = "Finish an upgrade, once every node runs the new release.",
    subcommands = UpgradeCommands.Finish.class)
final class UpgradeCommands {
  @Command(
      name = "finish",
      description =
          "Raise the cluster's version to this release's. No node can go back afterwards.")
  static final class Finish extends ClusterCommand {
    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        int before = UpgradeAdmin.finish(admin);
        System.out.printf(
            "Every node runs %s. The cluster's version %s %d.%n",
            Build.RELEASE,
            before < Build.newestVersion() ? "is raised from " + before + " to" : "is already",
            Build.newestVersion());
      }
    }
  }
}
