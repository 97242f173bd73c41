package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.cluster.LocalCluster;
import throng.model.Placement;

/** Storage loses servers, folders and whole hours, and the operator's commands tell the truth. */
class LostDataIT {
  private static final String DIR = "cluster";
  private static final int EPOCHS_PER_HOUR = 360;
  private static final int HOURS = 5;
  private static final int PARTITIONS = 16;

  @TempDir Path home;
  private Installed throng;

  @BeforeEach
  void feedSomeHours() throws Exception {
    throng = new Installed(home);
    throng.ok("up", "--dir", DIR, Crowd.NO_CARRY, "--clock", "feed", "--storage", 5);
    List<String> rows = new ArrayList<>();
    for (int hour = 0; hour < HOURS; hour++) {
      rows.addAll(Crowd.rows(Crowd.LARGE, hour * EPOCHS_PER_HOUR + 1, hour * EPOCHS_PER_HOUR + 3));
    }
    throng.ok("feed", "--dir", DIR, Crowd.write(home, rows));
    awaitCompaction();
  }

  @AfterEach
  void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @Test
  void whatCanBeRepairedIsAndTheRestCanBeDeclaredAGap() throws Exception {
    JsonNode whole = count().json();
    aRemovalReturnsWithThreeCopies();
    theCheckDoesNotPassBesideBitsThatTheDisksFlipped();
    aDeletedFolderHeals();
    assertThat(count().json()).isEqualTo(whole);
    assertThat(throng.refused("gap", "declare", "--dir", DIR, hour(1))).contains("nothing of");

    // One hour loses its segments, and the next its manifests too.
    List<Path> segments = files(span(1) + ".", ".segment");
    for (Path segment : segments) {
      Files.move(segment, aside(segment));
    }
    for (Path file : files(span(2) + ".", "")) {
      Files.delete(file);
    }
    assertThat(throng.run("status", "--dir", DIR, "--check").code()).isOne();
    assertThat(gaps()).containsExactly(hour(1) + " lost", hour(2) + " lost");
    assertThat(throng.ok("status", "--dir", DIR).out()).contains(hour(1) + "", hour(2) + "");
    throng.ok("node", "stop", "--dir", DIR, "gateway-1");
    throng.ok("node", "stop", "--dir", DIR, "storage-2");
    throng.ok("node", "start", "--dir", DIR, "gateway-1");
    assertThat(count().err()).contains(hour(1).toString());
    for (int lost = 1; lost <= 2; lost++) {
      String from = "--from=" + hour(lost);
      Installed.Result result =
          throng.run("count", "--dir", DIR, Crowd.CIRCLE, from, "--to", hour(lost + 1));
      assertThat(result.code()).isOne();
      assertThat(result.err()).contains(hour(lost).toString());
    }
    assertThat(throng.run("gap", "declare", "--dir", DIR, hour(1)).err())
        .contains("a copy may still exist", "storage-2 does not answer");

    // It returns empty, so must reach the oldest manifests across those that are lost.
    MoreFiles.deleteDirectoryContents(data("storage-2"), RecursiveDeleteOption.ALLOW_INSECURE);
    startWithoutWaiting("storage-2");
    Installed.await(
        "the gaps are declared",
        () -> throng.run("gap", "declare", "--dir", DIR, hour(1), hour(2)).code() == 0);
    awaitHealthy();
    JsonNode withGaps = count().json();
    for (String kept : List.of("/mean/count", "/series/0", "/series/3", "/series/4")) {
      assertThat(withGaps.requiredAt(kept)).isEqualTo(whole.requiredAt(kept));
    }
    assertThat(withGaps.get("series").findValues("count"))
        .map(JsonNode::isNull)
        .containsExactly(false, true, true, false, false);
    assertThat(throng.ok("dump", "--dir", DIR, "--from", hour(0), "--to", hour(HOURS)).out())
        .contains(Crowd.epoch(1).toString())
        .doesNotContain(Crowd.epoch(EPOCHS_PER_HOUR + 1).toString());

    throng.ok("down", "--dir", DIR);
    for (Path segment : segments) {
      // A server may have fetched one back while its peers still had theirs.
      Files.move(aside(segment), segment, StandardCopyOption.REPLACE_EXISTING);
    }
    throng.ok("up", "--dir", DIR);
    assertThat(count().json()).as("with copies that turned up later").isEqualTo(withGaps);
    assertThat(gaps()).containsExactly(hour(1) + " declared", hour(2) + " declared");
  }

