package throng.rivals;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.cloak.CellTally;
import throng.cloak.Holdback;
import throng.index.geometry.ReferenceFrame;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.proxy.sealing.CellCloak;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Cloaked;
import throng.proxy.wire.ProxyProtocol.CloakedBlock;

/**
 * What the cloakers spend on an epoch, and on passing their replies to the sealer. Arguments: a
 * city and its phones, of which one in 40 is in doubt. It prints medians of CPU time, and a digest
 * of the replies.
 */
public final class CloakBenchmark {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int EPOCHS = 12;
  private static final int FEWEST_TASKS = 5;
  private static final int DOUBTED_ONE_IN = 40;

  private final Parameters parameters;
  private final ReferenceFrame frame;
  private final Holdback holdback = new Holdback(new byte[32], 1);
  private final long first;
  private final int tasks;
  private final Map<Integer, List<CellTally>> tallies;

  private CloakBenchmark(City city, int phones) {
    parameters = Parameters.defaults(city.bounds(), ClockSource.WALL);
    frame = new ReferenceFrame(parameters, parameters.initialRules());
    first = frame.epochs().at(START_MILLIS);
    tasks = Math.max(FEWEST_TASKS, 1 + phones / ProxyProtocol.TASK_PHONES);
    Simulation simulation = new Simulation(city, Scenario.RUSH, 1, phones, START_MILLIS);
    tallies = SimulatedCloak.tallies(frame, simulation, first, 1 + phones / tasks, DOUBTED_ONE_IN);
  }

  public static void main(String[] args) {
    City city = City.valueOf(args[0].toUpperCase(Locale.ROOT));
    new CloakBenchmark(city, Integer.parseInt(args[1])).run();
  }

  private void run() {
    long[] cloaking = new long[EPOCHS];
    long[] coding = new long[EPOCHS];
    Hasher digest = Hashing.sha256().newHasher();
    int bytes = 0;
    for (int age = 0; age < EPOCHS; age++) {
      long epoch = first + age;
      long start = cpuNanos();
      List<Cloaked> replies = IntStream.range(0, tasks).mapToObj(t -> cloak(epoch, t)).toList();
      cloaking[age] = cpuNanos() - start;
      bytes = 0;
      for (Cloaked reply : replies) {
        ByteBuf out = Unpooled.buffer();
        start = cpuNanos();
        ProxyProtocol.CLOAK.response().write(reply, out);
        ProxyProtocol.CLOAK.response().read(out);
        coding[age] += cpuNanos() - start;
        digest.putBytes(out.array(), 0, out.writerIndex());
        bytes += out.writerIndex();
      }
    }
    System.out.printf(
        "cloaking %.0f ms, coding %.0f ms for %,d bytes, digest %.8s%n",
        lateMedian(cloaking), lateMedian(coding), bytes, digest.hash());
  }

  private Cloaked cloak(long epoch, int task) {
    CellCloak cloak = new CellCloak(parameters, frame.rules(), frame.grid(), holdback, epoch);
    List<Integer> partitions = Partitions.cells(frame.grid());
    List<CloakedBlock> blocks = new ArrayList<>();
    for (int at = task; at < partitions.size(); at += tasks) {
      int partition = partitions.get(at);
      blocks.add(cloak.cloak(partition, tallies.getOrDefault(partition, List.of()), false));
    }
    return cloak.reply(blocks);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static double lateMedian(long[] nanos) {
    return Arrays.stream(nanos).skip(EPOCHS / 2).sorted().toArray()[EPOCHS / 4] / 1e6;
  }
}
