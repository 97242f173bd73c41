package throng.bench.servers;

import java.io.IOException;
import java.util.List;
import throng.cluster.CpuSet;
import throng.cluster.LaunchOptions;
import throng.model.Node;

/** Keeps servers on some CPUs, with Linux's {@code taskset}. */
public final class Pinning {
  private final CpuSet cpus;

  /** The CPUs are listed as in {@code 0-3} or {@code 0,2,8-11}. */
  public Pinning(String list) throws InterruptedException {
    try {
      cpus =
          CpuSet.inStatus(
              SystemCommand.run("taskset", "-c", "--", list, "cat", "/proc/self/status"));
    } catch (IOException e) {
      throw new IllegalArgumentException("can't pin to CPUs '" + list + "': " + e.getMessage(), e);
    }
  }

  /** Makes a node size its thread pools for the CPUs that it is about to be kept on. */
  public LaunchOptions launch(Node node) {
    int count = cpus.forRole(node.role()).cpus().size();
    return new LaunchOptions(List.of("-XX:ActiveProcessorCount=" + count), List.of());
  }

  public int count() {
    return cpus.cpus().size();
  }

  /**
   * Pins every thread of running nodes, as {@code up} would on a machine with these CPUs. This
   * process moves to its other CPUs, if it has any, and so do the load generators that it starts
   * from now on.
   */
  public void pin(List<ProcessGauge> servers) throws IOException, InterruptedException {
    for (ProcessGauge server : servers) {
      pin(server.process(), cpus.forRole(server.node().role()));
    }
    CpuSet others = CpuSet.allowed().without(cpus);
    if (!others.cpus().isEmpty()) {
      pin(ProcessHandle.current(), others);
    }
  }

  private static void pin(ProcessHandle process, CpuSet to)
      throws IOException, InterruptedException {
    SystemCommand.run(
        "taskset", "-a", "-p", "-c", "--", to.toString(), Long.toString(process.pid()));
  }
}
