package throng.cluster.folder;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.Node;
import throng.net.ReservedPorts;

/** Finds free ports on this machine's loopback address. */
public final class LocalPorts {
  static final int HIGHEST = 65_535;
  private static final int CONNECT_MILLIS = 1000;

  private LocalPorts() {}

  /**
   * The first of {@code count} free ports in a row that none of these nodes has, running or not.
   * They stay claimed while this process lives, so that no other cluster takes them meanwhile.
   */
  public static int claim(int count, List<Node> nodes) throws IOException {
    int first = ReservedPorts.reserve(count).first();
    boolean clash =
        nodes.stream().anyMatch(n -> n.port() < first + count && first < n.port() + Node.PORTS);
    return clash ? claim(count, nodes) : first;
  }

  /** Has other clusters leave a node's ports alone while it is stopped, until its folder goes. */
  public static void keep(Node node, Path folder) {
    IntStream.range(0, Node.PORTS).forEach(i -> ReservedPorts.keep(node.port() + i, folder));
  }

  /** Whether a node's port turns connections away. A paused process's does not. */
  public static boolean refuses(Node node) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_MILLIS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }

  public static boolean free(Node node) {
    return IntStream.range(0, Node.PORTS).allMatch(i -> free(node.host(), node.port() + i));
  }

  public static boolean free(String host, int port) {
    return ReservedPorts.isFree(new InetSocketAddress(host, port));
  }
}
