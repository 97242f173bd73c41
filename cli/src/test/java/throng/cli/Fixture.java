package throng.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import throng.model.Json;

/** A folder that holds the data of a stopped cluster, and the answers that it must always give. */
record Fixture(Path folder) {
  static final Path ALL = Path.of("src/test/fixtures").toAbsolutePath();

  /** Every fixture's history lies between these, and ends at the second. */
  static final Instant FROM = Crowd.epoch(-90);

  static final Instant TO = Crowd.epoch(6);

  private static final String DUMP = "dump.csv.gz";
  private static final String BODIES = "bodies.json.gz";

  /**
   * The nodes' {@code data/} folders and the operator's settings; from version 5, all settings and
   * a backup.
   */
  Path archive() {
    return folder.resolve("data.tar.gz");
  }

  /** A list of each {@code question} with its {@code answer}. */
  Path answers() {
    return folder.resolve("answers.json");
  }

  /**
   * Closed answers as the release sent them: each a {@code path}, a {@code question} and a {@code
   * body}. There are none before version 5.
   */
  JsonNode bodies() throws IOException {
    return Json.MAPPER.readTree(Files.exists(folder.resolve(BODIES)) ? unzip(BODIES) : "[]");
  }

  void saveBodies(JsonNode bodies) throws IOException {
    zip(BODIES, bodies.toPrettyString());
  }

  String dump() throws IOException {
    return unzip(DUMP);
  }

  private String unzip(String file) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(folder.resolve(file)))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  void saveDump(String dump) throws IOException {
    zip(DUMP, dump);
  }

  private void zip(String file, String text) throws IOException {
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve(file)))) {
      out.write(text.getBytes(UTF_8));
    }
  }

  Path placesDump() {
    return folder.resolve("dump-places.csv");
  }

  /** A key that was made for this fixture, and guards nothing else. */
  Path testKey(String name) {
    return folder.resolve("test-only-" + name);
  }

  static void tar(Path in, String... words) throws IOException, InterruptedException {
    ProcessBuilder tar = new ProcessBuilder("tar").directory(in.toFile());
    tar.command().addAll(List.of(words));
    assertThat(tar.start().waitFor()).as("%s", tar.command()).isZero();
  }

  @Override
  public String toString() {
    return folder.getFileName().toString();
  }
}
