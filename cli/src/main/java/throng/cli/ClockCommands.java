package throng.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import throng.cli.command.ClusterCommand;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.ClockAdmin;

/** {@code throng clock}. */
@Command(
    name = "clock",
    description = "Let the cluster's time follow a jump of the proxies' clocks.",
    subcommands = ClockCommands.Accept.class)
final class ClockCommands {
  @Command(
      name = "accept",
      description =
          "Say that most proxies' clocks are right. The epochs up to their time are closed for"
              + " good, so look at 'throng status' first.")
  static final class Accept extends ClusterCommand {
    @Override
    public void run() throws IOException {
      try (AdminClient admin = AdminClient.open(dir())) {
        System.out.println("The cluster's time is " + ClockAdmin.accept(admin) + ".");
      }
    }
  }
}
