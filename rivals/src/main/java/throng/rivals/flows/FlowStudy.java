package throng.rivals.flows;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import throng.bench.phones.PhoneDriver;
import throng.bench.phones.PhoneSlice;
import throng.bench.phones.SimulationSpec;
import throng.bench.servers.ScratchCluster;
import throng.city.City;
import throng.city.Landmark;
import throng.city.NetworkPlan;
import throng.city.Scenario;
import throng.client.FeedSource;
import throng.cluster.export.StoredEpochs;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.PlaceDefinition;
import throng.cluster.partner.GatewayClient;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Zoning;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPeriod;
import throng.model.flows.LegKind;
import throng.rivals.flows.TrueLegs.RowKey;

/**
 * Replays match days to a real cluster with flows on, asks its gateway for every table, and holds
 * the answers against the truth. Every railway stop is a flow place. Each argument is
 * CITY/PHONES/SEED/FEED/EPOCH/FIRST_HOUR/HOURS, such as halvern/4000000/8101/gps/10/0/24. The feed
 * is gps, for rough phones that report once an epoch; gps-60, for a report every 60 s; or a plan of
 * a network's events.
 */
public final class FlowStudy {
  private static final long MIDNIGHT = Instant.parse("2027-02-02T00:00:00Z").getEpochSecond();
  private static final String GPS = "gps-";
  private static final double STOP_METRES = 150;

  /** Nearly every trip that ends in the first hour began since. A match is longer. */
  private static final int LEAD_IN_SECONDS = 2 * TrueLegs.HOUR;

  private static final int PHONES_A_FEED = 500_000;

  private final SimulationSpec story;
  private final Epochs reports;
  private final Parameters parameters;
  private final List<Landmark> places;
  private final long from;
  private final long to;
  private final Map<RowKey, JsonNode> rows = new HashMap<>();
  private final List<String> notes = new ArrayList<>();

  private FlowStudy(List<String> words) {
    City city = City.valueOf(constant(words.get(0)));
    String feed = words.get(3).equals("gps") ? GPS + words.get(4) : words.get(3);
    NetworkPlan network = feed.startsWith(GPS) ? null : NetworkPlan.valueOf(constant(feed));
    story =
        new SimulationSpec(
            city,
            Scenario.STADIUM,
            Long.parseLong(words.get(2)),
            Integer.parseInt(words.get(1)),
            MIDNIGHT * 1000,
            0,
            true,
            network);
    long epochMillis = 1000L * Integer.parseInt(words.get(4));
    reports =
        new Epochs(
            network == null ? 1000L * Integer.parseInt(feed.substring(GPS.length())) : epochMillis);
    parameters =
        new Parameters(
                city.bounds(),
                Parameters.DEFAULT_K,
                Parameters.DEFAULT_MIN_CELL,
                Parameters.DEFAULT_MAX_CELL,
                Parameters.DEFAULT_SPEEDS,
                epochMillis,
                Parameters.DEFAULT_GRACE_MILLIS,
                Parameters.DEFAULT_RETENTION_MILLIS,
                ClockSource.FEED)
            .withCarry(network == null ? 3 * reports.lengthMillis() : Parameters.MAX_CARRY_MILLIS);
    places =
        Stream.concat(Stream.of(city.station(), city.stadium()), city.stops(STOP_METRES).stream())
            .toList();
    from = MIDNIGHT + (long) TrueLegs.HOUR * Integer.parseInt(words.get(5));
    to = from + (long) TrueLegs.HOUR * Integer.parseInt(words.get(6));
  }

  public static void main(String[] arguments) throws IOException {
    for (String argument :
        arguments.length > 0 ? List.of(arguments) : List.of("halvern/400000/8101/gps/10/0/24")) {
      List<String> words = Splitter.on('/').splitToList(argument);
      checkArgument(words.size() == 7, "give CITY/PHONES/SEED/FEED/EPOCH/FIRST_HOUR/HOURS");
      System.out.printf("### %s%n%n%s%n%n", argument, new FlowStudy(words).run());
    }
  }

  private static String constant(String word) {
    return Ascii.toUpperCase(word).replace('-', '_');
  }

