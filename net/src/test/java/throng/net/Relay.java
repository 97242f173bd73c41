package throng.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import throng.model.Node;

/** Passes a test's connections on to its node, and can slow them down or swallow them. */
final class Relay implements AutoCloseable {
  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger accepted = new AtomicInteger();
  private final Node target;

  /** Connections numbered up to this lose every byte, for good. */
  private volatile int swallowed;

  /** So do those numbered above this. */
  private volatile int lastPassed = Integer.MAX_VALUE;

  private volatile long delayMillis;

  Relay(Node target) throws IOException {
    this.target = target;
    threads.submit(this::accept);
  }

  Map<String, String> routes() {
    return Map.of(target.host() + ":" + target.port(), "127.0.0.1:" + port.getLocalPort());
  }

  int connections() {
    return accepted.get();
  }

  void cut() {
    swallowed = Integer.MAX_VALUE;
  }

  /** Only the connections that it has go on working. */
  void cutNew() {
    lastPassed = accepted.get();
  }

  /** Only new connections work again. */
  void heal() {
    swallowed = accepted.get();
  }

  /** Holds each read of up to 16 KiB for this long. */
  void delay(long millis) {
    delayMillis = millis;
  }

  private Void accept() throws IOException {
    while (true) {
      Socket caller = port.accept();
      Socket callee = new Socket(target.host(), target.port());
      sockets.addAll(List.of(caller, callee));
      int number = accepted.incrementAndGet();
      threads.submit(() -> copy(number, caller, callee));
      threads.submit(() -> copy(number, callee, caller));
    }
  }

  private Void copy(int number, Socket from, Socket to) throws IOException, InterruptedException {
    byte[] buffer = new byte[16 << 10];
    for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
      Thread.sleep(delayMillis);
      if (number > swallowed && number <= lastPassed) {
        to.getOutputStream().write(buffer, 0, length);
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    port.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    threads.shutdownNow();
  }
}
