package throng.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.admin.AdminClient;
import throng.cluster.backup.Backup;

/** {@code throng backup}. */
@Command(
    name = "backup",
    description = "Copy what storage holds into a folder, and check it against the manifests.",
    footer = "%nIt exits with 1 unless the backup is complete, and then the one before stands.")
final class BackupCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "FOLDER",
      description = "An empty folder, or this cluster's last backup, which is brought up to date.")
  private Path folder;

  @Option(
      names = "--verify",
      description = "Read all of the earlier backup again, not only what has changed or is due.")
  private boolean verify;

  @Override
  public void run() throws IOException {
    try (AdminClient admin = AdminClient.open(dir())) {
      Backup.Result result =
          Backup.run(admin, folder, verify ? Duration.ZERO : Backup.RECHECK, OutputOption::note);
      System.out.printf(
          Locale.ROOT,
          "%s holds %d h of history, up to %s. This run copied %,d bytes of blocks.%n",
          folder,
          result.hours(),
          admin.parameters().epochs().start(result.newest() + 1),
          result.bytes());
    }
  }
}
