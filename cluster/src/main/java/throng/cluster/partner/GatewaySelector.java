package throng.cluster.partner;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import throng.cluster.folder.Addresses;
import throng.cluster.folder.FolderResolver;
import throng.model.Node;
import throng.model.Role;
import throng.net.Settings;
import throng.net.tls.Credentials;

/** Picks a gateway from a folder's settings. */
public final class GatewaySelector {
  private GatewaySelector() {}

  /** A client of a gateway of the cluster that {@code dir} belongs to: a ready one, if one is. */
  public static GatewayClient partner(Path dir, String key) throws IOException {
    Path folder = FolderResolver.operator(dir);
    List<URI> urls =
        Settings.read(folder).catalog().nodes(Role.GATEWAY).stream()
            .sorted(Comparator.comparing(Node::draining))
            .map(Addresses::url)
            .toList();
    List<GatewayClient> partners = new ArrayList<>();
    for (URI url : urls) {
      partners.add(
          GatewayClient.isPlain(url)
              ? new GatewayClient(url, key)
              : new GatewayClient(url, key, Credentials.load(folder).sslContext()));
    }
    return partners.size() == 1
        ? partners.get(0)
        : partners.stream().filter(GatewayClient::ready).findFirst().orElse(partners.get(0));
  }
}
