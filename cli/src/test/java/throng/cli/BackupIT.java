package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.util.GeometricShapeFactory;
import throng.index.area.GeoJson;
import throng.model.Digest;
import throng.model.PlaceSheet;
import throng.net.Settings;
import throng.net.tls.Credentials;
import throng.protocol.sheets.SheetFolder;
import throng.proxy.publishing.RollbackGuard;

/** {@code backup} and {@code restore}, on hours of twelve epochs. */
class BackupIT {
  private static final String DIR = "cluster";
  private static final String OPERATOR = DIR + "/operator";
  private static final String BACKUP = "my backup";

  /** How many of {@link Crowd}'s epochs make one here. */
  private static final int STEP = 30;

  private static final long FIRST_HOUR = Crowd.epoch(0).getEpochSecond() / 3600;

  private static final String OTHER =
      """
      bbox: [9.62, 44.73, 10.38, 45.27]
      proxies: [p1.example, p2.example, p3.example]
      storage: [s1.example, s2.example, s3.example, s4.example]
      gateways: [g1.example]
      """;

  @TempDir Path home;
  private Installed throng;

  @BeforeEach
  void up() throws Exception {
    throng = new Installed(home);
    throng.ok(
        "up",
        "--dir",
        DIR,
        Crowd.NO_CARRY,
        "--clock",
        "feed",
        "--epoch",
        "5m",
        "--retention",
        "3h");
  }

  @AfterEach
  void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @Test
  void aClusterThatLostEveryDiskComesBackAsItWasWithLaterRevocations() throws Exception {
    throng.ok("key", "create", "leaked", "--dir", DIR);
    feed(0, 18);
    throng.ok("backup", BACKUP, "--dir", OPERATOR);
    feed(18, 30);
    awaitSegments(1);
    throng.ok("node", "stop", "storage-2", "--dir", DIR);
    throng.ok("backup", BACKUP, "--dir", OPERATOR);
    assertThat(files().keySet())
        .contains((FIRST_HOUR + 1) + ".16.segment", (FIRST_HOUR + 2) + ".16.block-log")
        .doesNotContain((FIRST_HOUR + 1) + ".16.block-log");
    JsonNode answer = count(0, 30);
    String dump = dump(0, 30);
    feed(30, 32);
    throng.ok("key", "revoke", "leaked", "--dir", OPERATOR);

    throng.ok("init", Files.writeString(home.resolve("other.yaml"), OTHER), "--dir", "other");
    assertThat(failed("restore", BACKUP, "--dir", "other")).contains("another cluster");

    throng.ok("down", "--dir", DIR);
    empty("");

    // Unlike 'up', this leaves the nodes' settings as they were before the revocation.
    for (Path node : MoreFiles.listFiles(home.resolve(DIR).resolve("nodes"))) {
      serve(node.getFileName().toString());
    }
    awaitReady();
    Map<String, Digest> good = files();
    assertThat(failed("backup", BACKUP, "--dir", OPERATOR)).contains("holds no epoch");
    assertThat(files()).isEqualTo(good);
    throng.ok("node", "stop", "storage-3", "--dir", DIR);
    assertThat(throng.ok("restore", BACKUP, "--dir", OPERATOR).err()).contains("storage-3");

    Installed.await("it asks", () -> status().contains("throng reopen"));
    assertThat(count(0, 30)).isEqualTo(answer);
    assertThat(dump(0, 30)).isEqualTo(dump);
    assertThat(throng.ok("key", "list", "--dir", DIR).out()).containsPattern("leaked .*revoked");
    throng.ok("reopen", "--after", Crowd.epoch(31 * STEP), "--dir", DIR);
    assertThat(feed(30, 32)).contains("late " + 2 * Crowd.LARGE);
    assertThat(feed(32, 34)).containsPattern("counted +" + 2 * Crowd.LARGE);
    throng.ok("backup", BACKUP, "--dir", OPERATOR);
  }

