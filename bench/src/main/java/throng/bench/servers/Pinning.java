package throng.bench.servers;

import com.google.common.base.Joiner;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  public int count() {
    return count;
  }

  /**
   * Pins every thread of running nodes. This process moves to its other CPUs, if it has any, and so
   * do the load generators that it starts from now on.
   */
  public void pin(List<ProcessGauge> servers) throws IOException, InterruptedException {
    for (ProcessGauge server : servers) {
      pin(server.process(), cpus);
    }
    Set<Integer> others =
        Sets.difference(allowed(ProcessHandle.current()), allowed(servers.get(0).process()));
    if (!others.isEmpty()) {
      pin(ProcessHandle.current(), Joiner.on(',').join(others));
    }
  }

  private static void pin(ProcessHandle process, String list)
      throws IOException, InterruptedException {
    SystemCommand.run("taskset", "-a", "-p", "-c", "--", list, Long.toString(process.pid()));
  }

  private static Set<Integer> allowed(ProcessHandle process)
      throws IOException, InterruptedException {
    String said = SystemCommand.run("taskset", "-p", Long.toString(process.pid()));
    BigInteger mask = new BigInteger(said.substring(said.lastIndexOf(' ') + 1), 16);
    return IntStream.range(0, mask.bitLength())
        .filter(mask::testBit)
        .boxed()
        .collect(Collectors.toSet());
  }
}
