package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cli.Installed.Result;

/** The everyday commands, on one cluster under the feed clock. Each test feeds its own epochs. */
class CommandsIT {
  private static final String DIR = "my cluster";

  @TempDir static Path home;
  private static Installed throng;
  private static int unfed;

  @BeforeAll
  static void up() throws Exception {
    throng = new Installed(home);
    throng.ok("up", "--dir", DIR, Crowd.NO_HOLDBACK, Crowd.NO_CARRY, "--clock", "feed");
    feed(1);
  }

  @AfterAll
  static void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  /** Feeds the crowd's next epochs, and returns the first. */
  private static int feed(int epochs) throws Exception {
    int first = unfed;
    unfed += epochs;
    Path file = Crowd.write(home, Crowd.rows(first, unfed));
    assertThat(throng.ok("feed", "--dir", DIR, file, "--json").json().get("counted").asInt())
        .isEqualTo(epochs * Crowd.SIZE);
    return first;
  }

  private static JsonNode count(int epoch) throws Exception {
    return throng
        .ok("count", "--dir", DIR, Crowd.CIRCLE, "--from", Crowd.epoch(epoch), "--json")
        .json();
  }

  /** The JDK's own archive lacks that class. Java 17 archives no jar from a path with a space. */
  @Test
  void aLaterCountLoadsItsClassesFromAnArchive() throws Exception {
    JsonNode people = count(0).get("people");
    Installed logging = throng.with(Map.of("THRONG_OPTS", "-Xlog:class+load:file=classes.log"));
    Installed.await(
        "the archive is used",
        () -> {
          Result again =
              logging.ok("count", "--dir", DIR, Crowd.CIRCLE, "--from", Crowd.epoch(0), "--json");
          assertThat(again.json().get("people")).isEqualTo(people);
          return Files.readString(home.resolve("classes.log"))
              .contains("java.net.http.HttpClient source: shared objects file");
        });
  }

  @Test
  void upAgainChangesNothingAndRefusesOptionsThatContradict() throws Exception {
    List<JsonNode> pids = throng.nodes(DIR).stream().map(node -> node.get("pid")).toList();
    throng.ok("up", "--dir", DIR, "--k", "20", "--clock", "feed");
    assertThat(throng.nodes(DIR)).map(node -> node.get("pid")).hasSize(8).isEqualTo(pids);
    assertThat(throng.refused("up", "--dir", DIR, "--k", "5", "--epoch", "5s"))
        .contains("--k 5: the cluster has 20", "--epoch 5s: the cluster has 10s");
  }

  @Test
  void feedGivesEveryRowOfAnUntidyFileItsVerdictInOrder() throws Exception {
    int first = unfed;
    unfed += 3;
    Instant time = Crowd.epoch(first);
    List<String> rows = new ArrayList<>();
    rows.add(Crowd.row("ahead", time.plus(Duration.ofDays(330))));
    rows.add("zero,1970-01-01T00:00:00Z,0,0,0,0");
    rows.add("bad," + time + ",-96,10,0,0");
    rows.add("lonely," + time + ",44.8,9.7,0,0");
    rows.add(Crowd.row("behind", time.minus(Duration.ofDays(7 * 1024))));
    rows.addAll(Crowd.rows(first, unfed).stream().sorted().toList());
    rows.add(Crowd.row("p0", time));
    Result fed = throng.ok("feed", "--dir", DIR, Crowd.write(home, rows), "--verdicts", "v.csv");

    assertThat(fed.err()).contains("line 4 is invalid: lat '-96'");
    assertThat(fed.out()).contains("counted    120", "duplicate  1", "refused    5");
    List<String> verdicts = Files.readAllLines(home.resolve("v.csv"));
    assertThat(verdicts).hasSize(1 + rows.size());
    assertThat(verdicts.subList(1, 6))
        .map(line -> line.replaceAll(",[^,]*,refused,(\\w+),\\d+,\\d+", " $1"))
        .containsExactly(
            "1,ahead future",
            "2,zero inaccurate",
            "3,bad invalid",
            "4,lonely sparse",
            "5,behind late");
    assertThat(throng.ok("status", "--dir", DIR, "--json").json().get("newest").asText())
        .isEqualTo(Crowd.epoch(unfed - 1).toString());
  }

  @Test
  void feedPublishesWhatItHasWhenItsInputPauses() throws Exception {
    int first = unfed;
    unfed += 2;
    Process feed = throng.command("feed", "--dir", DIR, "-").start();
    try (PrintStream in = new PrintStream(feed.getOutputStream(), true, StandardCharsets.UTF_8)) {
      in.println(Crowd.HEADER);
      Crowd.rows(first, unfed).forEach(in::println);
      String epoch = Crowd.epoch(first).toString();
      Installed.await(
          "the first epoch is published",
          () ->
              throng
                  .ok("status", "--dir", DIR, "--json")
                  .json()
                  .get("newest")
                  .asText()
                  .equals(epoch));
    }
    assertThat(feed.waitFor()).isZero();
    assertThat(count(first + 1).at("/people/count").asDouble()).isEqualTo(Crowd.SIZE);
  }

