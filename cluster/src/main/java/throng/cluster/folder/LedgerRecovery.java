package throng.cluster.folder;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import throng.ledger.ratis.RatisLedger;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Role;
import throng.net.DurableFiles;
import throng.net.Settings;
import throng.net.node.NodeServer;
import throng.proxy.publishing.SettingsConfirmation;

/** The operator's overrides for a ledger that has lost too much to start by itself. */
public final class LedgerRecovery {
  private LedgerRecovery() {}

  /**
   * Marks one proxy, running or not. {@code dir} is its folder or its cluster's. Any proxy will do,
   * since only the newest log knows who votes.
   *
   * @param without proxies that its settings list, or have revoked
   */
  public static void request(Path dir, String name, String... without) throws IOException {
    Path data = dataOf(dir, name);
    Catalog catalog = Settings.read(FolderResolver.node(dir, name)).catalog();
    List<String> proxies = Lists.transform(catalog.nodes(Role.PROXY), Node::name);
    for (String lost : without) {
      if (!proxies.contains(lost) && !catalog.revoked().contains(lost)) {
        throw new IllegalArgumentException(
            ("--without names '%s', but %s knows only the proxies %s; if it was added later, first"
                    + " give %s the newest settings.json")
                .formatted(lost, name, String.join(", ", proxies), name));
      }
    }
    RatisLedger.recover(DurableFiles.createFolders(data.resolve("ledger")), without);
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
