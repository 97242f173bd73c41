package throng.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.locationtech.jts.geom.Location;
import throng.checker.scan.AnswerCheck;
import throng.checker.scan.StoredObjects;
import throng.city.City;
import throng.city.Fix;
import throng.city.Landmark;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.cluster.JvmLauncher;
import throng.cluster.folder.ClusterSpec;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Parameters;

/** Feeds a rush hour to real processes, and holds {@code count} to a plain scan of {@code dump}. */
class ExactCountsIT {
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.FEED);
  private static final Epochs EPOCHS = PARAMETERS.epochs();
  private static final Instant START = Instant.parse("2027-01-05T17:00:00Z");
  private static final Instant END = START.plusSeconds(60);
  private static final long FIRST = EPOCHS.at(START.toEpochMilli());
  private static final long AFTER_LAST = EPOCHS.at(END.toEpochMilli());
  private static final int PHONES = 60_000;
  private static final String CLUSTER = "cluster";

  private record Row(long epoch, double longitude, double latitude) {}

  private static final StoredObjects HISTORY = new StoredObjects(PARAMETERS);
  private static final List<Row> REPORTS = new ArrayList<>();

  private static String dump = "";

  @TempDir static Path folder;

  @BeforeAll
  static void feedARushHour() throws Exception {

    Path verdicts = folder.resolve("verdicts.csv");
    REPORTS.addAll(writeReports(folder.resolve("reports.csv")));
    dump = feedAndDump(CLUSTER, "--verdicts=" + verdicts);
    assertThat(Files.readAllLines(verdicts).stream().skip(1))
        .hasSize(REPORTS.size())
        .allMatch(line -> line.contains(",counted,") || line.contains(",sparse"));
    HISTORY.readDump(new StringReader(dump), PARAMETERS.initialRules());
  }

  private static String feedAndDump(String cluster, String... feedOptions) throws Exception {
    throng(cluster, "up", "--clock", "feed");
    throng(
        cluster,
        ObjectArrays.concat(
            new String[] {"feed", "" + folder.resolve("reports.csv")}, feedOptions, String.class));
    return throng(cluster, "dump", "--from", "" + START, "--to", "" + END);
  }

  @AfterAll
  static void stop() throws Exception {
    throng(CLUSTER, "down");
  }

  static List<JsonNode> areas() {
    Landmark station = City.HALVERN.station();
    List<Double> centre = List.of(station.longitude(), station.latitude());
    List<List<Double>> triangle =
        List.of(List.of(9.7, 44.8), List.of(10.3, 44.9), centre, List.of(9.7, 44.8));
    return List.of(
        Json.MAPPER.valueToTree(Map.of("type", "Polygon", "coordinates", List.of(station.ring()))),
        Json.MAPPER.valueToTree(Map.of("type", "Polygon", "coordinates", List.of(triangle))),
        Json.MAPPER.valueToTree(Map.of("type", "Circle", "center", centre, "radius", 2500)));
  }

  @Test
  void theStoredWeightsAreAllThePhones() {
    for (long epoch = FIRST; epoch < AFTER_LAST; epoch++) {
      assertThat(HISTORY.weight(epoch)).isEqualTo(PHONES);
    }
  }

  /** So the holdback is no function of the reports, or of anything else that storage can know. */
  @Test
  void anotherClusterCloaksTheSameReportsOtherwise() throws Exception {
    String other = "other";
    try {
      Set<String> again = feedAndDump(other).lines().collect(toSet());
      assertThat(dump.lines().filter(again::contains).count()).isLessThan(again.size() * 3L / 4);
    } finally {
      throng(other, "down");
    }
  }

  @ParameterizedTest
  @MethodSource("areas")
  void pastPresentAndPredictedCountsEqualTheScan(JsonNode area) throws Exception {
    for (List<String> window :
        List.of(List.of("" + START, "" + END), List.of("-10s", "now"), List.of("now", "+15m"))) {
      ObjectNode question = question(area, window.get(0), window.get(1));
      JsonNode answer = ask(question);

      assertThat(answer.at("/mean/count").asDouble()).isPositive();
      assertThat(new AnswerCheck(HISTORY, List.of(), question).differences(question, answer))
          .as("%s", question)
          .isEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource("areas")
  void theTrueNumberIsWithinTheBounds(JsonNode area) throws Exception {
    ObjectNode question = question(area, "" + START, "" + END);
    AnswerCheck shape = new AnswerCheck(HISTORY, List.of(), question);
    long[] truth = new long[(int) (AFTER_LAST - FIRST)];
    REPORTS.stream()
        .filter(row -> shape.locate(row.longitude, row.latitude, 0) != Location.EXTERIOR)
        .forEach(row -> truth[(int) (row.epoch - FIRST)]++);

    JsonNode series = ask(question).path("series");

    for (int i = 0; i < truth.length; i++) {
      JsonNode point = series.get(i);
      assertThat(truth[i])
          .isPositive()
          .isBetween(point.path("min").asLong(), point.path("max").asLong());
    }
  }

  private static List<Row> writeReports(Path file) throws IOException {
    Simulation city = new Simulation(City.HALVERN, Scenario.RUSH, 1, PHONES, START.toEpochMilli());
    List<Row> rows = new ArrayList<>();
    List<String> lines = new ArrayList<>(List.of("phone,time,lat,lon,speed,heading"));
    Fix fix = new Fix();
    for (long epoch = FIRST; epoch < AFTER_LAST; epoch++) {
      for (int phone = 0; phone < PHONES; phone++) {
        city.report(phone, EPOCHS, epoch, fix);
        rows.add(new Row(epoch, fix.longitude(), fix.latitude()));
        lines.add(
            "phone-%s,%s,%s,%s,%s,%s"
                .formatted(
                    phone,
                    Instant.ofEpochMilli(fix.timeMillis()),
                    fix.latitude(),
                    fix.longitude(),
                    fix.speed(),
                    fix.heading()));
      }
    }
    Files.write(file, lines);
    return rows;
  }

  private static ObjectNode question(JsonNode area, String from, String to) {
    return Json.MAPPER.valueToTree(Map.of("area", area, "from", from, "to", to, "step", "10s"));
  }

  private static JsonNode ask(JsonNode question) throws Exception {
    Path area = Files.write(folder.resolve("area.json"), Json.write(question.path("area")));
    return Json.MAPPER.readTree(
        throng(
            CLUSTER,
            "count",
            "--area=" + area,
            "--from=" + question.path("from").asText(),
            "--to=" + question.path("to").asText(),
            "--step=" + question.path("step").asText(),
            "--json"));
  }

  /** Runs a command on a cluster in a process of its own, and returns its output. */
  private static String throng(String cluster, String... words) throws Exception {
    List<String> arguments = new ArrayList<>(List.of(words));
    arguments.add("--dir=" + folder.resolve(cluster));
    Path errors = folder.resolve("errors");
    Process process =
        JvmLauncher.command(List.of(), Throng.class, arguments)
            .redirectError(errors.toFile())
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", arguments, Files.readString(errors)).isZero();
    return output;
  }
}
