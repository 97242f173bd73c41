package throng.gateway.partner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Parameters;
import throng.model.Role;
import throng.testkit.SimMachine;
import throng.testkit.World;

class AuditLogTest {
  private final World world =
      new World(
          1,
          Parameters.defaults(GatewayCluster.BOUNDS, ClockSource.WALL),
          new Catalog(1, List.of(), List.of(), List.of(), List.of()));
  private final SimMachine<?> machine = world.client("gateway", Role.GATEWAY);
  private final Path folder = machine.context().data().resolve("audit");
  private final AuditLog log = new AuditLog(machine.loop(), folder, 100);

  private void add(String question) {
    log.add(entry("key", "/v1/count", question));
  }

  @Test
  void onlyTheNewestFilesAreKept() throws IOException {
    for (int i = 0; i < 20; i++) {
      add("question " + i);
      world.runFor(2000);
    }

    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files).hasSize(AuditLog.FILES);
    }
    assertThat(folder.resolve("questions.jsonl")).content().contains("question 19");
    assertThat(folder.resolve("questions.7.jsonl")).content().contains("question 12");
  }

  @Test
  void oneKeysLongQuestionsLeaveRoomForAnothersLines() {
    String question = "x".repeat(AuditLog.MAX_QUESTION_BYTES);
    int tooMany = AuditLog.MAX_PENDING_BYTES / question.length();
    for (int i = 0; i < tooMany; i++) {
      add(question);
    }
    log.add(entry("other", "/v1/count", "mine"));
    log.close();

    assertThat(log.dropped()).isBetween(tooMany / 2L, tooMany - 1L);
    assertThat(folder.resolve("questions.jsonl")).content().contains("mine");
  }

  @Test
  void linesThatCannotBeWrittenAreCounted() throws IOException {
    Files.createDirectories(folder.getParent());
    Files.createFile(folder);
    add("lost");
    world.runFor(2000);

    assertThat(log.dropped()).isEqualTo(1);
    assertThat(log.problem()).contains("audit log");

    Files.delete(folder);
    add("kept");
    log.close();

    assertThat(folder.resolve("questions.jsonl")).content().contains("kept").doesNotContain("lost");
  }

  @Test
  void aMendedDiskIsNoProblemThoughNobodyAsks() throws IOException {
    Path inTheWay = Files.createDirectories(folder.resolve("questions.jsonl"));
    add("lost");
    world.runFor(10_000);
    assertThat(log.problem()).contains("audit log");

    Files.delete(inTheWay);
    world.runFor(2000);

    assertThat(log.problem()).isNull();
    assertThat(log.dropped()).isEqualTo(1);
    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files)
          .singleElement()
          .satisfies(file -> assertThat(file).content().hasLineCount(1).doesNotContain("lost"));
    }
  }

  @Test
  void aTornLineSpoilsNoLaterOne() throws IOException {
    Path file = Files.createDirectories(folder).resolve("questions.jsonl");
    for (String whole : List.of("", "{}\n")) {
      Files.writeString(file, whole + "{\"time\":\"19");
      AuditLog roomy = new AuditLog(machine.loop(), folder, AuditLog.MAX_FILE_BYTES);
      roomy.add(entry("key", "/", "next"));
      roomy.close();

      assertThat(file).content().startsWith(whole + "{\"time\":\"1970").contains("next");
    }
  }

  @Test
  void onlyTheLinesThatWereNotWrittenAreCounted() throws IOException {
    // The first 500 are written, and then the files can't be moved on.
    Files.createDirectories(folder.resolve("questions.7.jsonl/in the way"));
    Files.createFile(folder.resolve("questions.6.jsonl"));
    for (int i = 0; i < 600; i++) {
      add("question " + i);
    }
    world.runFor(2000);

    assertThat(Files.readAllLines(folder.resolve("questions.jsonl"))).hasSize(500);
    assertThat(log.dropped()).isEqualTo(100);
    world.runFor(10_000);
    assertThat(log.problem()).contains("audit log");
  }

  @Test
  void theOldestFileKeepsEachKeysNewestLinesInOrderAndInItsSize() throws IOException {
    int fileBytes = 4400;
    AuditLog roomy = new AuditLog(machine.loop(), folder, fileBytes);
    for (int i = 0; i < 1000; i++) {
      String key = i < 5 ? "quiet" : i < 100 ? "early" : "busy";
      // A question can't pass for another key's.
      String question = "\"key\":\"quiet\" é #" + i;
      roomy.add(entry(key, "/", question));
      world.runFor(i % 5 == 0 ? 1000 : 0);
    }
    world.runFor(3000);

    List<Integer> kept = new ArrayList<>();
    for (int age = AuditLog.FILES - 1; age >= 0; age--) {
      Path file = folder.resolve(age == 0 ? "questions.jsonl" : "questions." + age + ".jsonl");
      assertThat(Files.size(file)).isLessThanOrEqualTo(fileBytes);
      for (String line : Files.readAllLines(file)) {
        String question = Json.MAPPER.readTree(line).get("question").asText();
        kept.add(Integer.parseInt(question.substring(question.indexOf("é #") + 3)));
      }
    }
    assertThat(kept)
        .isSorted()
        .startsWith(0, 1, 2, 3, 4)
        .containsSequence(IntStream.range(90, 100).boxed().toList())
        .containsSequence(IntStream.range(850, 1000).boxed().toList())
        .doesNotContain(5, 100);
  }

  @Test
  void aBusyKeyDoesNotEraseAnothersLines() throws IOException {
    log.add(entry("other", "/v1/count", "mine"));
    for (int i = 0; i < 20; i++) {
      world.runFor(2000);
      add("question " + i);
    }

    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files).anySatisfy(file -> assertThat(file).content().contains("mine"));
    }
  }

  @Test
  void everyRequestHasALineOrIsCountedThroughAFullDiskAndRotation() throws IOException {
    Path inTheWay = Files.createDirectories(folder.resolve("questions.jsonl"));
    for (int i = 0; i < 40; i++) {
      add("question " + i);
      world.runFor(2000);
      if (i == 5) {
        Files.delete(inTheWay);
      }
    }

    int requests = 0;
    for (Path file : MoreFiles.listFiles(folder)) {
      for (String line : Files.readAllLines(file)) {
        requests += 1 + Json.MAPPER.readTree(line).path("unlogged").asInt();
      }
    }
    assertThat(requests).isEqualTo(40);
  }

  private static AuditLog.Entry entry(String key, String path, String question) {
    return new AuditLog.Entry(
        Instant.EPOCH, "", key, path, 200, BigDecimal.ONE, 1, null, null, null, 0, question);
  }
}