  @Test
  void placesInSheetsAreCountedAndOutlastEveryDiskAndFolder() throws Exception {
    feed(0, 2);
    throng.ok("place", "add", detailedPlaces(), "--dir", OPERATOR);
    throng.ok("place", "retire", "Ring 1", "--dir", DIR);
    feed(2, 9);
    throng.ok("backup", BACKUP, "--dir", OPERATOR);
    JsonNode answer = countSquare(8);
    String listed = throng.ok("place", "list", "--dir", OPERATOR).out();

    assertThat(answer.at("/people/method").asText()).isEqualTo("distinct");
    assertThat(answer.at("/people/count").asInt()).isBetween(Crowd.LARGE / 2, Crowd.LARGE);
    assertThat(listed).containsPattern("Ring 1 +2027\\S+ +2027").contains("Ring 60");
    assertThat(Files.size(home.resolve(OPERATOR).resolve("catalog"))).isLessThan(20_000);

    throng.ok("down", "--dir", DIR);
    empty("");
    MoreFiles.deleteRecursively(
        home.resolve(OPERATOR).resolve("places"), RecursiveDeleteOption.ALLOW_INSECURE);
    for (Path node : MoreFiles.listFiles(home.resolve(DIR).resolve("nodes"))) {
      serve(node.getFileName().toString());
    }
    Installed.await(
        "it names the loss",
        () -> throng.run("status", "--dir", OPERATOR).out().contains("lacks some named places"));
    throng.ok("restore", BACKUP, "--dir", OPERATOR);
    awaitReady();
    throng.ok("reopen", "--after", Crowd.epoch(8 * STEP), "--dir", DIR);
    feed(9, 12);

    assertThat(countSquare(8)).isEqualTo(answer);
    assertThat(countSquare(11).at("/people/count").asInt()).isGreaterThan(Crowd.LARGE / 2);
    assertThat(throng.ok("place", "list", "--dir", OPERATOR).out()).isEqualTo(listed);
  }

  @Test
  void aBackupKeepsSheetsTwiceAndOneThatIsLostCanBeGivenUp() throws Exception {
    feed(0, 2);
    throng.ok("place", "add", detailedPlaces(), "--dir", OPERATOR);
    feed(2, 9);
    throng.ok("backup", BACKUP, "--dir", OPERATOR);
    JsonNode answer = countSquare(8);
    assertThat(throng.run("place", "give-up", "--dir", DIR).err()).contains("nothing was changed");

    throng.ok("down", "--dir", DIR);
    empty("");
    MoreFiles.deleteRecursively(
        home.resolve(OPERATOR).resolve("places"), RecursiveDeleteOption.ALLOW_INSECURE);
    List<PlaceSheet> sheets = Settings.read(home.resolve(OPERATOR)).catalog().sheets();
    for (PlaceSheet sheet : sheets) {
      Files.write(SheetFolder.in(home.resolve(BACKUP)).file(sheet.digest()), new byte[10]);
    }
    Files.delete(
        new SheetFolder(home.resolve(BACKUP).resolve("places-copy")).file(sheets.get(0).digest()));
    for (Path node : MoreFiles.listFiles(home.resolve(DIR).resolve("nodes"))) {
      serve(node.getFileName().toString());
    }
    awaitReady();
    assertThat(failed("restore", BACKUP, "--partial", "--dir", OPERATOR))
        .contains("throng place give-up", "The rest is restored");
    Installed.await("it names the remedy", () -> status().contains("throng place give-up"));

    assertThat(throng.ok("place", "give-up", "--dir", OPERATOR).out())
        .contains("Gave up " + sheets.get(0).places() + " places");
    awaitReady();
    throng.ok("reopen", "--after", Crowd.epoch(8 * STEP), "--dir", DIR);
    feed(9, 12);
    assertThat(countSquare(8)).isEqualTo(answer);
    assertThat(countSquare(11).at("/people/count").asInt()).isGreaterThan(Crowd.LARGE / 2);
    assertThat(throng.ok("place", "list", "--dir", OPERATOR).out())
        .doesNotContain("Ring 1 ")
        .contains("Ring 60");
    throng.ok("backup", BACKUP, "--dir", OPERATOR);
    throng.ok("status", "--scrub", "--dir", DIR);
  }

  @Test
  void aScrubReplacesEachNodesDamagedSheetAndNamesOneThatItCannot() throws Exception {
    feed(0, 2);
    throng.ok("place", "add", detailedPlaces(), "--dir", OPERATOR);
    feed(2, 4);
    Path own = MoreFiles.listFiles(home.resolve(OPERATOR).resolve("places")).get(0);
    byte[] sound = Files.readAllBytes(own);
    Installed.await("three proxies and four servers have it", () -> copiesOf(own).size() == 7);
    List<Path> copies = copiesOf(own);
    for (Path copy : copies) {
      Files.write(copy, new byte[sound.length]);
    }

    assertThat(throng.ok("status", "--scrub", "--dir", DIR).err()).contains("sheet of places");
    assertThat(copies).allSatisfy(copy -> assertThat(copy).hasBinaryContent(sound));

    // No file can take the place of a folder that holds another.
    Path ofProxy = home.resolve(DIR + "/nodes/proxy-1/data/places").resolve(own.getFileName());
    Files.delete(ofProxy);
    Files.createDirectories(ofProxy.resolve("in the way"));
    assertThat(failed("status", "--scrub", "--dir", DIR)).contains("missing on proxy-1, and");
  }

