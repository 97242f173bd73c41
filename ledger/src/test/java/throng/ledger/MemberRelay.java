package throng.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** One directed link between two members. While it is held, bytes wait, as for a paused process. */
final class MemberRelay implements Closeable {
  private final ServerSocket server;
  private boolean held;

  MemberRelay(int port, int target) throws IOException {
    server = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
    background(() -> accept(target));
  }

  synchronized void hold(boolean hold) {
    held = hold;
    notifyAll();
  }

  private void accept(int target) {
    while (!server.isClosed()) {
      try {
        connect(server.accept(), target);
      } catch (IOException closedOrRefused) {
        // The caller has seen its connection close.
      }
    }
  }

  private void connect(Socket caller, int target) throws IOException {
    try {
      Socket callee = new Socket(InetAddress.getLoopbackAddress(), target);
      background(() -> pump(caller, callee));
      background(() -> pump(callee, caller));
    } catch (IOException e) {
      caller.close();
      throw e;
    }
  }

  private void pump(Socket from, Socket to) {
    byte[] buffer = new byte[64 << 10];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int read; (read = from.getInputStream().read(buffer)) >= 0; ) {
        awaitRelease();
        to.getOutputStream().write(buffer, 0, read);
      }
    } catch (IOException | InterruptedException ended) {
      // Closing both sockets passes the news on.
    }
  }

  private synchronized void awaitRelease() throws InterruptedException {
    while (held) {
      wait();
    }
  }

  private static void background(Runnable task) {
    Thread thread = new Thread(task, "relay");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    server.close();
    hold(false);
  }
}
