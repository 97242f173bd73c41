package throng.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import throng.bench.phones.PhoneDriver;
import throng.bench.phones.PhoneSlice;
import throng.bench.phones.SimulationSpec;
import throng.bench.questions.FreshnessProbe;
import throng.bench.questions.Shapes;
import throng.bench.servers.ScratchCluster;
import throng.city.City;
import throng.city.HalvernPlan;
import throng.city.Landmark;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.city.Truth;
import throng.city.TruthArea;
import throng.client.FeedSource;
import throng.cluster.LaunchOptions;
import throng.cluster.LocalCluster;
import throng.cluster.admin.ProgressThrottle;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.PlaceDefinition;
import throng.cluster.partner.GatewayClient;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Role;
import throng.model.Zoning;

/** {@code throng demo}: replays a match day to 17:20, asks its questions, and goes on live. */
@Command(
    name = "demo",
    description = "Runs a small cluster with simulated phones, and answers three questions.")
public final class DemoCommand implements Callable<Integer> {
  private static final City CITY = City.HALVERN;
  private static final LocalTime START = LocalTime.of(17, 0);
  private static final LocalTime NOW = LocalTime.of(17, 20);
  private static final LocalTime HORIZON = NOW.plusMinutes(15);
  private static final double NEAR_METRES = 500;
  private static final double VIEW_DEGREES = 0.01;
  private static final LaunchOptions QUICK_TO_WARM =
      new LaunchOptions(List.of("-XX:TieredStopAtLevel=1"), List.of());
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Spec private CommandSpec spec;

  @Option(names = "--exit", description = "Stop after the answers.")
  private boolean exit;

