package throng.cluster.folder;

import java.io.IOException;
import java.nio.file.Path;
import throng.ledger.ratis.RatisLedger;
import throng.model.Node;
import throng.model.Role;
import throng.net.node.NodeServer;
import throng.proxy.publishing.SettingsConfirmation;

/** The operator's overrides for a ledger that has lost too much to start by itself. */
public final class LedgerRecovery {
  private LedgerRecovery() {}

  /** Marks one voter, running or not. {@code dir} is its folder or its cluster's. */
  public static void request(Path dir, String name) throws IOException {
    Path folder = FolderResolver.node(dir, name);
    Node node = FolderResolver.node(folder);
    if (!node.voter()) {
      throw new IllegalArgumentException(name + " is not a proxy that votes in the ledger");
    }
    RatisLedger.recover(folder.resolve(NodeServer.DATA).resolve("ledger"));
  }

  /** Leaves a {@link SettingsConfirmation} with one proxy, running or not. */
  public static void confirmSettings(Path dir, String name) throws IOException {
    Path folder = FolderResolver.node(dir, name);
    if (FolderResolver.node(folder).role() != Role.PROXY) {
      throw new IllegalArgumentException(name + " is not a proxy");
    }
    SettingsConfirmation.write(folder.resolve(NodeServer.DATA));
  }
}
