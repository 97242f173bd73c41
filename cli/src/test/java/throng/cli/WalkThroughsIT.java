package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.net.ReservedPorts;

/** Follows the manual's walk-throughs, as they are shipped, in an unpacked release. */
class WalkThroughsIT {
  @TempDir Path home;

  @ParameterizedTest
  @CsvSource({"match-day, match", "spreadsheet, week", "partner, city"})
  void onSimulatedPhones(String page, String cluster) throws Exception {
    follow(page, cluster, Map.of());
  }

  @Test
  void fromKafka() throws Exception {
    // The broker's libraries stay off this module's class path, from which the release is made.
    Path built = Path.of("../broker/target");
    String classPath =
        built.resolve("classes")
            + File.pathSeparator
            + Files.readString(built.resolve("classpath"));
    try (ReservedPorts ports = ReservedPorts.reserve(1)) {
      String port = Integer.toString(ports.first());
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      Process demo =
          new ProcessBuilder(java, "-Xmx256m", "-cp", classPath, "throng.broker.Demo", port)
              .redirectError(home.resolve("broker.log").toFile())
              .start();
      try {
        assertThat(demo.inputReader().readLine()).contains("phones report to the topic");
        follow("kafka", "live", Map.of("BROKER", "127.0.0.1:" + port));
      } finally {
        demo.destroy();
        demo.waitFor();
      }
    }
  }

  private void follow(String page, String cluster, Map<String, String> environment)
      throws Exception {
    Installed throng = new Installed(home);
    ProcessBuilder shell = throng.command().directory(throng.shipped(".").toFile());
    shell.environment().putAll(environment);
    try {
      Transcript.read(throng.shipped("docs/walkthroughs/" + page + ".md")).replay(shell, home);
    } finally {
      throng.run("down", "--dir", throng.shipped(cluster));
    }
  }
}
