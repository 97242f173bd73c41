package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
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
import throng.client.FeedSource;
import throng.client.Report;
import throng.cluster.LaunchOptions;
import throng.cluster.LocalCluster;
import throng.cluster.admin.CatalogDraft;
import throng.cluster.export.StoredEpochs;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.partner.GatewayClient;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.ManifestPart;
import throng.model.ManifestParts;
import throng.model.Parameters;

/** Saves a new {@link Fixture}. It runs only when it is asked for by name; see CONTRIBUTING.md. */
class FixtureWriter {
  /** With no carry, an epoch that a test adds later has only its own phones. */
  private static final Parameters PARAMETERS =
      Parameters.defaults(ClusterSpec.HALVERN, ClockSource.FEED).withCarry(0);

  private static final int PHONES = 5_000;
  private static final int CONVOY = 300;
  private static final int VISITORS = 400;
  private static final int FAIR = 4_000;

  /** 120 days back. A leap over a lengthened retention makes manifests state a lag of expiry. */
  private static final int LONG_AGO = -120 * 24 * 360;

  private static final LaunchOptions EARLY_SNAPSHOTS =
      new LaunchOptions(List.of("-Dthrong.ledger.snapshotAfterBytes=50000"), List.of());

  /**
   * The hour turns at 17:00. One circle lies in the convoy's way, and the last five at the fair.
   */
  private static final String QUESTIONS =
      """
      [{"area": %1$s, "from": "2027-01-05T16:55:00Z"},
       {"area": %1$s, "from": "2027-01-05T17:00:30Z"},
       {"area": %1$s, "from": "2027-01-05T16:45:00Z", "to": "2027-01-05T17:01:00Z", "step": "4m"},
       {"area": %1$s, "from": "2027-01-04T12:00:00Z", "to": "2027-01-05T17:01:00Z"},
       {"place": "Café Square", "from": "2027-01-05T16:55:00Z", "to": "2027-01-05T17:00:00Z"},
       {"area": %1$s, "from": "now", "to": "+15m"},
       {"area": {"type": "Circle", "center": [9.84, 44.85], "radius": 900},
        "from": "now", "to": "+6m", "step": "2m", "forecast": false},
       {"area": {"type": "Circle", "center": [10.2004, 45.1022], "radius": 150}, "from": %2$s},
       {"area": {"type": "Circle", "center": [10.2004, 45.1004], "radius": 200}, "from": %2$s},
       {"area": {"type": "Circle", "center": [10.2004, 45.1004], "radius": 99000}, "from": %2$s},
       {"area": {"type": "Circle", "center": [10.2004, 45.1022], "radius": 400},
        "from": "2027-01-05T17:00:30Z"},
       {"place": "Café Square", "from": "2027-01-05T17:00:00Z", "to": "2027-01-05T17:01:00Z"}]
      """
          .formatted(
              "{\"type\": \"Circle\", \"center\": [10.0, 45.0], \"radius\": 3000}",
              "\"2027-01-05T17:00:40Z\"");

  private static final String CLINIC =
      """
      {"type": "Feature", "properties": {"name": "Clinic"},
       "geometry": {"type": "Point", "coordinates": [10.02, 45.0]}}
      """;

  private final Simulation city =
      new Simulation(City.HALVERN, Scenario.RUSH, 1, PHONES, Fixture.FROM.toEpochMilli());

