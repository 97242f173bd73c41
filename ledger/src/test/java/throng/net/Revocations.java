package throng.net;

import java.util.Set;
import throng.net.tls.Credentials;

/**
 * Lets a test do what a {@link throng.net.node.NodeServer} does when the catalog revokes a
 * certificate.
 */
public final class Revocations {
  private Revocations() {}

  public static void revoke(Credentials credentials, String name) {
    credentials.setRevoked(new throng.model.Revocations(Set.of(name), Set.of()));
  }
}
