package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.Node;
import throng.net.ReservedPorts;
import throng.net.Settings;

/** The steps of docs/guides/operations.md. */
class OperationsIT {
  private static final String DIR = "cluster";
  private static final Pattern METRIC = Pattern.compile("throng_\\w+");

  @TempDir Path home;
  private Installed throng;

  @BeforeEach
  void install() throws Exception {
    throng = new Installed(home);
  }

  @AfterEach
  void down() throws Exception {
    throng.ok("down", "--dir", DIR);
  }

  @Test
  void deployFromOneFile() throws Exception {
    List<Process> served = new ArrayList<>();
    try (ReservedPorts ports = ReservedPorts.reserve(8 * Node.PORTS)) {
      List<String> nodes = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        nodes.add(
            "{host: 127.0.0.1, port: %d, rack: r%d}"
                .formatted(ports.first() + i * Node.PORTS, i < 3 ? i : i - 3));
      }
      Files.writeString(
          home.resolve("cluster.yaml"),
          "bbox: [9.62, 44.73, 10.38, 45.27]\nclock: feed\nholdback: 0\nproxies: %s\nstorage: %s\ngateways: %s"
              .formatted(nodes.subList(0, 3), nodes.subList(3, 7), nodes.subList(7, 8)));
      throng.ok("init", "cluster.yaml", "--dir", DIR);
      for (Path folder : MoreFiles.listFiles(home.resolve(DIR).resolve("nodes"))) {
        served.add(
            throng
                .command("serve", "--dir", folder)
                .redirectErrorStream(true)
                .redirectOutput(home.resolve(folder.getFileName() + ".log").toFile())
                .start());
      }
      String operator = DIR + "/operator";
      Installed.await(
          "all is well",
          () -> throng.ok("status", "--dir", operator).out().contains("All is well"));
      throng.ok("feed", "--dir", DIR + "/feed", Crowd.write(home, Crowd.rows(0, 2)));
      assertThat(throng.ok("count", "--dir", operator, Crowd.CIRCLE).out())
          .contains("40 (40 to 40)");
      assertThat(metricNames())
          .containsAll(metricsIn("deploy/alerts.yaml"))
          .containsAll(metricsIn("deploy/dashboard.json"));
      assertThat(throng.refused("status", "--dir", DIR + "/feed")).contains("operator");
      assertThat(throng.nodes(DIR))
          .as("each node has the pid that its supervisor started")
          .map(node -> node.get("pid").asLong())
          .containsExactlyInAnyOrderElementsOf(served.stream().map(Process::pid).toList());
    } finally {
      served.forEach(Process::destroy);
    }
  }

  private List<String> metricsIn(String file) throws Exception {
    return METRIC
        .matcher(Files.readString(throng.shipped(file)))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  private List<String> metricNames() throws Exception {
    List<String> names = new ArrayList<>();
    for (Node node : Settings.read(home.resolve(DIR).resolve("operator")).catalog().nodes()) {
      URL url = URI.create("http://127.0.0.1:" + node.httpPort() + "/metrics").toURL();
      METRIC
          .matcher(Resources.toString(url, StandardCharsets.UTF_8))
          .results()
          .forEach(name -> names.add(name.group()));
    }
    return names;
  }

  @Test
  void restartAndReplaceNodesUnderLoad() throws Exception {
    throng.ok(
        "up", "--dir", DIR, Crowd.NO_HOLDBACK, Crowd.NO_CARRY, "--epoch", "2s", "--grace", "3s");
    Map<Verdict, Integer> verdicts = new ConcurrentHashMap<>();
    Instant start = Instant.now();
    ScheduledExecutorService phones = Executors.newSingleThreadScheduledExecutor();
    try (Feed feed =
        Feed.connect(
            home.resolve(DIR).resolve("feed"),
            (tag, epoch, verdict, sent, answered) -> verdicts.merge(verdict, 1, Integer::sum))) {
      phones.scheduleAtFixedRate(() -> report(feed), 0, 2, TimeUnit.SECONDS);
      for (String name : List.of("proxy-2", "storage-2")) {
        throng.ok("node", "drain", name, "--dir", DIR);
        throng.ok("node", "stop", name, "--dir", DIR);
        assertThat(throng.ok("node", "start", name, "--dir", DIR).out()).contains("is ready");
      }
      for (String role : List.of("proxy", "storage", "gateway")) {
        throng.ok("node", "add", role, "--dir", DIR);
        throng.ok("node", "remove", role + "-1", "--dir", DIR);
      }
      phones.shutdown();
      assertThat(phones.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    } finally {
      phones.shutdownNow();
    }
    assertThat(verdicts.keySet())
        .contains(Verdict.COUNTED)
        .isSubsetOf(Verdict.COUNTED, Verdict.DUPLICATE);
    assertThat(
            throng
                .ok("dump", "--dir", DIR, "--from", start, "--to", "now")
                .out()
                .lines()
                .skip(1)
                .mapToInt(line -> Integer.parseInt(line.split(",")[7]))
                .sum())
        .isEqualTo(verdicts.get(Verdict.COUNTED));
    assertThat(throng.nodes(DIR))
        .hasSize(8)
        .noneMatch(node -> node.get("name").asText().endsWith("-1"));
    throng.ok("count", "--dir", DIR, Crowd.CIRCLE);
  }

  private static void report(Feed feed) {
    long now = System.currentTimeMillis();
    for (int phone = 0; phone < Crowd.SIZE; phone++) {
      feed.send(phone, new Report("p" + phone, now, 45.1004, 10.2004, 0, 0));
    }
  }

  @Test
  void backUpAndRestore() throws Exception {
    throng.ok("up", "--dir", DIR, Crowd.NO_HOLDBACK, Crowd.NO_CARRY, "--clock", "feed");
    JsonNode before = feedAndCount(0);
    throng.ok("key", "create", "leaked", "--dir", DIR);
    copy(DIR, "backup");
    feedAndCount(50);
    throng.ok("key", "revoke", "leaked", "--dir", DIR);
    throng.ok("down", "--dir", DIR);
    for (int i = 1; i <= 4; i++) {
      String data = "/nodes/storage-" + i + "/data";
      delete(DIR + data);
      copy("backup" + data, DIR + data);
    }
    for (String proxy : List.of("proxy-1", "proxy-2", "proxy-3")) {
      delete(DIR + "/nodes/" + proxy + "/data");
    }
    throng.ok("up", "--dir", DIR);
    assertThat(count(0)).isEqualTo(before);
    assertThat(throng.ok("key", "list", "--dir", DIR).out()).containsPattern("leaked .*revoked");
    assertThat(throng.ok("status", "--dir", DIR).out()).contains("throng reopen");

    throng.ok("reopen", "--after", Crowd.epoch(52), "--dir", DIR);
    Path again = Crowd.write(home, Crowd.rows(50, 53));
    assertThat(throng.run("feed", "--dir", DIR, again))
        .returns(1, Installed.Result::code)
        .extracting(Installed.Result::out)
        .asString()
        .contains("late 120");
    assertThat(feedAndCount(100).at("/mean/count").asDouble()).isEqualTo(Crowd.SIZE);
  }

  @Test
  void recoverFromALostLedgerMajority() throws Exception {
    throng.ok("up", "--dir", DIR, Crowd.NO_HOLDBACK, Crowd.NO_CARRY, "--clock", "feed");
    JsonNode before = feedAndCount(0);
    throng.ok("key", "create", "kept", "--dir", DIR);
    for (String name : List.of("proxy-1", "proxy-2", "proxy-3")) {
      throng.ok("node", "stop", name, "--dir", DIR);
    }
    delete(DIR + "/nodes/proxy-2/data");
    delete(DIR + "/nodes/proxy-3/data");
    throng.ok("node", "start", "proxy-1", "--dir", DIR);
    throng.ok("node", "start", "proxy-2", "--dir", DIR);
    assertThat(throng.ok("status", "--dir", DIR).out()).contains("NOT READY");

    throng.ok("node", "recover", "proxy-1", "--without", "proxy-3", "--dir", DIR);
    Installed.await(
        "it is ready", () -> !throng.ok("status", "--dir", DIR).out().contains("NOT READY"));
    throng.ok("node", "add", "proxy", "--dir", DIR);
    throng.ok("node", "remove", "proxy-3", "--dir", DIR);
    Path again = Crowd.write(home, Crowd.rows(0, 3));
    assertThat(throng.run("feed", "--dir", DIR, again))
        .returns(1, Installed.Result::code)
        .extracting(Installed.Result::out)
        .asString()
        .contains("late 120");
    assertThat(count(0)).isEqualTo(before);
    assertThat(feedAndCount(100).at("/mean/count").asDouble()).isEqualTo(Crowd.SIZE);
    assertThat(throng.ok("key", "list", "--dir", DIR).out()).contains("kept");
  }

  private JsonNode feedAndCount(int first) throws Exception {
    throng.ok("feed", "--dir", DIR, Crowd.write(home, Crowd.rows(first, first + 3)));
    return count(first);
  }

  private JsonNode count(int first) throws Exception {
    return throng
        .ok(
            "count",
            "--dir",
            DIR,
            Crowd.CIRCLE,
            "--json",
            "--from",
            Crowd.epoch(first),
            "--to",
            Crowd.epoch(first + 3))
        .json();
  }

  private void copy(String from, String to) throws Exception {
    Process copy = new ProcessBuilder("cp", "-Rp", from, to).directory(home.toFile()).start();
    assertThat(copy.waitFor()).isZero();
  }

  private void delete(String path) throws Exception {
    MoreFiles.deleteRecursively(home.resolve(path), RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
