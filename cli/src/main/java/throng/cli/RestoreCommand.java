package throng.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.cli.command.ClusterCommand;
import throng.cli.command.OutputOption;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.AuditAdmin;
import throng.cluster.backup.Restore;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.FolderResolver;
import throng.cluster.folder.LedgerRecovery;
import throng.model.ClockSource;
import throng.model.Role;
import throng.net.Settings;

/** {@code throng restore}. */
@Command(
    name = "restore",
    description = "Check a backup, and give the storage servers what they lack of it.",
    footer = "%nIf every disk was lost, start the proxies only once it says so.")
final class RestoreCommand extends ClusterCommand {
  /** The rest is checked as it is restored, so that a long history holds no counting up. */
  private static final Duration CHECK_FIRST = Duration.ofSeconds(15);

  @Parameters(paramLabel = "FOLDER", description = "What 'throng backup' wrote.")
  private Path folder;

  @Option(
      names = "--partial",
      description = "If the backup is damaged, restore the rest. It still exits with 1.")
  private boolean partial;

  @Option(
      names = "--trust",
      paramLabel = "FINGERPRINT[@FOLDER]",
      description =
          "After 'cert rotate', take what the old key signed and this folder can't vouch for. Without it, restore shows that, and its fingerprint.")
  private String trusted = "";

  @Override
  public void run() throws IOException {
    if (ClusterFolder.exists(dir())) {
      ClusterFolder.open(dir()).catchUp();
    }
    try {
      restoreAs(any -> true);
    } catch (Restore.RevokedOperatorException refusal) {
      if (FolderResolver.operator(dir(), refusal::spares).isEmpty()) {
        throw refusal;
      }
      restoreAs(refusal::spares);
    }
  }

  private void restoreAs(Predicate<Settings> operator) throws IOException {
    try (AdminClient admin = AdminClient.open(dir(), operator);
        Restore restore = new Restore(admin, folder, OutputOption::note)) {
      List<String> damage = restore.check(CHECK_FIRST);
      if (!damage.isEmpty() && !partial) {
        throw damaged(
            damage,
            "Nothing was changed. --partial restores the rest, and takes damaged manifests from storage if it has them");
      }
      Restore.Result result = withStorage(admin, restore);
      // A version that the proxies made now would be a rival of the backup's catalog.
      AuditAdmin.recordLater(dir(), "restored a backup");
      OutputOption.noteUnreached(result.leftOut());
      if (!result.damage().isEmpty()) {
        throw damaged(
            result.damage(), "That is left out. The rest is restored; see 'throng gap list'");
      }
      if (!damage.isEmpty()) {
        throw damaged(
            damage,
            "Storage had those manifests, so all is restored. Run 'throng backup' to mend it");
      }
      System.out.printf(
          "Storage has all of the backup, up to %s. It lacked some or all of %s h.%n",
          admin.parameters().epochs().start(result.newest() + 1), result.hours());
    }
  }

  private Restore.Result withStorage(AdminClient admin, Restore restore) throws IOException {
    if (!ClusterFolder.exists(dir())) {
      return restore.run(trusted, (ahead, more) -> sayWhatIsNext(admin, ahead, more));
    }
    try (LocalCluster cluster = LocalCluster.open(dir())) {
      Restore.Begun begun =
          (ahead, more) -> {
            if (restore.showsOnlyTheFirstCatalog()) {
              for (NodeProcess proxy : cluster.nodes(Role.PROXY)) {
                LedgerRecovery.confirmSettings(dir(), proxy.name());
              }
            }
            sayWhatIsNext(admin, ahead, more);
          };
      return cluster.withStorage(() -> restore.run(trusted, begun));
    }
  }

  private void sayWhatIsNext(AdminClient admin, boolean ahead, boolean more) throws IOException {
    if (ahead && more) {
      OutputOption.note(
          "The newest hour is restored. You can start the cluster now, while this restores the older ones.");
    }
    if (ClusterFolder.exists(dir())
        && !Settings.read(FolderResolver.operator(dir()))
            .catalog()
            .nodes()
            .equals(admin.knownCatalog().nodes())) {
      OutputOption.note(
          "This has changed the list of nodes. Before you start the proxies, copy each settings.json out of the cluster's folder again.");
    }
    if (ahead) {
      OutputOption.note(
          admin.parameters().clock() == ClockSource.FEED
              ? "Start any nodes that are stopped, and run 'throng reopen' before you feed it."
              : "Start the nodes that are stopped.");
      OutputOption.note(
          "Before you start the feeds, run 'throng status' from every operator's folder that is kept elsewhere. It hands on later revocations and exclusions.");
    }
  }

  private IOException damaged(List<String> damage, String advice) {
    return new IOException(
        "%s is damaged in %s hours:\n  %s\n%s"
            .formatted(folder, damage.size(), String.join("\n  ", damage), advice));
  }
}
