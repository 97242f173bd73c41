package throng.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import throng.client.Report;
import throng.client.cells.CellPlan;
import throng.cluster.folder.ClusterSpec;
import throng.model.Bounds;
import throng.model.Json;
import throng.model.Parameters;

/**
 * Feeds a network's events that name only their cell, from a file and then from a topic, each to a
 * cluster of its own. A tenth of the phones have opted out, and the plan lacks some cells. Every
 * verdict must be accounted for, and the city's count must be that of the other phones.
 */
public final class CellRun {
  private static final String TOPIC = "events";
  private static final Duration SPAN = Duration.ofMinutes(10);
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int ONE_CELL_IN = 500;

  private final Rig rig;
  private final List<String> failures;
  private final Path events;
  private final Path plan;
  private final List<List<String>> rows;
  private final Map<String, Seen> newest = new HashMap<>();
  private final Map<String, Long> expected = new TreeMap<>();

  private record Seen(Instant time, boolean inside) {}

  private CellRun(Rig rig, int count, List<String> failures)
      throws IOException, InterruptedException {
    this.rig = rig;
    this.failures = failures;
    events = rig.folder.resolve("events.csv");
    plan = rig.folder.resolve("plan.csv");
    Rig.run(
        new ProcessBuilder(
                System.getProperty("throng.command"),
                "simulate",
                "--cell-events=" + rig.folder,
                "--phones=" + count,
                "--duration=" + SPAN.toMinutes() + "m",
                "--start=" + Instant.now().minus(SPAN))
            .redirectErrorStream(true));
    rows = Files.readAllLines(events).stream().skip(1).map(Splitter.on(',')::splitToList).toList();
    Files.write(
        plan,
        Files.readAllLines(plan).stream()
            .filter(line -> isPlanned(line.substring(0, line.indexOf(','))))
            .toList());
    try (CellPlan cells = CellPlan.watch(plan, CellPlan.Options.DEFAULT, note -> {})) {
      rows.forEach(row -> expect(row, cells));
    }
    Stream<String> listed =
        rows.stream().map(row -> row.get(0)).filter(CellRun::isListed).distinct();
    Path list = rig.folder.resolve("opt-outs.txt");
    Files.write(list, Stream.concat(listed, Stream.of("# end")).toList());
    Rig.run(rig.command("set", "ids=text"));
    Rig.run(rig.command("set", "opt-out=" + list));
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    int count = args.length > 0 ? Integer.parseInt(args[0]) : 200_000;
    List<String> failures = new ArrayList<>();
    try (Rig rig = new Rig(3, Parameters.MAX_CARRY_MILLIS)) {
      new CellRun(rig, count, failures).fromTheFile();
    }
    try (Rig rig = new Rig(3, Parameters.MAX_CARRY_MILLIS)) {
      new CellRun(rig, count, failures).fromATopic();
    }
    FaultRun.exit(failures);
  }

  private void expect(List<String> row, CellPlan cells) {
    Report report = cells.report(row.get(0), 0, row.get(2));
    Bounds area = ClusterSpec.HALVERN;
    boolean inside =
        Range.closed(area.south(), area.north()).contains(report.lat())
            && Range.closed(area.west(), area.east()).contains(report.lon());
    String fate = !isPlanned(row.get(2)) ? "invalid" : isListed(row.get(0)) ? "excluded" : "taken";
    expected.merge(fate, 1L, Long::sum);
    if (fate.equals("taken")) {
      newest.merge(
          row.get(0),
          new Seen(Instant.parse(row.get(1)), inside),
          BinaryOperator.maxBy(Comparator.comparing(Seen::time)));
    }
  }

  private static boolean isPlanned(String cell) {
    return !cell.matches("\\d+") || Long.parseLong(cell) % ONE_CELL_IN != 0;
  }

  private static boolean isListed(String phone) {
    return phone.endsWith("7");
  }

  private void fromTheFile() throws IOException, InterruptedException {
    Process feed = start(events.toString());
    feed.waitFor();
    check("A file");
  }

  private void fromATopic() throws IOException, InterruptedException {
    rig.broker.createTopic(TOPIC, Rig.PARTITIONS);
    try (KafkaProducer<byte[], byte[]> producer = rig.broker.producer()) {
      for (List<String> row : rows) {
        String value =
            "{\"user_id\":\"%s\",\"timestamp\":\"%s\",\"cell_id\":%s}".formatted(row.toArray());
        producer.send(
            new ProducerRecord<>(TOPIC, row.get(0).getBytes(UTF_8), value.getBytes(UTF_8)));
      }
    }
    Path properties =
        Files.writeString(
            rig.folder.resolve("events.properties"),
            "bootstrap.servers=%s\ntopic=%s\n".formatted(rig.broker.address(), TOPIC));
    int port = rig.port();
    try (Member member = new Member(start("--kafka=" + properties, "--listen=" + port), port)) {
      Stopwatch waited = Stopwatch.createStarted();
      while (member.metric("throng_feed_verdicts_total") < rows.size()
          && waited.elapsed().compareTo(PATIENCE) < 0) {
        Thread.sleep(500);
      }
      member.process().destroy();
      member.process().waitFor();
    }
    check("A topic");
  }

  private Process start(String... input) throws IOException {
    ProcessBuilder feed = rig.command("feed", "--json", "--cells=" + plan);
    feed.command().addAll(List.of(input));
    return feed.redirectErrorStream(false)
        .redirectError(rig.folder.resolve("feed.log").toFile())
        .redirectOutput(rig.folder.resolve("totals.json").toFile())
        .start();
  }

  private void check(String way) throws IOException, InterruptedException {
    JsonNode totals = Json.MAPPER.readTree(rig.folder.resolve("totals.json").toFile());
    JsonNode reasons = totals.path("reasons");
    long taken = totals.path("counted").asLong() + totals.path("duplicate").asLong();
    Map<String, Long> verdicts =
        new TreeMap<>(
            Map.of(
                "taken", taken + reasons.path("sparse").asLong(),
                "excluded", reasons.path("excluded").asLong(),
                "invalid", reasons.path("invalid").asLong()));
    // A row that is outside is a duplicate if its phone has a newer one, so the count checks those.
    verdicts.merge("taken", reasons.path("outside").asLong(), Long::sum);
    long phones = newest.values().stream().filter(Seen::inside).count();
    verdicts.values().removeIf(count -> count == 0);
    Thread.sleep(Parameters.DEFAULT_EPOCH_MILLIS);
    long counted =
        rig.cluster.partner().count(FaultRun.city()).path("people").path("count").asLong();
    String result =
        "%s: %,d events were %s, of %s. %,d phones were counted, of %,d"
            .formatted(way, rows.size(), verdicts, expected, counted, phones);
    System.out.println(result);
    if (!verdicts.equals(expected) || counted != phones) {
      failures.add(result + ". " + totals);
    }
  }
}
