package throng.cluster.folder;

import java.io.IOException;
import java.nio.file.Path;
import throng.ledger.ratis.RatisLedger;
import throng.model.Role;
import throng.net.DurableFiles;
import throng.net.node.NodeServer;
import throng.proxy.publishing.SettingsConfirmation;

/** The operator's overrides for a ledger that has lost too much to start by itself. */
public final class LedgerRecovery {
  private LedgerRecovery() {}

  /**
   * Marks one proxy, running or not. {@code dir} is its folder or its cluster's. Any proxy will do,
   * since only the newest log knows who votes.
   */
  public static void request(Path dir, String name, String... without) throws IOException {
    RatisLedger.recover(DurableFiles.createFolders(dataOf(dir, name).resolve("ledger")), without);
  }

  /** Leaves a {@link SettingsConfirmation} with one proxy, running or not. */
  public static void confirmSettings(Path dir, String name) throws IOException {
    SettingsConfirmation.write(dataOf(dir, name));
  }

  private static Path dataOf(Path dir, String name) throws IOException {
    Path folder = FolderResolver.node(dir, name);
    if (FolderResolver.node(folder).role() != Role.PROXY) {
      throw new IllegalArgumentException(name + " is not a proxy");
    }
    return folder.resolve(NodeServer.DATA);
  }
}
