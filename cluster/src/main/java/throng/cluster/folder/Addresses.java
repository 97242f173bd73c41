package throng.cluster.folder;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.URI;
import throng.model.Node;

/** Where a node is, as text. */
public final class Addresses {
  public static final String LOOPBACK = "127.0.0.1";

  private Addresses() {}

  public static String of(Node node) {
    return HostAndPort.fromParts(node.host(), node.port()).toString();
  }

  /** A gateway speaks plain HTTP only on loopback. */
  public static URI url(Node gateway) {
    String scheme = loopback(gateway.host()) ? "http" : "https";
    return URI.create(scheme + "://" + HostAndPort.fromParts(gateway.host(), gateway.httpPort()));
  }

  public static boolean loopback(String host) {
    return host.equals("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }
}
