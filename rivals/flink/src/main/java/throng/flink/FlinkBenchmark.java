package throng.flink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static throng.flink.TallyRule.EPOCHS;
import static throng.flink.TallyRule.FIRST_EPOCH;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import throng.broker.Broker;
import throng.city.City;
import throng.city.RoughPhones;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.cluster.JvmLauncher;

/** Feeds the rough country to Kafka and Flink in real time, and checks each measured epoch. */
@Command(name = "rivals/flink/run", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FlinkBenchmark implements Callable<Integer> {
  /** Long enough to compile the code, and for every phone to have reported. */
  private static final int WARM_EPOCHS = 7;

  private static final long START_MILLIS = 10_000;

  @Option(names = "--phones")
  private int phones = 4_000_000;

  @Option(names = "--state", description = "keyed, which is Flink's own, or tables.")
  private TallyJob.State state = TallyJob.State.TABLES;

  @Option(names = "--rows", description = "The most reports in one Kafka record.")
  private int rowsPerRecord = 1;

  @Option(names = "--checkpoints", description = "Seconds between them, or 0 for none.")
  private int checkpointSeconds = 10;

  @Option(names = "--epochs", description = "How many are measured.")
  private int measured = 6;

  @Option(names = "--parallelism")
  private int parallelism = 8;

  @Option(names = "--heap", description = "Flink's.")
  private String heap = "4g";

  /** Each of Flink's tasks gives a part of each epoch. */
  private final ListMultimap<Integer, Tally> parts = ArrayListMultimap.create();

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new FlinkBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(args));
  }

  @Override
  public Integer call() throws Exception {
    Path folder = Files.createTempDirectory("throng-flink");
    try (Broker broker = new Broker(folder.resolve("kafka"), 0, "")) {
      // The simulation's timestamps are long past, so the topic is kept by size.
      long minute = 6L * phones * 2 * TallyRule.ROW_BYTES / Producer.PARTITIONS;
      NewTopic topic =
          new NewTopic(Producer.TOPIC, Producer.PARTITIONS, (short) 1)
              .configs(
                  Map.of(
                      "segment.bytes",
                      "67108864",
                      "retention.ms",
                      "-1",
                      "retention.bytes",
                      Long.toString(minute)));
      broker.admin().createTopics(List.of(topic)).all().get();
      Process flink = startFlink(broker, folder.resolve("checkpoints"));
      try {
        return measure(broker, flink);
      } finally {
        flink.destroyForcibly().waitFor();
      }
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private Process startFlink(Broker broker, Path checkpoints) throws IOException {
    return JvmLauncher.command(
            List.of(
                "-Xms" + heap,
                "-Xmx" + heap,
                "-XX:+UseParallelGC",
                "-XX:+UseTransparentHugePages",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"),
            TallyJob.class,
            Stream.of(state, broker.address(), parallelism, checkpointSeconds, checkpoints)
                .map(String::valueOf)
                .toList())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private int measure(Broker broker, Process flink) throws IOException {
    long start = EPOCHS.startMillis(FIRST_EPOCH);
    RoughPhones country =
        new RoughPhones(new Simulation(City.COUNTRY, Scenario.RUSH, 1, phones, start), EPOCHS);
    int first = FIRST_EPOCH + WARM_EPOCHS;
    int end = first + measured;
    long behind = System.currentTimeMillis() + START_MILLIS - start;
    for (int i = 0; i < Producer.PRODUCERS; i++) {
      Producer producer = new Producer(country, i, rowsPerRecord, broker.address());
      new Thread(() -> producer.run(behind, EPOCHS.endMillis(end))).start();
    }

    BufferedReader lines = flink.inputReader(UTF_8);
    await(first - 1, lines);
    Usage before = Usage.of(flink.toHandle(), broker.process());
    long slowestMillis = 0;
    for (int epoch = first; epoch < end; epoch++) {
      await(epoch, lines);
      long late = System.currentTimeMillis() - behind - EPOCHS.endMillis(epoch);
      slowestMillis = Math.max(slowestMillis, late);
    }
    Usage after = Usage.of(flink.toHandle(), broker.process());

    long wrong =
        IntStream.range(first, end)
            .filter(epoch -> !tallyOf(epoch).equals(Tally.recount(country, epoch)))
            .count();
    double millis = (double) measured * EPOCHS.lengthMillis();
    double flinkCores = (after.flinkMillis - before.flinkMillis) / millis;
    double kafkaCores = (after.kafkaMillis - before.kafkaMillis) / millis;
    System.out.printf(
        "%s, %,d phones (%,d standing), %d a record, checkpoints %d s: Flink %.2f cores, Kafka"
            + " %.2f, %.1f million phones a core; tallied %.1f s after the end at worst; %d of %d"
            + " epochs wrong%n",
        state,
        phones,
        tallyOf(end - 1).phones(),
        rowsPerRecord,
        checkpointSeconds,
        flinkCores,
        kafkaCores,
        phones / 1e6 / (flinkCores + kafkaCores),
        slowestMillis / 1e3,
        wrong,
        measured);
    return wrong == 0 ? 0 : 1;
  }

  private void await(int epoch, BufferedReader lines) throws IOException {
    while (parts.get(epoch).size() < parallelism) {
      String line = lines.readLine();
      if (line == null) {
        throw new IOException("Flink has stopped");
      }
      List<String> words = Splitter.on(' ').splitToList(line);
      if (words.get(0).equals(CellSums.LINE)) {
        parts.put(
            Integer.parseInt(words.get(1)),
            new Tally(Long.parseLong(words.get(2)), Long.parseLong(words.get(3))));
      }
    }
  }

  private Tally tallyOf(int epoch) {
    return parts.get(epoch).stream().reduce(Tally.EMPTY, Tally::plus);
  }

  private record Usage(long flinkMillis, long kafkaMillis) {
    static Usage of(ProcessHandle flink, ProcessHandle kafka) {
      return new Usage(cpuMillis(flink), cpuMillis(kafka));
    }

    private static long cpuMillis(ProcessHandle process) {
      return process.info().totalCpuDuration().orElseThrow().toMillis();
    }
  }
}
