package throng.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import throng.model.Role;
import throng.net.node.ClientEndpoint;

/** Opens the settings and credentials that a feed connects with. */
final class FeedFolder {
  private FeedFolder() {}

  static ClientEndpoint open(Path folder) throws IOException {
    ClientEndpoint endpoint;
    try {
      endpoint = ClientEndpoint.open(folder);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    Role role = endpoint.credentials().role();
    if (role != Role.FEED && role != Role.PROXY) {
      endpoint.close();
      throw new IOException(folder + " has the role " + role + ", and is not a feed's folder");
    }
    return endpoint;
  }
}
