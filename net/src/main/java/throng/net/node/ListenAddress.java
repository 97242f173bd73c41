package throng.net.node;

import com.google.common.base.Preconditions;
import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import throng.model.Node;
import throng.net.Settings;

/** The address that a node binds. */
final class ListenAddress {
  /** Debian and Ubuntu give it to a machine's own name, on that machine alone. */
  private static final InetAddress OWN_NAME = InetAddresses.forString("127.0.1.1");

  interface Resolver {
    InetAddress resolve(String host) throws UnknownHostException;
  }

  private ListenAddress() {}

  /** Throws an {@link IllegalArgumentException} if other machines could not reach it. */
  static InetAddress of(Settings settings, Node self, Resolver names) throws UnknownHostException {
    if (!settings.listen().isEmpty()) {
      return names.resolve(settings.listen());
    }
    InetAddress own = names.resolve(self.host());
    boolean meant = InetAddresses.isInetAddress(self.host()) || self.host().equals("localhost");
    if (own.isLoopbackAddress() && !meant) {
      Preconditions.checkArgument(
          settings.catalog().nodes().stream()
              .map(Node::host)
              .distinct()
              .noneMatch(host -> isElsewhere(host, own, names)),
          "%s is the loopback address %s here, which the cluster's other machines can't reach."
              + " Mend /etc/hosts, or put this machine's address in %s as 'listen'",
          self.host(),
          own.getHostAddress(),
          Settings.FILE);
    }
    return own;
  }

  private static boolean isElsewhere(String host, InetAddress own, Resolver names) {
    try {
      InetAddress other = names.resolve(host);
      return !other.isLoopbackAddress() || (own.equals(OWN_NAME) && !other.equals(own));
    } catch (UnknownHostException e) {
      return true;
    }
  }
}
