package throng.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cli.Installed.Result;
import throng.model.Json;

/** Files as other systems export them, and commands in odd surroundings, on one real cluster. */
class RealInputsIT {
  private static final String DIR = "c";

  @TempDir static Path home;
  private static Installed throng;
  private static int unfed;

  /** Tests are this many epochs apart, so that none's phones are carried into the next. */
  private static final int APART = 10;

  @BeforeAll
  static void up() throws Exception {
    throng = new Installed(home);
    Path places = Files.writeString(home.resolve("places.json"), Crowd.SQUARE);
    throng.ok("up", "--dir", DIR, "--clock", "feed", "--places", places);
    throng.ok("feed", "--dir", DIR, Crowd.write(home, Crowd.rows(Crowd.LARGE, 0, ++unfed)));
  }

  @BeforeEach
  void leaveTheLastCrowdBehind() {
    unfed += APART;
  }

  @AfterAll
  static void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  /** A crowd's rows, each of them a phone's number followed by {@code rest}. */
  private static List<String> crowd(int first, String rest) {
    return IntStream.range(first, first + Crowd.LARGE).mapToObj(i -> i + rest).toList();
  }

  private static Path gzip(List<String> lines) throws Exception {
    Path file = Files.createTempFile(home, "reports", ".csv.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(String.join("\n", lines).getBytes(UTF_8));
    }
    return file;
  }

  @Test
  void anExportIsStoredAsItWasMeantAndTheSummaryNamesWhatWasNotUsed() throws Exception {
    Instant time = Crowd.epoch(unfed++);
    String at = "," + time.atZone(ZoneId.of("Europe/Rome")).toLocalDateTime();
    List<String> lines = new ArrayList<>(List.of("phone,time,lat,lon,vel,course,accuracy,valid"));
    lines.addAll(crowd(1000, at + ",45.1004,10.2004,18,-90,50,true"));
    lines.addAll(crowd(1000, ".0" + at + ",45.1004,10.2004,18,-90,50,true"));
    lines.addAll(crowd(2000, at + ",45.0004,10.0004,3600,511,,true"));
    lines.addAll(crowd(3000, at + ",45.1004,10.2004,0,0,2200,false"));
    Path file = gzip(lines);

    assertThat(throng.refused("feed", "--dir", DIR, file)).contains("'vel'", "--column speed=");
    assertThat(throng.refused("feed", "--dir", DIR, file, "--column=speed=vel"))
        .contains("--zone", "no row could be read");
    Result fed =
        throng.ok(
            "feed",
            "--dir",
            DIR,
            file,
            "--column=speed=vel",
            "--speed-unit=kmh",
            "--zone=Europe/Rome",
            "--max-error=300");

    assertThat(fed.out())
        .contains("counted    800", "duplicate  400", "(inaccurate 400)", "unused     'valid'")
        .contains("400 with an impossible speed", "400 with an impossible heading");
    Map<String, Integer> weightByVector =
        throng
            .ok("dump", "--dir", DIR, "--from", time)
            .out()
            .lines()
            .skip(1)
            .map(line -> line.split(",", -1))
            .collect(
                Collectors.toMap(
                    row -> row[5] + "," + row[6], row -> Integer.valueOf(row[7]), Integer::sum));
    // What a vector's regions hold back goes to the tile's one fast vector, or counts as still.
    assertThat(weightByVector.keySet()).isSubsetOf("-5,0", "-12,0", "0,0");
    int westward = weightByVector.get("-5,0") + weightByVector.getOrDefault("-12,0", 0);
    assertThat(weightByVector.get("-5,0")).isGreaterThanOrEqualTo(Crowd.LARGE - Crowd.MOST_HELD);
    assertThat(westward).isLessThanOrEqualTo(Crowd.LARGE);
    assertThat(westward + weightByVector.get("0,0"))
        .as("those with poor fixes are in the rest, which is still")
        .isEqualTo(3 * Crowd.LARGE);
    JsonNode count =
        throng.ok("count", "--dir", DIR, Crowd.CIRCLE, "--from", time, "--json").json();
    assertThat(count.get("complete").toString()).as("a source's first epoch").isEqualTo("false");
    assertThat(count.get("coverage").isNull()).isTrue();
  }

