package throng.bench.servers;

import java.io.IOException;
import java.util.List;
import throng.cluster.LaunchOptions;

/** Keeps servers on some CPUs, with Linux's {@code taskset}. */
public final class Pinning {
  private final String cpus;
  private final int count;

  /** The CPUs are listed as in {@code 0-3} or {@code 0,2,8-11}. */
  public Pinning(String cpus) throws InterruptedException {
    this.cpus = cpus;
    try {
      count = Integer.parseInt(SystemCommand.run("taskset", "-c", "--", cpus, "nproc"));
    } catch (IOException e) {
      throw new IllegalArgumentException("can't pin to CPUs '" + cpus + "': " + e.getMessage(), e);
    }
  }

  /** Makes a node size its thread pools for the CPUs that it is about to be kept on. */
  public LaunchOptions launch() {
    return new LaunchOptions(List.of("-XX:ActiveProcessorCount=" + count), List.of());
  }

  /** Pins every thread of running nodes; later threads inherit it. */
  public void pin(List<ProcessGauge> servers) throws IOException, InterruptedException {
    for (ProcessGauge server : servers) {
      SystemCommand.run(
          "taskset", "-a", "-p", "-c", "--", cpus, Long.toString(server.process().pid()));
    }
  }
}
