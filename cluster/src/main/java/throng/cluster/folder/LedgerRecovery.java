package throng.cluster.folder;

import java.io.IOException;
import java.nio.file.Path;
import throng.ledger.ratis.RatisLedger;
import throng.model.Node;
import throng.net.node.NodeServer;

/** The operator's override for a ledger that has lost too many members to start by itself. */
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
}
