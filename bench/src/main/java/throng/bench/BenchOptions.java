package throng.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import throng.bench.history.HistoryWriter;
import throng.bench.phones.DriverClock;
import throng.bench.servers.InjectedFault;
import throng.cluster.folder.ClusterSpec;
import throng.model.Epochs;
import throng.model.Parameters;

/** The options of {@code bench}. Their defaults never change, so that runs compare. */
final class BenchOptions {
  private static final String DEFAULT = " (default: ${DEFAULT-VALUE}).";
  private static final int MAX_COUNTS_PER_SECOND = 1_000_000;
  private static final int MIN_EPOCHS = 2;
  private static final List<String> FOR_OWN_CLUSTER =
      List.of(
          "--proxies",
          "--storage",
          "--gateways",
          "--base-port",
          "--server-cpus",
          "--fault",
          "--history",
          "--places",
          "--write-only",
          "--keep");

  @Option(names = "--phones", paramLabel = "N", description = "Phones in the city" + DEFAULT)
  int phones = 4_000_000;

  @Option(names = "--proxies", paramLabel = "N", description = "Proxies" + DEFAULT)
  int proxies = 5;

  @Option(names = "--storage", paramLabel = "N", description = "Storage servers" + DEFAULT)
  int storage = 40;

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways" + DEFAULT)
  int gateways = 1;

  @Option(
      names = "--history",
      paramLabel = "T",
      description = "Start with so much stored history, such as 14d (default: none).")
  Duration history = Duration.ZERO;

  @Option(
      names = "--places",
      paramLabel = "N",
      description = "Named places (default: the city's landmarks).")
  @Nullable Integer places;

  @Option(
      names = "--write-only",
      paramLabel = "D",
      description = "Only write the cluster and its history to this new folder, for 'throng up'.")
  @Nullable Path writeOnly;

  @Option(
      names = "--warmup",
      paramLabel = "T",
      defaultValue = "1m",
      description = "Load before measuring; 20m fills the windows about the past" + DEFAULT)
  Duration warmup;

  @Option(
      names = "--duration",
      paramLabel = "T",
      defaultValue = "2m",
      description = "Time measured" + DEFAULT)
  Duration duration;

  @Option(
      names = "--counts-per-second",
      paramLabel = "N",
      description = "Questions asked" + DEFAULT)
  int countsPerSecond = 1000;

  @Option(
      names = "--find-peak",
      description =
          "Spend the measured time on a search, from that rate, for the most counts a second"
              + " with p99 within 20 ms. No node is failed.")
  boolean findPeak;

  @Option(names = "--board", description = "Also time a board of all places, once an epoch.")
  boolean board;

  @Option(
      names = "--stadium-share",
      paramLabel = "X",
      description = "The share of them about the stadium, 0 to 1" + DEFAULT)
  double stadiumShare = 0.05;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description = "For a quicker check, scan only so many answers of each kind (default: all).")
  int samples = Integer.MAX_VALUE;

  @Option(
      names = "--fault",
      paramLabel = "WHAT",
      description =
          "${COMPLETION-CANDIDATES}: what happens half-way to the leading proxy and the busiest storage server"
              + DEFAULT)
  private InjectedFault fault = InjectedFault.KILL;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      description =
          "Keep all servers on these CPUs, such as 0-3, and the load on the others (Linux).")
  @Nullable String serverCpus;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the nodes' ports (default: any that are free).")
  int basePort = ClusterSpec.ANY_PORT;

  @Option(names = "--keep", description = "Keep the nodes' logs and data after a correct run too.")
  boolean keep;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "Use a running cluster, by its folder or an operator's, and fail none of its nodes.")
  @Nullable Path dir;

  @Option(
      names = "--feed",
      paramLabel = "D",
      description = "A feed's folder, where --dir is an operator's.")
  @Nullable Path feed;

  @Option(
      names = "--questions-only",
      description = "With --dir: send no reports, because 'simulate' does elsewhere.")
  boolean questionsOnly;

  @Option(names = "--json", description = "Print only the last line.")
  boolean json;

  /** Throws an {@link IllegalArgumentException} for options that make no sense. */
  void check(ParseResult given) {
    require(
        countsPerSecond >= 0 && countsPerSecond <= MAX_COUNTS_PER_SECOND,
        "--counts-per-second must be from 0 to " + MAX_COUNTS_PER_SECOND);
    require(
        !findPeak || (countsPerSecond > 0 && !given.hasMatchedOption("--fault")),
        "--find-peak needs --counts-per-second over 0, and can't be used with --fault");
    require(stadiumShare >= 0 && stadiumShare <= 1, "--stadium-share must be from 0 to 1");
    require(
        history.compareTo(HistoryWriter.MAX_LENGTH) <= 0,
        "--history must be at most %dd".formatted(HistoryWriter.MAX_LENGTH.toDays()));
    require(history.isZero() || history.toMinutes() > 0, "--history must be at least 1m");
    require(samples >= 1, "--samples must be at least 1");
    require(
        dir != null || (feed == null && !questionsOnly), "--feed and --questions-only need --dir");
    for (String option : FOR_OWN_CLUSTER) {
      require(dir == null || !given.hasMatchedOption(option), option + " can't be used with --dir");
    }
  }

  InjectedFault fault() {
    return dir == null && !findPeak ? fault : InjectedFault.NONE;
  }

  /** A run that starts as soon as it can. */
  EpochSchedule timetable(Parameters parameters) {
    Epochs epochs = parameters.epochs();
    long warm = PhoneOptions.epochsIn(warmup, epochs, "--warmup");
    long timed = PhoneOptions.epochsIn(duration, epochs, "--duration");
    require(
        Math.min(warm, timed) >= MIN_EPOCHS,
        "--warmup and --duration must each be at least two epochs");
    long first = DriverClock.nextEpoch(epochs);
    return new EpochSchedule(parameters, first, first + warm, first + warm + timed);
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