  @Option(names = "--phones", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int phones = 300_000;

  @Option(names = "--clean", description = "Phones are always on, and no report is late or lost.")
  private boolean clean;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the nodes' ports (default: any that are free).")
  private int basePort = ClusterSpec.ANY_PORT;

  private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
  private final ClusterSpec smallest =
      ScratchCluster.specFor(CITY, ClockSource.FEED)
          .withPlaces(PlaceDefinition.byId(DemoBoard.places()))
          .withFlows(Optional.of(Zoning.of(HalvernPlan.zones())));
  private final Epochs epochs = smallest.parameters().epochs();
  private final Landmark station = CITY.station();
  private final Landmark stadium = CITY.stadium();

  @Override
  public Integer call() throws IOException, InterruptedException {
    DemoBoard board = new DemoBoard(today, epochs, seed, phones, !clean);
    SimulationSpec city = board.evening(today, Scenario.STADIUM);
    Simulation simulation = city.simulation();
    Truth truth = new Truth(simulation, epochs, !clean);
    TruthArea near = TruthArea.circle(stadium.longitude(), stadium.latitude(), NEAR_METRES);
    var atStation =
        CompletableFuture.supplyAsync(() -> truth.visitors(station, epoch(START), epoch(NOW)));
    var atStadium = atStation.thenApply(done -> truth.visitors(near, epoch(NOW), epoch(HORIZON)));
    var onPlatforms =
        atStadium.thenApply(
            done -> truth.visitors(HalvernPlan.stadiumStation(), epoch(NOW), epoch(HORIZON)));

    PrintWriter out = spec.commandLine().getOut();
    Consumer<String> say = spec.commandLine().getErr()::println;
    say.accept(
        "Starting %d proxies, %d storage servers and a gateway."
            .formatted(smallest.proxies(), smallest.storage()));
    try (ScratchCluster scratch = new ScratchCluster(smallest.withBasePort(basePort), say)) {
      LocalCluster cluster = scratch.cluster();
      // Only the proxies have enough work to repay the optimising compiler within the replay.
      cluster.launch(node -> node.role() == Role.PROXY ? LaunchOptions.USUAL : QUICK_TO_WARM);
      cluster.start(ProgressThrottle.throttled(say));
      GatewayClient partner = cluster.partner();
      DemoBoard.addRoads(scratch);
      try (PhoneDriver driver =
          new PhoneDriver(
              cluster.feedFolder(),
              FeedSource.DEFAULT,
              PhoneSlice.all(seed, phones),
              (e, o) -> {})) {
        say.accept("Replaying samples of an ordinary evening, and of an earlier match.");
        board.replayThePast(driver, NOW);
        say.accept(
            "Replaying %,d phones from %s to %s on a match day.".formatted(phones, START, NOW));
        replay(driver, city, ProgressThrottle.throttled(say));
        new FreshnessProbe(CITY, epochs)
            .await(partner, epoch(NOW) - 1, System.currentTimeMillis() + TIMEOUT.toMillis());
        printStation(out, partner, atStation.join());
        printStadium(out, partner, board, atStadium.join());
        printStadiumStation(out, partner, board, onPlatforms.join());
        printFlows(out, partner, board);
        printMovers(out, partner);
        String link = partner.url() + "/#key=" + cluster.partnerKey();
        out.printf("%nMap: %s&%s%n", link, board.address());
        out.printf("Board: %s&view=board&%s%n", link, board.address());
        out.printf("Flows: %s&%s&%s%n", link, board.flowsAddress(), board.address());
        if (!exit) {
          out.printf("Try: throng count --dir %s --place '%s'%n", scratch.dir(), station.name());
          out.printf(
              "For examples/: export THRONG_URL=%s THRONG_KEY=%s%n",
              partner.url(), cluster.partnerKey());
          out.println("The city now runs in real time. Ctrl-C stops it and removes its files.");
          out.flush();
          runLive(driver);
        }
      }
    }
    return 0;
  }

  private void replay(PhoneDriver driver, SimulationSpec city, Consumer<String> progress) {
    long first = epoch(START.minus(DemoBoard.LEAD_IN));
    driver.start(city, first);
    for (long epoch = first; epoch < epoch(NOW); epoch++) {
      driver.replay();
      Instant reached = Instant.ofEpochMilli(epochs.endMillis(epoch));
      progress.accept("  at " + LocalTime.ofInstant(reached, ZoneOffset.UTC).withSecond(0));
    }
  }

  /** Ends only with the process, or an interrupt. */
  private void runLive(PhoneDriver driver) throws InterruptedException {
    long shift = System.currentTimeMillis() - at(NOW).toEpochMilli();
    while (true) {
      driver.live(shift);
    }
  }

  private void printStation(PrintWriter out, GatewayClient partner, Truth.Visitors truth)
      throws IOException {
    ObjectNode question = Json.MAPPER.createObjectNode().put("place", station.name());
    question.put("from", at(START).toString()).put("to", at(NOW).toString());
    JsonNode answer = partner.count(question);
    var present = Arrays.stream(truth.present()).summaryStatistics();
    heading(
        out, "How many were inside %s between %s and %s?".formatted(station.name(), START, NOW));
    if (answer.at("/people/method").asText().equals("visits")) {
      row(out, "visits", answer.path("people"), truth.visits());
    } else {
      row(out, "different people", answer.path("people"), truth.different());
    }
    row(out, "at the busiest moment", answer.path("peak"), present.getMax());
    row(out, "on average", answer.path("mean"), Math.round(present.getAverage()));
  }

  private void printStadium(
      PrintWriter out, GatewayClient partner, DemoBoard board, Truth.Visitors truth)
      throws IOException {
    ObjectNode near = Shapes.circle(stadium.longitude(), stadium.latitude(), NEAR_METRES);
    JsonNode answer =
        partner.count(
            Shapes.about(near)
                .put("from", "now")
                .put("to", "+15m")
                .put("step", "10s")
                .putPOJO("events", board.events()));
    heading(
        out,
        "How many will be within %.0f m of the stadium in the next 15 minutes?"
            .formatted(NEAR_METRES));
    row(out, "different people", answer.path("people"), truth.different());
    for (LocalTime time = NOW.plusMinutes(5); !time.isAfter(HORIZON); time = time.plusMinutes(5)) {
      int index = (int) (epoch(time) - 1 - epoch(NOW));
      JsonNode point = answer.path("series").path(index);
      row(out, "present at " + time, point, truth.present()[index]);
    }
  }

  /** What the board warns of. */
  private void printStadiumStation(
      PrintWriter out, GatewayClient partner, DemoBoard board, Truth.Visitors truth)
      throws IOException {
    String name = HalvernPlan.stadiumStation().name();
    ObjectNode question = Json.MAPPER.createObjectNode().put("place", name).put("to", "+15m");
    JsonNode answer = partner.count(question.putPOJO("events", board.events()));
    heading(out, "And at %s, which the fans have yet to reach?".formatted(name));
    row(
        out,
        "at the busiest moment",
        answer.path("peak"),
        Arrays.stream(truth.present()).max().orElseThrow());
  }

  private static void printFlows(PrintWriter out, GatewayClient partner, DemoBoard board)
      throws IOException {
    JsonNode answer =
        Json.MAPPER.readTree(partner.export("/v1/flows", "json", board.flowsFromTheMatch()));
    out.printf("%nWhere did the earlier match's crowd go?%n%-24s%9s%18s%n", "", "trips", "range");
    for (JsonNode row : answer.path("rows")) {
      JsonNode trips = row.at("/trips/estimate");
      out.printf(
          "  %-22s%,9d%18s%n",
          row.path("destination").asText(),
          trips.path("value").asInt(),
          range(trips, "low", "high"));
    }
    out.printf(
        "  any other zone: too few to release, at most %,d%n",
        answer.path("withheld_at_most").asInt());
  }

  /** What the map's arrows around the stadium stand for. */
  private void printMovers(PrintWriter out, GatewayClient partner) throws IOException {
    ObjectNode view = Json.MAPPER.createObjectNode().put("regions", true);
    view.putArray("bbox")
        .add(stadium.longitude() - VIEW_DEGREES)
        .add(stadium.latitude() - VIEW_DEGREES)
        .add(stadium.longitude() + VIEW_DEGREES)
        .add(stadium.latitude() + VIEW_DEGREES);
    int people = 0;
    int objects = 0;
    for (JsonNode region : partner.grid(view).path("regions")) {
      if (region.path("east_mps").asDouble() != 0 || region.path("north_mps").asDouble() != 0) {
        people += region.path("weight").asInt();
        objects++;
      }
    }
    out.printf(
        "%nAround the stadium, %,d people are now in %d regions with a vector.%n", people, objects);
  }

  private static void heading(PrintWriter out, String question) {
    out.printf(
        "%n%s%n%-24s%9s%18s%8s%18s%n",
        question, "", "estimate", "90% range", "truth", "min to max");
  }

  private static void row(PrintWriter out, String label, JsonNode number, long truth) {
    JsonNode estimate = number.path("estimate");
    out.printf(
        "  %-22s%9s%18s%,8d%18s%n",
        label,
        estimate.isObject() ? "%,.0f".formatted(estimate.path("value").asDouble()) : "too few",
        estimate.isObject() ? range(estimate, "low", "high") : "",
        truth,
        range(number, "min", "max"));
  }

  private static String range(JsonNode number, String from, String to) {
    return "%,.0f to %,.0f".formatted(number.path(from).asDouble(), number.path(to).asDouble());
  }

  private Instant at(LocalTime time) {
    return today.atTime(time).toInstant(ZoneOffset.UTC);
  }

  private long epoch(LocalTime time) {
    return epochs.at(at(time).toEpochMilli());
  }
}