  private String run() throws IOException {
    Zoning zoning = Zoning.ofTiles(parameters.bounds(), parameters.maxCell());
    Map<String, PlaceDefinition> named = new LinkedHashMap<>();
    for (Landmark place : places) {
      named.put(
          place.name(),
          new PlaceDefinition(
              place.name(), place.outline().toText(), 1000L * Diary.MIN_VISIT_SECONDS));
    }
    boolean wholeDays = from % TrueLegs.DAY == 0 && to % TrueLegs.DAY == 0;
    List<FlowLevel> levels =
        Stream.of(FlowLevel.values()).filter(level -> wholeDays || !level.isDaily()).toList();
    ClusterSpec spec = ClusterSpec.of(parameters).withPlaces(named).withFlows(Optional.of(zoning));
    Consumer<String> complaints = System.err::println;
    try (ScratchCluster scratch = new ScratchCluster(spec, complaints)) {
      scratch.cluster().start(progress -> {});
      int feeds = 1 + story.phones() / PHONES_A_FEED;
      replay(scratch, Math.min(feeds, Math.max(1, Runtime.getRuntime().availableProcessors() / 3)));
      GatewayClient gateway = scratch.cluster().partner();
      for (FlowLevel level : levels) {
        ask(gateway, LegKind.TRIP, level, "*", "*");
        ask(gateway, LegKind.TO_PLACE, level, "*", "place:*");
      }
      ask(gateway, LegKind.BETWEEN_PLACES, FlowLevel.GROUP, "place:*", "*");
      ask(gateway, LegKind.VISIT, FlowLevel.GROUP, "", "");
      noteStored(scratch);
    }
    Grid grid = parameters.grid(parameters.initialRules());
    FlowScores scores =
        new FlowScores(
            new TrueLegs(story.simulation(), grid, zoning, places, from, to).all(), rows);
    List<String> lines = new ArrayList<>();
    lines.add(
        "| Legs | Rows | Released | Estimates over truth | 150+ | 300+ | 1,000+ | In range | Median time, 300+ | 1,000+ |");
    lines.add("|---".repeat(10) + "|");
    rows.keySet().stream()
        .map(key -> Map.entry(key.kind(), key.level()))
        .distinct()
        .sorted(
            Map.Entry.<LegKind, FlowLevel>comparingByKey()
                .thenComparing(Map.Entry.comparingByValue()))
        .forEach(table -> lines.add(scores.line(table.getKey(), table.getValue())));
    int days = (int) ((to - from) / TrueLegs.DAY);
    if (wholeDays && days > 1) {
      notes.add(
          "Pairs of zones with 300 trips a day, over %d days: %s"
              .formatted(days, scores.errorsOfSums(days)));
    }
    return String.join("\n", lines) + "\n\n" + String.join("\n", notes);
  }

  private void replay(ScratchCluster scratch, int feeds) throws IOException {
    Epochs epochs = parameters.epochs();
    long first = epochs.at(1000 * (from - LEAD_IN_SECONDS));
    long closes =
        new FlowPeriod(0, 1000 * to / Epochs.SLOT_MILLIS, false)
            .closesMillis(parameters.carryMillis());
    // The last tables are made while a few more epochs go by.
    long end = epochs.at(closes) + 8;
    List<PhoneDriver> drivers = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      for (int part = 0; part < feeds; part++) {
        PhoneSlice slice = PhoneSlice.all(story.seed(), story.phones()).part(part, feeds);
        PhoneDriver driver =
            new PhoneDriver(
                scratch.cluster().feedFolder(), FeedSource.DEFAULT, slice, (epoch, outcome) -> {});
        closer.register(driver::close);
        driver.start(story, first, reports);
        drivers.add(driver);
      }
      for (long epoch = first; epoch < end; epoch++) {
        drivers.parallelStream().forEach(PhoneDriver::replay);
        if (epochs.startMillis(epoch) % (1000L * TrueLegs.HOUR) == 0) {
          System.err.println(Instant.now() + " replayed to " + epochs.start(epoch));
        }
      }
    }
  }

  private void ask(
      GatewayClient gateway, LegKind kind, FlowLevel level, String origins, String destinations)
      throws IOException {
    boolean visits = kind == LegKind.VISIT;
    ObjectNode question = Json.MAPPER.createObjectNode().put("step", level.isDaily() ? "1d" : "1h");
    question
        .put("from", Instant.ofEpochSecond(from).toString())
        .put("to", Instant.ofEpochSecond(to).toString());
    if (!visits) {
      question.put("origins", origins).put("destinations", destinations).put("level", level.name());
    }
    Stopwatch watch = Stopwatch.createStarted();
    String text = gateway.export(visits ? "/v1/dwell" : "/v1/flows", "json", question);
    watch.stop();
    JsonNode answer = Json.MAPPER.readTree(text);
    checkState(answer.get("closed").asBoolean(), "the last hour has not closed");
    notes.add(
        "%s by %s: answered in %s; complete %s; gaps %s"
            .formatted(kind, level, watch, answer.get("complete"), answer.get("gaps")));
    for (JsonNode row : answer.get("rows")) {
      long start = Instant.parse(row.get("time").asText()).getEpochSecond();
      String destination = row.get(visits ? "place" : "destination").asText();
      rows.put(new RowKey(kind, level, start, row.path("origin").asText(), destination), row);
    }
  }

  private void noteStored(ScratchCluster scratch) throws IOException {
    StoredEpochs stored = new StoredEpochs(scratch.cluster().admin());
    LongAdder bytes = new LongAdder();
    stored.read(
        parameters.epochs().at(1000 * from),
        stored.extent().newest(),
        Partitions::holdsFlows,
        epoch ->
            epoch.flowBlocks().stream()
                .filter(block -> block.period().fromSlot() * Epochs.SLOT_MILLIS >= 1000 * from)
                .forEach(block -> bytes.add(block.encode().length)));
    notes.add("Stored, in one copy: %,d bytes".formatted(bytes.sum()));
  }
}