  @Test
  void lateRowsFailTheRunUnlessFromLeavesThemOut() throws Exception {
    throng.ok("feed", "--dir", DIR, Crowd.write(home, Crowd.rows(Crowd.LARGE, unfed, ++unfed)));
    List<String> rows = new ArrayList<>(Crowd.rows(Crowd.LARGE, unfed - 4, unfed - 3));
    rows.addAll(Crowd.rows(Crowd.LARGE, unfed, ++unfed));
    Path file = Crowd.write(home, rows);
    Result late = throng.run("feed", "--dir", DIR, file);
    assertThat(late.code()).isOne();
    assertThat(late.err()).contains("lateness cost 400 of 800 rows");

    Path longer = Crowd.write(home, Crowd.rows(Crowd.LARGE, unfed - 1, unfed + 2));
    Result part =
        throng.ok(
            "feed",
            "--dir",
            DIR,
            longer,
            "--from",
            Crowd.epoch(unfed),
            "--to",
            Crowd.epoch(++unfed));
    assertThat(part.out()).contains("counted    400", "late 400, future 400");
  }

  @Test
  void aPhonesNewestRowWinsInAnyOrderAndALateRowCountsInTheOpenEpoch() throws Exception {
    Instant first = Crowd.epoch(unfed++);
    List<String> rows =
        new ArrayList<>(crowd(0, "," + first.plusSeconds(9) + ",45.1004,10.2004,,"));
    rows.addAll(crowd(0, "," + first.plusSeconds(1) + ",45.0004,10.0004,,"));
    assertThat(throng.ok("feed", "--dir", DIR, Crowd.write(home, rows)).out())
        .contains("counted    400", "duplicate  400");
    assertThat(present(first)).isEqualTo(Crowd.LARGE);

    Instant next = Crowd.epoch(unfed++);
    Path late = Crowd.write(home, crowd(1000, "," + first + ",45.1004,10.2004,,"));
    Path verdicts = home.resolve("verdicts.csv");
    throng.ok("feed", "--dir", DIR, late, "--verdicts", verdicts);
    assertThat(Files.readAllLines(verdicts))
        .filteredOn(line -> line.contains(next + ",counted"))
        .hasSize(Crowd.LARGE);
    assertThat(present(first)).isEqualTo(Crowd.LARGE);
    assertThat(present(next)).isEqualTo(2 * Crowd.LARGE);
  }

  @Test
  void aFileWithLatAndLonSwappedCanBeMendedAndFedAgain() throws Exception {
    List<String> rows = Crowd.rows(Crowd.LARGE, unfed, unfed + APART);
    unfed += APART;
    List<String> swapped =
        rows.stream().map(row -> row.replace("45.1004,10.2004", "10.2004,45.1004")).toList();
    Result wrong = throng.run("feed", "--dir", DIR, Crowd.write(home, swapped));
    assertThat(wrong.code()).isEqualTo(1);
    assertThat(wrong.out()).contains("(outside 4000)");
    assertThat(wrong.err()).contains("swapped");
    assertThat(throng.ok("feed", "--dir", DIR, Crowd.write(home, rows)).out())
        .contains("counted    4000");
  }

  @Test
  void aGzipFileThatIsCutShortClosesNoEpoch() throws Exception {
    List<String> lines = new ArrayList<>(List.of(Crowd.HEADER));
    lines.addAll(Crowd.rows(Crowd.LARGE, unfed, unfed + APART));
    unfed += APART;
    Path whole = gzip(lines);
    byte[] bytes = Files.readAllBytes(whole);
    Path cut = Files.write(home.resolve("cut.gz"), Arrays.copyOf(bytes, bytes.length * 3 / 4));
    Result broken = throng.run("feed", "--dir", DIR, cut);
    assertThat(broken.code()).isOne();
    assertThat(broken.err()).contains("cut short");
    assertThat(throng.ok("feed", "--dir", DIR, whole).out()).contains("counted    4000");
  }

  @Test
  void aCutOrDoubtfulFileSendsNothingAndThePrintedCommandThenCountsIt() throws Exception {
    List<String> rows = new ArrayList<>(Crowd.rows(Crowd.LARGE, unfed, unfed + 3));
    rows.addAll(crowd(0, "," + Crowd.epoch(unfed + 360) + ",45.1004,10.2004,,").subList(0, 100));
    unfed += 3;
    Path cut = Crowd.write(home, rows.subList(0, 600));
    Result broken = throng.run("feed", "--dir", DIR, cut, "--rows", rows.size());
    assertThat(broken.code()).isOne();
    assertThat(broken.err()).contains("cut short: it has 600 rows");

    Result doubted = throng.run("feed", "--dir", DIR, Crowd.write(home, rows).getFileName());
    assertThat(doubted.code()).isOne();
    String advice =
        doubted.err().lines().filter(line -> line.contains("are wrong")).findFirst().orElseThrow();
    Object[] command = advice.replaceFirst(".* run: throng ", "").split(" ", -1);
    assertThat(throng.ok(command).out()).contains("counted    1200", "future 100");
  }

