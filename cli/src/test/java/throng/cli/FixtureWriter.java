package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.city.City;
import throng.city.Fix;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.client.Feed;
import throng.client.Report;
import throng.cluster.LaunchOptions;
import throng.cluster.LocalCluster;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.partner.GatewayClient;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Parameters;

/** Saves a new {@link Fixture}. It runs only when it is asked for by name; see docs/storage.md. */
class FixtureWriter {
  /** With no carry, an epoch that a test adds later has only its own phones. */
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.FEED).withCarry(0);

  private static final int PHONES = 5_000;
  private static final int CONVOY = 300;
  private static final int VISITORS = 400;
  private static final int FAIR = 4_000;
  private static final LaunchOptions EARLY_SNAPSHOTS =
      new LaunchOptions(List.of("-Dthrong.ledger.snapshotAfterBytes=50000"), List.of());

  /**
   * The hour turns at 17:00. One circle lies in the convoy's way, and the last three at the fair.
   */
  private static final String QUESTIONS =
      """
      [{"area": %1$s, "from": "2027-01-05T16:55:00Z"},
       {"area": %1$s, "from": "2027-01-05T17:00:30Z"},
       {"area": %1$s, "from": "2027-01-05T16:45:00Z", "to": "2027-01-05T17:01:00Z", "step": "4m"},
       {"area": %1$s, "from": "2027-01-04T12:00:00Z", "to": "2027-01-05T17:01:00Z"},
       {"place": "Café Square", "from": "2027-01-05T16:50:00Z", "to": "2027-01-05T17:00:00Z"},
       {"area": %1$s, "from": "now", "to": "+15m"},
       {"area": {"type": "Circle", "center": [9.84, 44.85], "radius": 900},
        "from": "now", "to": "+6m", "step": "2m", "forecast": false},
       {"area": {"type": "Circle", "center": [10.2004, 45.1022], "radius": 150}, "from": %2$s},
       {"area": {"type": "Circle", "center": [10.2004, 45.1004], "radius": 200}, "from": %2$s},
       {"area": {"type": "Circle", "center": [10.2004, 45.1004], "radius": 99000}, "from": %2$s}]
      """
          .formatted(
              "{\"type\": \"Circle\", \"center\": [10.0, 45.0], \"radius\": 3000}",
              "\"2027-01-05T17:00:40Z\"");

  private final Simulation city =
      new Simulation(City.HALVERN, Scenario.RUSH, 1, PHONES, Fixture.FROM.toEpochMilli());

  @Test
  void save(@TempDir Path home) throws Exception {
    Path folder = Files.createDirectories(Fixture.ALL).resolve(System.getProperty("fixture"));
    Fixture fixture = new Fixture(Files.createDirectory(folder));
    Installed throng = new Installed(home);
    Path dir = home.resolve("cluster");
    try (LocalCluster cluster = LocalCluster.create(dir, ClusterSpec.of(PARAMETERS))) {
      cluster.tether();
      try {
        cluster.launch(node -> EARLY_SNAPSHOTS);
        cluster.start(progress -> {});
        throng.ok("feed", "--dir", dir, Crowd.write(home, rows(-90, -89)));
        Path square = Files.writeString(home.resolve("square.json"), Crowd.SQUARE);
        throng.ok("place", "add", "--dir", dir, square);
        throng.ok("feed", "--dir", dir, Crowd.write(home, rows(-60, 3)));
        Installed.await("compaction", () -> compacted(dir));
        cluster.stop();

        // What follows is in the ledger's log, and in no snapshot.
        cluster.launch(node -> LaunchOptions.USUAL);
        cluster.start(progress -> {});
        String key = throng.ok("key", "create", "--dir", dir, "test-only").out().strip();
        Files.writeString(fixture.testKey("partner.key"), key + "\n");
        feedAFairAndDie(dir, 3);
        throng.ok("feed", "--dir", dir, Crowd.write(home, rows(4, 6)));
        fixture.saveDump(SavedDataIT.dump(throng, dir));
        Files.writeString(fixture.placesDump(), SavedDataIT.dump(throng, dir, "--places"));
        saveAnswers(cluster.partner(), fixture.answers());
      } finally {
        cluster.stop();
      }
    }
    for (String key : SavedDataIT.PUBLISHING_KEYS) {
      Files.write(fixture.testKey(key), Files.readAllBytes(dir.resolve("authority").resolve(key)));
    }
    List<String> words = new ArrayList<>(List.of("--owner=0", "--group=0", "-czf"));
    words.addAll(List.of(fixture.archive().toString(), "operator/settings.json"));
    files(dir).filter(file -> file.matches("nodes/[^/]+/data")).forEach(words::add);
    Fixture.tar(dir, words.toArray(String[]::new));
  }

  /** Its phones are missing from later epochs. A quarter of them have no position. */
  private static void feedAFairAndDie(Path dir, int n) throws Exception {
    CountDownLatch answered = new CountDownLatch(FAIR);
    long time = Crowd.epoch(n).toEpochMilli();
    Feed feed =
        Feed.connect(dir.resolve("feed"), (tag, epoch, verdict, sent, at) -> answered.countDown());
    for (int phone = 0; phone < FAIR; phone++) {
      feed.send(
          phone,
          new Report("fair" + phone, time, 45.1022, 10.2004, 0, 0, phone % 4 == 0 ? 3e4 : 5));
    }
    feed.advanceTo(PARAMETERS.epochs().at(time) + 1);
    answered.await();
    feed.abandon();
    feed.close();
  }

  private static void saveAnswers(GatewayClient partner, Path file) throws IOException {
    ArrayNode saved = Json.MAPPER.createArrayNode();
    for (JsonNode question : Json.MAPPER.readTree(QUESTIONS)) {
      saved
          .addObject()
          .putPOJO("question", question)
          .set("answer", SavedDataIT.withoutEstimatesOfTheFuture(partner.count(question)));
    }
    assertThat(saved.findValuesAsText("method"))
        .contains("snapshot", "visits", "distinct", "predicted");
    Files.writeString(file, saved.toPrettyString() + "\n");
  }

  /** The city, a convoy that drives east, and a crowd in the square that one joins each epoch. */
  private List<String> rows(int from, int to) {
    Epochs epochs = PARAMETERS.epochs();
    List<String> rows = new ArrayList<>();
    Fix fix = new Fix();
    for (int n = from; n < to; n++) {
      Instant time = Crowd.epoch(n);
      for (int phone = 0; phone < PHONES; phone++) {
        city.report(phone, epochs, epochs.at(time.toEpochMilli()), fix);
        rows.add(
            "city%s,%s,%s,%s,%s,%s"
                .formatted(
                    phone, time, fix.latitude(), fix.longitude(), fix.speed(), fix.heading()));
      }
      for (int phone = 0; phone < CONVOY; phone++) {
        rows.add("convoy%s,%s,44.85,%s,12,90".formatted(phone, time, 9.8 + n * 0.0015));
      }
      for (int phone = n; phone < n + VISITORS; phone++) {
        rows.add(Crowd.row("visitor" + phone, time));
      }
    }
    return rows;
  }

  /** Whether only the open hour still has logs. */
  private static boolean compacted(Path dir) {
    String open = "/" + Crowd.epoch(0).getEpochSecond() / 3600 + ".";
    return files(dir).filter(file -> file.endsWith("-log")).allMatch(file -> file.contains(open));
  }

  /** Unlike Files.walk, this does not fail on a file that is deleted meanwhile. */
  private static Stream<String> files(Path dir) {
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(dir))
        .map(file -> dir.relativize(file).toString())
        .sorted();
  }
}
