package throng.cluster;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import throng.model.Role;

/** Some of a Linux machine's CPUs, and which of them each role of a local cluster runs on. */
public record CpuSet(List<Integer> cpus) {
  /** A gateway's loop and its workers take one each. */
  private static final int FOR_GATEWAYS = 2;

  /** With fewer, the proxies could not spare them. */
  private static final int LEAST_TO_SPARE = 8;

  private static final String ALLOWED = "Cpus_allowed_list:";

  public CpuSet {
    cpus = List.copyOf(cpus);
  }

  /** Reads a list such as {@code 0,2,8-11}. */
  public static CpuSet parse(String list) {
    return new CpuSet(
        Splitter.on(',')
            .trimResults()
            .splitToStream(list)
            .flatMapToInt(CpuSet::range)
            .boxed()
            .toList());
  }

  /** Those that this process may use, or none where the system does not say. */
  public static CpuSet allowed() {
    try {
      return inStatus(Files.readString(Path.of("/proc/self/status")));
    } catch (IOException notLinux) {
      return new CpuSet(List.of());
    }
  }

  /** Those that the text of a {@code /proc/PID/status} allows. */
  public static CpuSet inStatus(String status) {
    return status
        .lines()
        .filter(line -> line.startsWith(ALLOWED))
        .map(line -> parse(line.substring(ALLOWED.length())))
        .findFirst()
        .orElse(new CpuSet(List.of()));
  }

  /**
   * Gateways may use all, and have the last two to themselves. Otherwise each step of a question
   * would queue behind the proxies' scans. See {@code journal/count-latency.md}.
   */
  public CpuSet forRole(Role role) {
    return role == Role.GATEWAY || cpus.size() < LEAST_TO_SPARE
        ? this
        : new CpuSet(cpus.subList(0, cpus.size() - FOR_GATEWAYS));
  }

  public CpuSet without(CpuSet others) {
    return new CpuSet(cpus.stream().filter(cpu -> !others.cpus.contains(cpu)).toList());
  }

  /** As {@code taskset} takes it. */
  @Override
  public String toString() {
    return Joiner.on(',').join(cpus);
  }

  private static IntStream range(String text) {
    List<Integer> ends = Splitter.on('-').splitToStream(text).map(Integer::valueOf).toList();
    return IntStream.rangeClosed(ends.get(0), ends.get(ends.size() - 1));
  }
}