  @Test
  void countAndDumpShowWhatWasFed() throws Exception {
    int first = feed(3);
    assertThat(
            throng.ok("count", "--dir", DIR, Crowd.CIRCLE, "--from", "-30s", "--to", "now").out())
        .contains("closed", "40 (40 to 40)");
    List<String> dump =
        throng
            .ok("dump", "--dir", DIR, "--from", Crowd.epoch(first), "--to", Crowd.epoch(first + 2))
            .out()
            .lines()
            .toList();
    assertThat(dump)
        .hasSize(3)
        .startsWith("epoch,west,south,east,north,east_mps,north_mps,weight,kind");
    assertThat(dump.get(2)).matches(Crowd.epoch(first + 1) + "(,\\d+\\.\\d{9}){4},0,0,40,cell");
  }

  @Test
  void aKeyWorksOnceCreatedAndNotOnceRevoked() throws Exception {
    String key =
        throng.ok("key", "create", "harborline", "--rate", "5", "--dir", DIR).out().strip();
    String url = throng.ok("status", "--dir", DIR, "--json").json().get("url").asText();
    throng.ok("count", "--url", url, "--key", key, Crowd.CIRCLE);
    throng.refused("key", "create", "harborline", "--dir", DIR);
    assertThat(throng.refused("key", "create", "n".repeat(101), "--dir", DIR)).contains("100");
    throng.ok("key", "revoke", "harborline", "--dir", DIR);
    assertThat(throng.refused("count", "--url", url, "--key", key, Crowd.CIRCLE))
        .contains("HTTP 40");
    assertThat(throng.ok("key", "list", "--dir", DIR).out())
        .containsPattern("harborline +5 .*revoked");
  }

  @Test
  void aPlaceIsCountedFromTheSlotThatAddNames() throws Exception {
    Path square =
        Files.writeString(home.resolve("square.json"), Crowd.SQUARE.replace("Café", "=Café"));
    JsonNode added = throng.ok("place", "add", square, "--dir", DIR, "--json").json().get(0);
    Instant from = Instant.parse(added.get("from").asText());
    Instant to = from.plusSeconds(300);
    feed((int) Duration.between(Crowd.epoch(unfed), to).toSeconds() / 10);

    assertThat(throng.ok("dump", "--dir", DIR, "--places", "--from", from, "--to", to).out())
        .contains(from + ",'=Café Square,,," + from + ",40,40,,1,")
        .contains(from + ",'=Café Square," + from + ",," + to.minusSeconds(10) + ",,,40,1,");
    JsonNode people =
        throng
            .ok(
                "count",
                "--dir",
                DIR,
                "--place",
                "=Café Square",
                "--from",
                from.plusSeconds(20),
                "--to",
                to.minusSeconds(30),
                "--json")
            .json()
            .get("people");
    assertThat(people.get("method").asText()).isEqualTo("distinct");
    assertThat(people.get("count").asInt()).isEqualTo(Crowd.SIZE);
    Path others =
        Files.write(
            home.resolve("others.json"),
            List.of("Tea", "Milk", "Wine").stream()
                .map(name -> Crowd.SQUARE.replace("Café", name).replace('\n', ' '))
                .toList());
    assertThat(throng.refused("place", "add", others, "--dir", DIR)).contains("overlaps");
    assertThat(throng.refused("place", "retire", "Nowhere", "--dir", DIR)).contains("Nowhere");
  }

  @Test
  void aRetiredPlaceIsListedWithItsEnd() throws Exception {
    String yard = Crowd.SQUARE.replace("Café Square", "Yard").replace("[10.", "[10.0");
    throng.ok(
        "place",
        "add",
        Files.writeString(home.resolve("y.json"), yard.replace("21,", "3,")),
        "--min-stay",
        "90s",
        "--dir",
        DIR);
    throng.ok("place", "retire", "Yard", "--dir", DIR);
    assertThat(throng.ok("place", "list", "--dir", DIR).out())
        .containsPattern("Yard +2027\\S+ +2027\\S+ +1m30s");
  }

