package throng.bench.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import throng.bench.servers.ScratchCluster;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.cluster.admin.ProgressThrottle;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Json;

/** {@code throng bench-history}. */
@Command(
    name = "bench-history",
    description =
        "Loads a long history into storage; measures size, questions, restart and repair.")
public final class HistoryCommand implements Callable<Integer> {
  private static final int MAX_PHONES = 100_000_000;
  private static final int MAX_HOURS = 92 * 24;

  @Spec private CommandSpec spec;

  @Option(
      names = "--phones",
      paramLabel = "N",
      description = "Phones in the city (default: ${DEFAULT-VALUE}).")
  private int phones = 4_000_000;

  @Option(
      names = "--hours",
      paramLabel = "H",
      description = "Hours of history, each a copy of the rush hour (default: ${DEFAULT-VALUE}).")
  private int hours = 24;

  @Option(
      names = "--storage",
      paramLabel = "N",
      description = "Storage servers (default: ${DEFAULT-VALUE}).")
  private int storage = 40;

  @Option(names = "--keep", description = "Keep the nodes' logs and data.")
  private boolean keep;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (phones < 1 || phones > MAX_PHONES || hours < 1 || hours > MAX_HOURS) {
      throw new IllegalArgumentException(
          "--phones must be from 1 to " + MAX_PHONES + ", and --hours from 1 to " + MAX_HOURS);
    }
    Consumer<String> say = spec.commandLine().getErr()::println;
    ClusterSpec nodes =
        ScratchCluster.specFor(City.HALVERN, ClockSource.FEED).withNodes(3, storage, 1);
    long start = Instant.now().truncatedTo(ChronoUnit.DAYS).toEpochMilli();
    long first = nodes.parameters().epochs().at(start);
    say.accept("Simulating and cloaking one hour of %,d phones".formatted(phones));
    Simulation city = new Simulation(City.HALVERN, Scenario.RUSH, 1, phones, start);
    SimulatedHour hour = SimulatedHour.simulate(city, nodes.parameters(), first);
    ObjectNode result =
        Json.MAPPER
            .createObjectNode()
            .put("phones", phones)
            .put("hours", hours)
            .put("storage", storage);
    try (ScratchCluster scratch = new ScratchCluster(nodes, say)) {
      if (keep) {
        scratch.keepFiles();
        say.accept("The nodes' logs and data are in " + scratch.dir());
      }
      new HistoryBenchmarkRun(
              scratch.cluster(), hour, first, hours, ProgressThrottle.throttled(say))
          .run(phones, result);
    }
    spec.commandLine().getOut().println(result);
    return result.path("questions").path("correct").asBoolean() ? 0 : 1;
  }
}
