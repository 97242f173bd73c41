package throng.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import throng.cluster.folder.FolderResolver;
import throng.gateway.service.GatewayService;
import throng.model.Role;
import throng.net.node.NodeServer;
import throng.proxy.ProxyService;
import throng.storage.StorageService;

/** A node's process. Its one argument is the node's folder. */
public final class NodeMain {
  /** The system property with the pid of a process that this node must not outlive. */
  static final String TETHER = "throng.tether";

  private static final Duration TETHER_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration LOG_CHECK_INTERVAL = Duration.ofSeconds(5);

  private NodeMain() {}

  public static void main(String[] args) {
    Path folder = Path.of(args[0]);
    Long tether = Long.getLong(TETHER);
    if (tether != null) {
      inBackground("tether", () -> exitAfter(tether));
    }
    NodeLog log = new NodeLog(folder.resolve(NodeProcess.LOG_FILE));
    if (Files.exists(log.file())) {
      inBackground("log-rotation", () -> keepBounded(log));
    }
    try {
      NodeServer.Factory role = factory(FolderResolver.node(folder).role());
      NodeServer.run(
          folder,
          (context, credentials, http) -> {
            // Only now, with the data locked, is this sure to be the node's one process.
            notePid(folder);
            return role.start(context, credentials, http);
          });
    } catch (IOException | IllegalArgumentException e) {
      System.err.println("throng: " + ErrorMessages.describe(e));
      System.exit(ErrorMessages.exitCode(e));
    } catch (RuntimeException e) {
      // Threads that were already started would keep a half-built node alive.
      e.printStackTrace();
      System.exit(ErrorMessages.exitCode(e));
    }
  }

  private static NodeServer.Factory factory(Role role) {
    return switch (role) {
      case PROXY -> ProxyService::start;
      case STORAGE -> StorageService::start;
      case GATEWAY -> GatewayService::start;
      case FEED, OPERATOR, MONITOR ->
          throw new IllegalArgumentException("a " + role + " is not a node");
    };
  }

  /** Lets the commands find a node that 'serve' started. A full disk must not stop it. */
  private static void notePid(Path folder) {
    try {
      NodeProcess.notePid(folder, ProcessHandle.current());
    } catch (IOException e) {
      System.err.println("can't note the pid: " + ErrorMessages.describe(e));
    }
  }

  private static void inBackground(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
  }

  private static void exitAfter(long pid) {
    // Out of file descriptors, the JDK takes any process for dead. A look at /proc needs none.
    while (Files.exists(Path.of("/proc/" + pid)) || ProcessHandle.of(pid).isPresent()) {
      Uninterruptibles.sleepUninterruptibly(TETHER_CHECK_INTERVAL);
    }
    System.exit(0);
  }

  private static void keepBounded(NodeLog log) {
    while (true) {
      try {
        log.rotateIfFull();
      } catch (IOException e) {
        System.err.println("can't rotate the log: " + ErrorMessages.describe(e));
      }
      Uninterruptibles.sleepUninterruptibly(LOG_CHECK_INTERVAL);
    }
  }
}