  private List<Path> copiesOf(Path sheet) throws IOException {
    return MoreFiles.listFiles(home.resolve(DIR).resolve("nodes")).stream()
        .flatMap(node -> Stream.of(node.resolve("data"), node.resolve("data/places")))
        .map(folder -> folder.resolve(sheet.getFileName()))
        .filter(Files::exists)
        .toList();
  }

  private JsonNode countSquare(int epoch) throws Exception {
    return throng
        .ok(
            "count",
            "--dir",
            DIR,
            "--place",
            "Café Square",
            "--json",
            from(epoch - 1),
            to(epoch + 1))
        .json();
  }

  /** The crowd's square, after rings that are too long for a catalog to hold. */
  private Path detailedPlaces() throws IOException {
    List<String> features = new ArrayList<>();
    GeometricShapeFactory rings = new GeometricShapeFactory();
    rings.setNumPoints(1000);
    rings.setSize(0.008);
    for (int i = 1; i <= 60; i++) {
      rings.setCentre(new Coordinate(9.7 + 0.01 * i, 44.9));
      features.add(
          "{\"type\": \"Feature\", \"properties\": {\"name\": \"Ring %d\"}, \"geometry\": %s}"
              .formatted(i, GeoJson.write(rings.createCircle())));
    }
    features.add(Crowd.SQUARE);
    return Files.writeString(home.resolve("places.json"), String.join("\n", features));
  }

