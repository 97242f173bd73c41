package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import throng.model.Json;

/** The release archive, unpacked outside the checkout and run as a user runs it. */
public final class Installed {
  private static final Duration TIMEOUT = Duration.ofMinutes(6);

  /** How a command ended. */
  public record Result(int code, String out, String err) {
    public JsonNode json() throws IOException {
      return Json.MAPPER.readTree(out);
    }
  }

  private final Path home;
  private final Path launcher;
  private Map<String, String> environment = Map.of();

  /** Unpacks into a path with a space, and runs through a link, to show that both work. */
  public Installed(Path home) throws IOException, InterruptedException {
    this.home = home;
    Path unpacked = Files.createDirectories(home.resolve("my tools"));
    String archive = System.getProperty("throng.archive");
    Process tar =
        new ProcessBuilder("tar", "-xzf", archive, "--strip-components=1")
            .directory(unpacked.toFile())
            .start();
    assertThat(tar.waitFor()).as("unpacking %s", archive).isZero();
    launcher = Files.createSymbolicLink(home.resolve("throng"), Path.of("my tools/bin/throng"));
  }

  private Installed(Path home, Path launcher) {
    this.home = home;
    this.launcher = launcher;
  }

  /** Makes a mock of the next release in a new folder. It knows one more cluster version. */
  Installed laterRelease(Path folder) throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
            "sh", "../checker/later-release", shipped("").toString(), folder.toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process script = builder.redirectErrorStream(true).start();
    String output = new String(script.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(script.waitFor()).as(output).isZero();
    return new Installed(home, folder.resolve("bin/throng"));
  }

  /** The same release, with these variables set for each command. */
  Installed with(Map<String, String> variables) {
    Installed copy = new Installed(home, launcher);
    copy.environment = variables;
    return copy;
  }

  /** A file that came in the archive. */
  public Path shipped(String name) {
    return home.resolve("my tools").resolve(name);
  }

  /** A command, run in the home folder. Nodes that it starts end with this JVM at the latest. */
  public ProcessBuilder command(Object... args) {
    List<String> words = new ArrayList<>(List.of(launcher.toString()));
    words.addAll(Lists.transform(Arrays.asList(args), Object::toString));
    ProcessBuilder builder = new ProcessBuilder(words).directory(home.toFile());
    builder.environment().putAll(environment);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder
        .environment()
        .put("THRONG_NODE_OPTS", "-Dthrong.tether=" + ProcessHandle.current().pid());
    return builder;
  }

  public Result run(Object... args) throws IOException, InterruptedException {
    Path out = Files.createTempFile(home, "out", "");
    Path err = Files.createTempFile(home, "err", "");
    Process process =
        command(args).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    process.getOutputStream().close();
    try {
      assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .as("%s ends", Arrays.asList(args))
          .isTrue();
    } finally {
      process.destroyForcibly();
    }
    return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
  }

  /** Runs a command that must succeed. */
  public Result ok(Object... args) throws IOException, InterruptedException {
    Result result = run(args);
    assertThat(result.code).as("%s: %s", Arrays.asList(args), result.err).isZero();
    return result;
  }

  /** Runs a command that is the user's mistake, and returns what the user is told. */
  public String refused(Object... args) throws IOException, InterruptedException {
    Result result = run(args);
    assertThat(result.code).as("%s: %s", Arrays.asList(args), result.err).isEqualTo(2);
    assertThat(result.err).doesNotContain("\tat ");
    return result.err;
  }

  /** Each node's entry in {@code status}. */
  public List<JsonNode> nodes(Object dir) throws IOException, InterruptedException {
    return Streams.stream(ok("status", "--dir", dir, "--json").json().get("nodes")).toList();
  }

  public JsonNode node(Object dir, String name) throws IOException, InterruptedException {
    return nodes(dir).stream()
        .filter(node -> node.get("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  public static void await(String what, Callable<Boolean> condition) throws Exception {
    long started = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - started)).as(what).isLessThan(TIMEOUT);
      Thread.sleep(200);
    }
  }
}