  private void aRemovalReturnsWithThreeCopies() throws Exception {
    throng.ok("node", "stop", "--dir", DIR, "storage-5");
    throng.ok("node", "remove", "--dir", DIR, "storage-5");
    assertThat(files("", ".segment")).hasSize(allSegments());
    throng.ok("status", "--dir", DIR, "--check", "--scrub");
  }

  private void theCheckDoesNotPassBesideBitsThatTheDisksFlipped() throws Exception {
    Map<Path, byte[]> sound = new HashMap<>();
    for (Path file : files("", ".segment")) {
      if (file.startsWith(data("storage-2"))) {
        byte[] bytes = Files.readAllBytes(file);
        sound.put(file, bytes.clone());
        bytes[bytes.length / 2] ^= 4;
        FileTime written = Files.getLastModifiedTime(file);
        Files.setLastModifiedTime(Files.write(file, bytes, StandardOpenOption.WRITE), written);
      }
    }

    awaitHealthy();

    assertThat(sound)
        .isNotEmpty()
        .allSatisfy((file, bytes) -> assertThat(file).hasBinaryContent(bytes));
  }

  private void aDeletedFolderHeals() throws Exception {
    JsonNode pid = throng.node(DIR, "storage-1").get("pid");
    deleteAtOnce("storage-1");
    deleteAtOnce("gateway-1");
    awaitHealthy();
    assertThat(files("", ".segment")).hasSize(allSegments());
    assertThat(throng.node(DIR, "storage-1").get("pid")).isEqualTo(pid);
    for (String node : List.of("storage-1", "gateway-1")) {
      Installed.await(
          node + " has its lock and parameters again",
          () -> Stream.of("lock", "parameters").map(data(node)::resolve).allMatch(Files::exists));
    }
    awaitCompaction();
  }

  /** The node writes as it runs, so its folder is first moved away in one step. */
  private void deleteAtOnce(String node) throws IOException {
    Path away = Files.move(data(node), home.resolve(node));
    MoreFiles.deleteRecursively(away, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** {@code node start} would wait half a minute for the losses to be repaired. */
  private void startWithoutWaiting(String name) throws IOException {
    try (LocalCluster cluster = LocalCluster.open(home.resolve(DIR))) {
      cluster.tether();
      cluster.node(name).start();
    }
  }

  private Installed.Result count() throws Exception {
    String from = "--from=" + hour(0);
    String to = "--to=" + Crowd.epoch((HOURS - 1) * EPOCHS_PER_HOUR + 3);
    return throng.run("count", "--dir", DIR, Crowd.CIRCLE, from, to, "--step=1h", "--json");
  }

  private List<String> gaps() throws Exception {
    return Streams.stream(throng.ok("gap", "list", "--dir", DIR, "--json").json())
        .map(row -> row.get("hour").asText() + " " + row.get("state").asText())
        .toList();
  }

  private void awaitHealthy() throws Exception {
    Installed.await("healthy", () -> throng.run("status", "--dir", DIR, "--check").code() == 0);
  }

  private void awaitCompaction() throws Exception {
    Installed.await(
        "compacted",
        () ->
            files("", ".segment").size() == allSegments()
                && files("", "-log").equals(files(span(HOURS - 1) + ".", "-log")));
  }

  private static int allSegments() {
    return (HOURS - 1) * PARTITIONS * Placement.COPIES;
  }

  private List<Path> files(String prefix, String suffix) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path node : MoreFiles.listFiles(home.resolve(DIR).resolve("nodes"))) {
      if (node.getFileName().toString().startsWith("storage")) {
        found.addAll(MoreFiles.listFiles(node.resolve("data")));
      }
    }
    found.removeIf(file -> !file.getFileName().toString().startsWith(prefix));
    found.removeIf(file -> !file.toString().endsWith(suffix));
    return found.stream().sorted().toList();
  }

  private Path data(String node) {
    return home.resolve(DIR).resolve("nodes").resolve(node).resolve("data");
  }

  private static Path aside(Path file) {
    return file.getParent().resolveSibling(file.getFileName());
  }

  private static Instant hour(int n) {
    return Crowd.epoch(n * EPOCHS_PER_HOUR);
  }

  private static long span(int n) {
    return hour(n).toEpochMilli() / Placement.SPAN_MILLIS;
  }
}
