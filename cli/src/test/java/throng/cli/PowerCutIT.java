package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import throng.model.Digest;

/** Every node, the operator's folder and a backup lose their power at once. */
@EnabledOnOs(OS.LINUX)
class PowerCutIT {
  private static final String DIR = "--dir=disk/cluster";
  private static final String BACKUP = "disk/backups/first";

  /** How many of {@link Crowd}'s epochs make one here. */
  private static final int STEP = 30;

  /** Files that are about a running process. */
  private static final Pattern PASSING = Pattern.compile(".*[./](log|pid|lock|probe)");

  @TempDir Path home;
  private VolatileDisk disk;
  private Installed throng;

  @BeforeEach
  void up() throws Exception {
    disk = new VolatileDisk(home);
    throng = new Installed(home).with(disk.environment());
    throng.ok("up", DIR, Crowd.NO_CARRY, "--clock=feed", "--epoch=5m");
  }

  @AfterEach
  void down() throws Exception {
    throng.run("down", DIR);
  }

  @Test
  void allThatWasConfirmedOutlastsIt() throws Exception {
    List<ProcessHandle> nodes =
        throng.nodes("disk/cluster").stream()
            .map(node -> ProcessHandle.of(node.get("pid").asLong()).orElseThrow())
            .toList();
    throng.ok("place", "add", Files.writeString(home.resolve("a.geojson"), Crowd.SQUARE), DIR);
    throng.ok("key", "create", "leaked", DIR);
    feed(0, 18);
    throng.ok("backup", BACKUP, DIR);
    feed(18, 30);
    Installed.await("an hour is compacted", () -> exists("nodes/.*\\.segment"));
    throng.ok("key", "revoke", "leaked", DIR);
    throng.ok("backup", BACKUP, DIR);
    JsonNode answer = count(0, 30);
    Path audit = disk.root.resolve("cluster/nodes/gateway-1/data/audit/questions.jsonl");
    Installed.await(
        "the audit log is synced, as it soon must be",
        () ->
            Files.exists(audit)
                && Files.readString(audit).contains("/v1/count")
                && disk.keeps(audit));
    Installed.await("no hour is being compacted", this::isAtRest);
    nodes.forEach(ProcessHandle::destroyForcibly);
    Installed.await("they are dead", () -> nodes.stream().allMatch(PowerCutIT::isDead));
    Map<String, Digest> written = files();

    disk.cutPower();

    assertThat(written.keySet())
        .anyMatch(name -> name.contains("/log_inprogress_"))
        .anyMatch(name -> name.matches("cluster/.*block-log"))
        .anyMatch(name -> name.matches("backups/.*block-log"));
    Map<String, Digest> left = files();
    assertThat(Maps.filterEntries(written, file -> !left.entrySet().contains(file)).keySet())
        .as("files that were not synced")
        .isEmpty();
    throng.ok("up", DIR);
    assertThat(count(0, 30)).isEqualTo(answer);
    assertThat(throng.ok("key", "list", DIR).out()).containsPattern("leaked .*revoked");
    feed(30, 32);
    throng.ok("status", "--scrub", DIR);
    assertThat(exists(".*/set-aside")).isFalse();
  }

  /** A dead process that nobody has reaped is still alive to Java, but has no command. */
  private static boolean isDead(ProcessHandle node) {
    return node.info().command().isEmpty();
  }

  private boolean isAtRest() {
    long open = Crowd.epoch(29 * STEP).getEpochSecond() / 3600;
    return !exists("nodes/.*/data/(?!%d)\\d+\\.block-log".formatted(open));
  }

  private boolean exists(String pattern) {
    Path cluster = disk.root.resolve("cluster");
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(cluster))
        .anyMatch(file -> cluster.relativize(file).toString().matches(pattern));
  }

  private Map<String, Digest> files() throws IOException {
    Map<String, Digest> files = new TreeMap<>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(disk.root)) {
      if (Files.isRegularFile(file) && !PASSING.matcher(file.toString()).matches()) {
        files.put(disk.root.relativize(file).toString(), Digest.of(Files.readAllBytes(file)));
      }
    }
    return files;
  }

  private void feed(int from, int to) throws Exception {
    List<String> rows =
        IntStream.range(from, to)
            .mapToObj(epoch -> Crowd.rows(Crowd.LARGE, epoch * STEP, epoch * STEP + 1))
            .flatMap(List::stream)
            .toList();
    assertThat(throng.ok("feed", DIR, Crowd.write(home, rows)).out().replace(",", ""))
        .containsPattern("counted +" + rows.size());
  }

  private JsonNode count(int from, int to) throws Exception {
    return throng
        .ok(
            "count",
            DIR,
            Crowd.CIRCLE,
            "--json",
            "--from=" + Crowd.epoch(from * STEP),
            "--to=" + Crowd.epoch(to * STEP))
        .json();
  }
}