  @Test
  void save(@TempDir Path home) throws Exception {
    Path folder = Files.createDirectories(Fixture.ALL).resolve(System.getProperty("fixture"));
    Fixture fixture = new Fixture(Files.createDirectory(folder));
    Installed throng = new Installed(home);
    Path dir = home.resolve("cluster");
    ClusterSpec spec = ClusterSpec.of(PARAMETERS).withTimeZone(ZoneId.of("Europe/Paris"));
    try (LocalCluster cluster = LocalCluster.create(dir, spec)) {
      cluster.tether();
      try {
        cluster.launch(node -> EARLY_SNAPSHOTS);
        cluster.start(progress -> {});
        throng.ok("feed", "--dir", dir, Crowd.write(home, Crowd.rows(LONG_AGO, LONG_AGO + 1)));
        throng.ok("set", "--dir", dir, "retention=96d");
        FixtureEvening evening = new FixtureEvening(throng, cluster, dir, home);
        evening.write();
        Path first = Crowd.write(home, rows(-90, -89));
        throng.ok("feed", "--dir", dir, "--from", Fixture.FROM, "--to", Crowd.epoch(-89), first);
        Path square = Files.writeString(home.resolve("square.json"), Crowd.SQUARE);
        throng.ok("place", "add", "--dir", dir, square);
        Path stop =
            Files.writeString(home.resolve("stop.csv"), "id,name,lat,lon\nS1,Halt,45.2,9.9\n");
        throng.ok("place", "add", "--dir", dir, "--min-stay=20s", stop);
        Path clinic = Files.writeString(home.resolve("clinic.json"), CLINIC);
        throng.ok("exclusion", "add", "--dir", dir, "--radius=300", clinic);
        throng.ok("feed", "--dir", dir, Crowd.write(home, rows(-60, -20)));
        // While ground is excluded, the crowd that a test adds later would not be counted exactly.
        throng.ok("exclusion", "remove", "--dir", dir, "Clinic");
        evening.scaleByZone(4, 5);
        throng.ok("feed", "--dir", dir, Crowd.write(home, rows(-20, 3)));
        Installed.await("compaction", () -> compacted(dir));
      } finally {
        cluster.stop();
      }
    }
    throng.ok("cert", "rotate", "--dir", dir, "--after", Crowd.epoch(2));

    // What follows is in the ledger's log, and in no snapshot.
    try (LocalCluster cluster = LocalCluster.open(dir)) {
      cluster.tether();
      try {
        cluster.start(progress -> {});
        throng.ok("reopen", "--dir", dir, "--after", Crowd.epoch(2));
        String key = throng.ok("key", "create", "--dir", dir, "test-only", "--flows").out().strip();
        Files.writeString(fixture.testKey("partner.key"), key + "\n");
        feedAFairAndDie(dir, 3);
        throng.ok("feed", "--dir", dir, Crowd.write(home, rows(4, 6)));
        useTheOtherParts(throng, dir);
        noteAPauseLongPast(cluster);
        requireEveryPart(cluster);
        throng.ok("backup", dir.resolve(SavedDataIT.BACKUP), "--dir", dir);
        throng.ok("status", "--dir", dir);
        fixture.saveDump(SavedDataIT.dump(throng, dir));
        Files.writeString(fixture.placesDump(), SavedDataIT.dump(throng, dir, "--places"));
        saveAnswers(cluster.partner(), fixture.answers());
        ArrayNode bodies = (ArrayNode) new Fixture(Fixture.ALL.resolve("version-5")).bodies();
        bodies.addAll(FixtureEvening.questions());
        GatewayClient partner = new GatewayClient(cluster.partner().url(), key);
        for (JsonNode each : bodies) {
          ((ObjectNode) each).put("body", SavedDataIT.bodyFor(each, partner));
        }
        fixture.saveBodies(bodies);
        FixtureEvening.requireEveryNumber(bodies);
      } finally {
        cluster.stop();
      }
    }
    for (String key : SavedDataIT.PUBLISHING_KEYS) {
      Files.write(fixture.testKey(key), Files.readAllBytes(dir.resolve("authority").resolve(key)));
    }
    List<String> words = new ArrayList<>(List.of("--owner=0", "--group=0", "-czf"));
    words.addAll(List.of(fixture.archive().toString(), "operator/catalog", SavedDataIT.BACKUP));
    files(dir)
        .filter(file -> file.matches("nodes/[^/]+/data|.*/settings.json"))
        .forEach(words::add);
    Fixture.tar(dir, words.toArray(String[]::new));
  }

  private static void useTheOtherParts(Installed throng, Path dir) throws Exception {
    throng.ok("cert", "add", "feed", "spare", "--dir", dir);
    throng.ok("cert", "revoke", "spare", "--old", "--dir", dir);
    throng.ok(
        "source",
        "set",
        "fair",
        "max-delay=30s",
        "min-phones=100",
        "area=square.json",
        "--dir",
        dir);
    throng.ok(
        "key",
        "create",
        "scoped",
        "--dir",
        dir,
        "--places=S1",
        "--area=square.json",
        "--history=7d",
        "--min-step=5m",
        "--expires=2099-01-01T00:00:00Z",
        "--origin=https://board.example.org");
    throng.ok(
        "set",
        "--dir",
        dir,
        "retention=100d",
        "time-zone=Europe/Rome",
        "ids=text",
        "id-pattern=[a-z]+[0-9]+",
        "opt-out=/etc/throng/opt-outs.txt",
        "base-map=https://tiles.example.org/{z}/{x}/{y}.png",
        "base-map-credit=Example");
  }

  /** As a restore does when it brings back an exclusion. This pause ended before any epoch. */
  private static void noteAPauseLongPast(LocalCluster cluster) throws IOException {
    cluster
        .admin()
        .change(
            current -> {
              CatalogDraft draft = CatalogDraft.after(current.catalog());
              draft.set(CatalogPart.COUNTS_FROM_SLOT, 1L);
              return draft;
            });
  }

  private static void requireEveryPart(LocalCluster cluster) throws Exception {
    Catalog catalog = cluster.admin().catalog();
    for (Field field : CatalogPart.class.getFields()) {
      if (field.get(null) instanceof CatalogPart<?> part
          && !part.equals(CatalogPart.CLUSTER_VERSION)) {
        assertThat((Object) catalog.get(part)).as(part.name()).isNotEqualTo(part.absent());
      }
    }
    List<ManifestParts> stated = new ArrayList<>();
    new StoredEpochs(cluster.admin())
        .read(
            0,
            Long.MAX_VALUE,
            epoch -> stated.add(((EpochTotals.V2) epoch.summary().totals()).parts()));
    for (Field field : ManifestPart.class.getFields()) {
      if (field.get(null) instanceof ManifestPart<?> part) {
        assertThat(stated.stream().anyMatch(parts -> parts.get(part).isPresent()))
            .as(part.name())
            .isTrue();
      }
    }
  }

  /**
   * Its phones are missing from later epochs. A quarter each have no position, no velocity and a
   * coarse fix.
   */
  private static void feedAFairAndDie(Path dir, int n) throws Exception {
    CountDownLatch answered = new CountDownLatch(FAIR);
    long time = Crowd.epoch(n).toEpochMilli();
    Feed feed =
        Feed.connect(
            dir.resolve("feed"),
            FeedSource.named("fair"),
            (tag, epoch, verdict, sent, at) -> answered.countDown());
    for (int phone = 0; phone < FAIR; phone++) {
      double speed = phone % 4 == 1 ? Report.UNKNOWN : 0;
      double accuracy = phone % 4 == 0 ? 3e4 : phone % 4 == 2 ? 300 : 5;
      feed.send(phone, new Report("fair" + phone, time, 45.1022, 10.2004, speed, 0, accuracy));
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
