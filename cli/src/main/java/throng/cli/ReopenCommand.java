package throng.cli;

import java.io.IOException;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import throng.cli.command.ClusterCommand;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.AuditAdmin;
import throng.model.Epochs;

/** {@code throng reopen}. */
@Command(
    name = "reopen",
    description = "Let a restored cluster on the feed clock take reports again.")
final class ReopenCommand extends ClusterCommand {
  @Option(
      names = "--after",
      required = true,
      paramLabel = "T",
      description =
          "The time of the latest report that it was ever fed, in RFC 3339. If in doubt, give a"
              + " later one. Epochs up to it are closed for good.")
  private Instant after;

  @Override
  public void run() throws IOException {
    try (AdminClient admin = AdminClient.open(dir())) {
      Epochs epochs = admin.parameters().epochs();
      long closed = admin.reopen(epochs.at(after.toEpochMilli()));
      new AuditAdmin(admin).record("reopened the cluster from " + epochs.start(closed + 1));
      System.out.println("It takes reports from " + epochs.start(closed + 1) + " on.");
    }
  }
}