  @Test
  void theArchiveReadsATopicsSchemaAndHasNoBroker() throws Exception {
    Files.writeString(
        home.resolve("r.proto"),
        "syntax = 'proto3'; message R { string phone = 1; int64 time = 2; float lat = 3; float lon = 4; }");
    Files.writeString(
        home.resolve("k"),
        "bootstrap.servers=127.0.0.1:1\ntopic=t\nformat=protobuf\nschema=r.proto");

    Result fed = throng.run("feed", "--dir", DIR, "--kafka", "k");

    assertThat(fed.code()).isEqualTo(2);
    assertThat(fed.err()).contains("this cluster replays recordings");
    assertThat(throng.shipped("lib")).isDirectoryNotContaining("glob:**/{kafka_,kafka-server}*");
  }

  private static int present(Instant epoch) throws Exception {
    Result count =
        throng.ok(
            "count",
            "--dir",
            DIR,
            Crowd.CIRCLE,
            "--from",
            epoch,
            "--to",
            epoch.plusSeconds(10),
            "--json");
    return count.json().at("/people/count").asInt();
  }

  @Test
  void anAccentSurvivesALocaleThatIsNotInstalled() throws Exception {
    // Through a script, so that this JVM's own locale has no say in the argument's bytes.
    Files.writeString(home.resolve("ask"), "./throng count --dir c --place 'Café Square'");
    ProcessBuilder ask = throng.command().command("sh", "ask").redirectErrorStream(true);
    ask.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    ask.environment().put("LANG", "xx_XX.UTF-8");
    Process count = ask.start();
    String said = new String(count.getInputStream().readAllBytes(), UTF_8);
    assertThat(count.waitFor()).as(said).isZero();
  }

  @Test
  void aFullDiskFailsACommandWithTheCause() throws Exception {
    File full = new File("/dev/full");
    assumeTrue(full.exists());
    for (String command : List.of("--help", "status --json --dir c", "dump --dir c")) {
      Process process =
          throng.command((Object[]) command.split(" ", -1)).redirectOutput(full).start();
      assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8))
          .contains("No space left");
      assertThat(process.waitFor()).as(command).isOne();
    }
  }

  @Test
  void theSimulatorsEventsArePlacedByItsPlanAndUnknownCellsCountAgainstTheirSource()
      throws Exception {
    Instant time = Crowd.epoch(unfed);
    Path folder = home.resolve("cells");
    throng.ok(
        "simulate", "--cell-events", folder, "--phones=50000", "--duration=20s", "--start", time);
    Path events = folder.resolve("events.csv");
    Path plan = folder.resolve("plan.csv");
    List<String> rows = Files.readAllLines(events);
    long unknown = rows.stream().filter(row -> row.endsWith("7")).count();
    Files.write(
        plan, Files.readAllLines(plan).stream().filter(row -> !row.matches("\\d+7,.*")).toList());

    assertThat(throng.refused("feed", "--dir", DIR, events)).contains("--cells");
    Result fed = throng.run("feed", "--dir", DIR, events, "--cells", plan, "--json");

    JsonNode totals = Json.MAPPER.readTree(fed.out());
    assertThat(totals.path("rows").asLong()).isEqualTo(rows.size() - 1);
    assertThat(totals.path("reasons").path("invalid").asLong()).isEqualTo(unknown);
    assertThat(totals.path("counted").asLong()).isGreaterThan(rows.size() / 3);
    assertThat(totals.path("source").path("rules").toString()).contains("refused");
    assertThat(fed.err()).contains("7' is not in the plan");
  }

  @Test
  void aFilesCoarseFixesAreTakenAndKeptOutOfTheSmallestCells() throws Exception {
    Instant time = Crowd.epoch(unfed++);
    List<String> lines = new ArrayList<>(List.of("phone,time,lat,lon,accuracy"));
    lines.addAll(crowd(1000, "," + time + ",45.1004,10.2004,250"));

    assertThat(throng.ok("feed", "--dir", DIR, gzip(lines)).out()).doesNotContain("inaccurate");
    assertThat(throng.ok("dump", "--dir", DIR, "--from", time).out().lines().skip(1))
        .map(line -> line.split(",", -1))
        .isNotEmpty()
        .allMatch(row -> Double.parseDouble(row[4]) - Double.parseDouble(row[2]) > 0.0015);
  }
}
