package throng.broker;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Collectors;

/** The process of one {@code throng feed --kafka}, and its metrics' port. */
record Member(Process process, int port) implements Closeable {
  /** Every metric's value, by its name and labels; none if the member does not answer. */
  Map<String, Double> metrics() {
    try (InputStream page =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .collect(
              Collectors.toMap(
                  line -> line.substring(0, line.lastIndexOf(' ')),
                  line -> Double.parseDouble(line.substring(line.lastIndexOf(' ')))));
    } catch (IOException e) {
      return Map.of();
    }
  }

  /** The sum of the metrics whose names start so. */
  double metric(String name) {
    return sum(metrics(), name);
  }

  static double sum(Map<String, Double> metrics, String name) {
    return metrics.entrySet().stream()
        .filter(each -> each.getKey().startsWith(name))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  void signal(String name) throws IOException, InterruptedException {
    Rig.run(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