  @Test
  void aGoodBackupOutlastsDamageMistakesAndOtherHistories() throws Exception {
    feed(0, 54);
    awaitSegments(3);
    assertThat(failed("backup", DIR, "--dir", DIR)).contains("not a backup");
    assertThat(failed("restore", DIR, "--dir", DIR)).contains("holds no backup");
    throng.ok("backup", BACKUP, "--dir", DIR);
    assertThat(throng.ok("backup", BACKUP, "--dir", DIR).out()).contains("copied 0 bytes");
    Path first = home.resolve(BACKUP).resolve((FIRST_HOUR + 1) + ".manifests");
    assertThat(first).exists();
    feed(54, 66);
    awaitSegments(4);
    throng.ok("backup", BACKUP, "--dir", DIR);
    assertThat(first).as("expired").doesNotExist();
    Map<String, Digest> good = files();
    String dump = dump(36, 66);

    Path rotten = home.resolve(BACKUP).resolve((FIRST_HOUR + 3) + ".16.segment");
    FileTime written = Files.getLastModifiedTime(rotten);
    Files.write(rotten, new byte[(int) Files.size(rotten)]);
    Files.setLastModifiedTime(rotten, written);
    assertThat(failed("restore", BACKUP, "--dir", DIR)).contains("2027-01-05T20:00:00Z");
    // Reading a link to itself fails as a bad sector does: with an error, not with wrong bytes.
    Path unreadable = home.resolve(BACKUP).resolve((FIRST_HOUR + 4) + ".16.segment");
    Files.delete(unreadable);
    Files.createSymbolicLink(unreadable, unreadable);
    assertThat(failed("restore", BACKUP, "--dir", DIR)).contains("blocks of 2027-01-05T21:00:00Z");
    throng.ok("backup", BACKUP, "--verify", "--dir", DIR);
    Files.delete(home.resolve(BACKUP).resolve((FIRST_HOUR + 4) + ".manifests"));
    throng.ok("backup", BACKUP, "--dir", DIR);
    assertThat(files()).isEqualTo(good);

    throng.ok("down", "--dir", DIR);
    empty("");
    forgetAsAfterAReboot();
    throng.ok("up", "--dir", DIR);
    feed(60, 61);
    assertThat(failed("backup", BACKUP, "--dir", DIR)).contains("history ends at");
    assertThat(failed("restore", BACKUP, "--dir", DIR)).contains("no part of");
    feed(61, 68);
    assertThat(failed("backup", BACKUP, "--dir", DIR)).contains("does not go on from there");
    assertThat(failed("restore", BACKUP, "--dir", DIR)).contains("no part of");
    assertThat(files()).isEqualTo(good);

    throng.ok("down", "--dir", DIR);
    empty("");
    flipABit("index", (FIRST_HOUR + 5) + ".manifests");
    throng.ok("restore", BACKUP, "--dir", DIR);
    throng.ok("up", "--dir", DIR);
    assertThat(dump(36, 66)).isEqualTo(dump);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void threeLostDisksAreMadeGoodWhileTheClusterGoesOn(boolean damagedBackup) throws Exception {
    feed(0, 26);
    throng.ok("backup", BACKUP, "--dir", DIR);
    JsonNode answer = count(0, 26);
    List<String> lost = List.of("storage-1", "storage-2", "storage-3");
    for (String name : lost) {
      throng.ok("node", "stop", name, "--dir", DIR);
      empty(name);
    }
    for (String name : lost) {
      serve(name);
    }
    awaitReady();
    feed(26, 28);
    assertThat(failed("backup", "second", "--dir", DIR)).contains("can't copy the hour of");

    if (damagedBackup) {
      // Only storage still has the manifests that vouch for the rest.
      flipABit((FIRST_HOUR + 2) + ".manifests", (FIRST_HOUR + 2) + ".manifests-copy");
      assertThat(failed("restore", BACKUP, "--dir", OPERATOR))
          .contains(
              "the manifests of 2027-01-05T19", "all of 2027-01-05T18", "all of 2027-01-05T17");
      assertThat(failed("restore", BACKUP, "--partial", "--dir", OPERATOR))
          .contains("all is restored");
    } else {
      throng.ok("restore", BACKUP, "--dir", OPERATOR);
    }

    throng.ok("backup", "second", "--dir", DIR);
    assertThat(count(0, 26)).isEqualTo(answer);
    // The recording has holes, so its source is not complete. That is no fault of a node's.
    Installed.await(
        "every node is well",
        () -> throng.ok("status", "--dir", OPERATOR, "--json").json().get("healthy").asBoolean());
  }

  private void flipABit(String... names) throws IOException {
    for (String name : names) {
      Path file = home.resolve(BACKUP).resolve(name);
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
  }

  private void serve(String name) throws IOException {
    throng
        .command("serve", name, "--dir", DIR)
        .redirectErrorStream(true)
        .redirectOutput(home.resolve(name + ".log").toFile())
        .start();
  }

  private void awaitReady() throws Exception {
    Installed.await(
        "it is ready",
        () ->
            throng.nodes(OPERATOR).stream()
                .allMatch(node -> node.get("state").asText().equals("ready")));
  }

  /** Proxies that remember later epochs would refuse to begin another history. */
  private void forgetAsAfterAReboot() throws Exception {
    for (String proxy : List.of("proxy-1", "proxy-2", "proxy-3")) {
      Credentials held = Credentials.load(home.resolve(DIR).resolve("nodes").resolve(proxy));
      Files.deleteIfExists(RollbackGuard.noteOf(proxy, held.phoneKey()));
    }
  }

  private String feed(int from, int to) throws Exception {
    List<String> rows =
        IntStream.range(from, to)
            .mapToObj(epoch -> Crowd.rows(Crowd.LARGE, epoch * STEP, epoch * STEP + 1))
            .flatMap(List::stream)
            .toList();
    return throng.run("feed", "--dir", DIR, Crowd.write(home, rows)).out();
  }

  private JsonNode count(int from, int to) throws Exception {
    return throng.ok("count", "--dir", DIR, Crowd.CIRCLE, "--json", from(from), to(to)).json();
  }

  private String dump(int from, int to) throws Exception {
    String dump = throng.ok("dump", "--dir", DIR, from(from), to(to)).out();
    assertThat(dump.lines().count()).isGreaterThan(to - from);
    return dump;
  }

  private static String from(int epoch) {
    return "--from=" + Crowd.epoch(epoch * STEP);
  }

  private static String to(int epoch) {
    return "--to=" + Crowd.epoch(epoch * STEP);
  }

  private String status() throws Exception {
    return throng.ok("status", "--dir", OPERATOR).out();
  }

  private String failed(Object... words) throws Exception {
    Installed.Result result = throng.run(words);
    assertThat(result.code()).as(result.err()).isOne();
    assertThat(result.err()).doesNotContain("\tat ");
    return result.err();
  }

  /** Waits until no server has a log of this hour of the recording, or of an earlier one. */
  private void awaitSegments(int hour) throws Exception {
    for (int server = 1; server <= 4; server++) {
      Path data = home.resolve(DIR + "/nodes/storage-" + server + "/data");
      Installed.await(
          "it is compacted",
          () ->
              IntStream.rangeClosed(0, hour)
                  .noneMatch(
                      each -> Files.exists(data.resolve((FIRST_HOUR + each) + ".block-log"))));
    }
  }

  /** The digest of each of the backup's files but its index, which says when it was checked. */
  private Map<String, Digest> files() throws IOException {
    Map<String, Digest> files = new TreeMap<>();
    for (Path file : MoreFiles.listFiles(home.resolve(BACKUP))) {
      files.put(file.getFileName().toString(), Digest.of(Files.readAllBytes(file)));
    }
    files.keySet().removeIf(name -> name.startsWith("index"));
    return files;
  }

  private void empty(String namePrefix) throws IOException {
    for (Path node : MoreFiles.listFiles(home.resolve(DIR).resolve("nodes"))) {
      if (node.getFileName().toString().startsWith(namePrefix)) {
        MoreFiles.deleteRecursively(node.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }
}
