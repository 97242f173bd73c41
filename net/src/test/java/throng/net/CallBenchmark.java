package throng.net;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import throng.model.Node;
import throng.model.Role;
import throng.net.node.NodeServer;
import throng.net.rpc.Network;

/**
 * Measures the CPU that a node's process spends on starting, handshakes, idling and calls. The
 * arguments are that process's JVM options.
 */
final class CallBenchmark {
  private static final int CALLERS = 45;
  private static final int IDLE_SECONDS = 20;

  private final Node node;
  private final Process process;
  private double lastCpuMillis;

  /** The node that is measured. */
  static final class Echo {
    public static void main(String[] arguments) throws IOException {
      NodeServer.run(
          Path.of(arguments[0]),
          (context, credentials, http) -> {
            context.router().answer(NetFixture.ECHO, bytes -> bytes);
            return new NetFixture.Idle();
          });
    }
  }

  private CallBenchmark(Node node, Process process) {
    this.node = node;
    this.process = process;
  }

  public static void main(String[] options) throws Exception {
    Path root = Files.createTempDirectory("throng-calls");
    try (NetFixture fixture = new NetFixture(root)) {
      Node node = fixture.node("echo", Role.STORAGE);
      List<Network> callers = new ArrayList<>();
      for (int i = 0; i < CALLERS; i++) {
        callers.add(fixture.endpoint("caller-" + i, Role.GATEWAY).network());
      }
      Process process = fixture.spawn(node, Echo.class, List.of(options));
      new CallBenchmark(node, process).measure(callers);
    } finally {
      MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void measure(List<Network> callers) throws InterruptedException {
    System.out.printf("start and first call: %.0f ms%n", cpuMillis());
    callers.forEach(caller -> NetFixture.echo(caller, node, 1).join());
    System.out.printf("handshake, cold: %.1f ms%n", cpuMillis() / CALLERS);
    Thread.sleep(2000);
    cpuMillis();
    Thread.sleep(IDLE_SECONDS * 1000L);
    System.out.printf("idle: %.1f ms a second%n", cpuMillis() / IDLE_SECONDS);
    Network caller = callers.get(0);
    System.out.printf("200 B, first 5,000: %.0f us%n", microsPerCall(caller, 200, 1, 5000));
    for (int[] load : new int[][] {{200, 1, 50_000}, {200, 64, 500_000}, {64 << 10, 8, 10_000}}) {
      microsPerCall(caller, load[0], load[1], load[2]);
      System.out.printf(
          "%d B, %d under way: %.1f us%n",
          load[0], load[1], microsPerCall(caller, load[0], load[1], load[2]));
    }
  }

  private double microsPerCall(Network caller, int bytes, int underWay, int calls)
      throws InterruptedException {
    Semaphore window = new Semaphore(underWay);
    AtomicInteger answered = new AtomicInteger();
    for (int i = 0; i < calls; i++) {
      window.acquire();
      NetFixture.echo(caller, node, bytes)
          .thenRun(answered::incrementAndGet)
          .whenComplete((done, failure) -> window.release());
    }
    window.acquire(underWay);
    if (answered.get() != calls) {
      throw new IllegalStateException(calls - answered.get() + " calls failed");
    }
    return 1000 * cpuMillis() / calls;
  }

  /** The CPU time that the node has used since this was last called. */
  private double cpuMillis() {
    double before = lastCpuMillis;
    lastCpuMillis = process.info().totalCpuDuration().orElseThrow().toMillis();
    return lastCpuMillis - before;
  }
}