  @Test
  void renewedCertificatesWorkAndRevokedOnesDoNot() throws Exception {
    String edge = throng.ok("cert", "add", "feed", "edge", "--dir", DIR).out().strip();
    String before = Files.readString(Path.of(edge, "identity.pem"));
    throng.ok("cert", "renew", "--dir", DIR);
    assertThat(Path.of(edge, "identity.pem")).content().isNotEqualTo(before);
    Path file = Crowd.write(home, Crowd.rows(unfed, ++unfed));
    assertThat(throng.ok("feed", "--dir", edge, file).out()).contains("counted    40");
    Path copy = Files.createDirectory(home.resolve("old-copy"));
    for (File held : Path.of(edge).toFile().listFiles(File::isFile)) {
      Files.copy(held.toPath(), copy.resolve(held.getName()));
    }
    Files.writeString(copy.resolve("identity.pem"), before);
    throng.ok("feed", "--dir", copy, Crowd.write(home, Crowd.rows(unfed, ++unfed)));
    for (String name : List.of("edge", "operator", "proxy-1", "proxy-2", "proxy-3", "storage-1")) {
      throng.ok("cert", "revoke", name, "--old", "--dir", DIR);
    }
    file = Crowd.write(home, Crowd.rows(unfed, ++unfed));
    assertThat(throng.run("feed", "--dir", copy, file).code()).isNotZero();
    assertThat(throng.ok("feed", "--dir", edge, file).out()).contains("counted    40");
    throng.refused("cert", "revoke", "egde", "--dir", DIR);
    throng.ok("cert", "revoke", "edge", "--dir", DIR);
    assertThat(throng.run("feed", "--dir", edge, file).code()).isNotZero();
    feed(1);
  }

  @Test
  void aMonitorsFolderHasNoOtherSecretAndChangesNothing() throws Exception {
    String monitor = throng.ok("cert", "add", "monitor", "prometheus", "--dir", DIR).out().strip();
    assertThat(Path.of(monitor).toFile().list())
        .contains("ca.pem", "identity.pem")
        .doesNotContain("partner.key", "phone.pem", "signing.pem");
    assertThat(throng.run("key", "create", "mine", "--dir", monitor).code()).isNotZero();
    throng.ok("cert", "revoke", "prometheus", "--dir", DIR);
  }

  @Test
  void nodeStartBringsBackANodeThatWasKilledAndWiped() throws Exception {
    JsonNode before = count(0);
    for (String name : List.of("storage-2", "proxy-2")) {
      JsonNode node = throng.node(DIR, name);
      ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly();
      Installed.await("it is down", () -> throng.node(DIR, name).get("pid").isNull());
      assertThat(throng.ok("status", "--dir", DIR).out()).contains(name + " is down");
      MoreFiles.deleteRecursively(
          Path.of(node.get("data").asText()), RecursiveDeleteOption.ALLOW_INSECURE);
      assertThat(throng.ok("node", "start", name, "--dir", DIR).out())
          .isEqualToIgnoringNewLines(name + " is ready");
    }
    feed(1);
    assertThat(count(0)).isEqualTo(before);
  }

  @Test
  void aNodeThatCannotStartIsExplained() throws Exception {
    throng.ok("node", "stop", "storage-3", "--dir", DIR);
    Path identity = home.resolve(DIR).resolve("nodes/storage-3/identity.pem");
    Path aside = Files.move(identity, home.resolve("aside.pem"));
    Result failed = throng.run("node", "start", "storage-3", "--dir", DIR);
    Files.move(aside, identity);
    throng.ok("up", "--dir", DIR);
    assertThat(failed.code()).isOne();
    assertThat(failed.err()).contains("storage-3 ended while starting", "identity.pem");
  }

  @Test
  void downKeepsTheData() throws Exception {
    JsonNode before = count(0);
    throng.ok("down", "--dir", DIR);
    assertThat(throng.nodes(DIR)).allMatch(node -> node.get("state").asText().equals("down"));
    assertThat(throng.run("count", "--dir", DIR, Crowd.CIRCLE).code()).isOne();
    throng.ok("up", "--dir", DIR);
    assertThat(count(0)).isEqualTo(before);
  }

  @Test
  void mistakesEndWithTwoAndTheirCause() throws Exception {
    assertThat(throng.refused("stauts")).contains("status");
    assertThat(throng.refused("status", "--dir", "nowhere")).contains("nowhere holds no cluster");
    assertThat(throng.refused("up", "--dir", "new", "--k", "1", "--epoch", "7s"))
        .contains("k must", "epoch must");
    assertThat(home.resolve("new")).doesNotExist();
    assertThat(throng.refused("feed", "--dir", DIR, "none.csv")).contains("none.csv: no such file");
    assertThat(throng.refused("node", "stop", "proxy-9", "--dir", DIR)).contains("proxy-3");
    assertThat(throng.refused("node", "remove", "proxy-1", "--dir", DIR)).contains("at least 3");
    assertThat(throng.refused("count", "--dir", DIR, "--circle=45.1,10.2,500")).contains("swap");
    assertThat(throng.refused("dump", "--dir", DIR, "--from", "2027-01-05T17:00:00"))
        .contains("offset");
  }
}
