package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import throng.client.Feed;
import throng.client.Verdict;
import throng.cluster.LaunchOptions;
import throng.cluster.LocalCluster;
import throng.cluster.NodeAdmin;
import throng.cluster.NodeProcess;
import throng.cluster.admin.StopCheck;
import throng.cluster.backup.Restore;
import throng.cluster.folder.Addresses;
import throng.cluster.partner.GatewayClient;
import throng.model.Build;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Role;

/**
 * Upgrades a loaded cluster to a mock of the next release, one node at a time. The feed stays on
 * this release throughout. {@code checker/record} has a longer run.
 */
class MixedReleasesIT {
  private static final String DIR = "cluster";
  private static final int NEXT = Build.newestVersion() + 1;
  private static final String TOO_OLD = "the cluster has version " + NEXT;
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path home;

  private Installed earlier;
  private Installed later;
  private LaunchOptions onLater;
  private LocalCluster cluster;
  private List<NodeProcess> nodes;
  private SteadyUsers users;

  @BeforeEach
  void up() throws Exception {
    earlier = new Installed(home);
    later = earlier.laterRelease(home.resolve("later"));
    onLater = new LaunchOptions(List.of(), List.of(home.resolve("later/lib/throng-cli.jar")));
    Path square = Files.writeString(home.resolve("square.json"), Crowd.SQUARE);
    earlier.ok("up", "--dir", DIR, "--gateways=2", "--epoch=2s", "--carry=12s", "--places", square);
    cluster = LocalCluster.open(home.resolve(DIR));
    cluster.tether();
    nodes = cluster.nodes();
    users = new SteadyUsers(cluster);
  }

  @AfterEach
  void down() throws Exception {
    users.close();
    cluster.close();
    later.ok("down", "--dir", DIR);
  }

  @Test
  void nodesGoThereAndBackUnderLoadUntilTheUpgradeIsFinished() throws Exception {
    Installed.await("a count", () -> users.verdicts.contains(Verdict.COUNTED));
    Installed.await("a whole count", () -> users.countNewest().get("complete").asBoolean());
    Instant from = Instant.parse(users.countNewest().get("from").asText());
    users.verdicts.clear();
    users.startAsking();

    for (NodeProcess node : nodes) {
      restart(node, onLater);
    }
    assertThat(earlier.ok("status", "--dir", DIR).out())
        .contains("-later", "ready for " + NEXT, "until 'throng upgrade finish'");
    assertThat(earlier.refused("upgrade", "finish", "--dir", DIR)).contains("-later, which works");
    later.ok("key", "create", "--dir", DIR, "meanwhile");

    List<NodeProcess> oneOfEach =
        List.of(cluster.node("proxy-1"), cluster.node("storage-1"), cluster.node("gateway-1"));
    for (NodeProcess node : oneOfEach) {
      restart(node, LaunchOptions.USUAL);
    }
    assertThat(later.refused("upgrade", "finish", "--dir", DIR))
        .contains("proxy-1 runs", "storage-1 runs", "gateway-1 runs")
        .doesNotContain("proxy-2");
    for (NodeProcess node : oneOfEach) {
      restart(node, onLater);
    }

    assertThat(later.ok("upgrade", "finish", "--dir", DIR).out()).contains("to " + NEXT);
    assertThat(later.nodes(DIR)).allMatch(node -> node.get("cluster_version").asInt() == NEXT);
    assertThat(earlier.refused("status", "--dir", DIR)).contains(TOO_OLD);
    later.ok("node", "ok-to-stop", "proxy-1", "--dir", DIR);
    int asked = users.answers.size();
    Installed.await("epochs of the new version", () -> users.answers.size() > asked + 2);
    users.stop();

    nothingWasLostSince(from);
    Feed.connect(cluster.feedFolder(), (tag, epoch, verdict, sent, at) -> {}).close();
    later.ok("backup", "backup", "--dir", DIR);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Restore(cluster.admin(), home.resolve("backup"), progress -> {}))
        .withMessageContaining(TOO_OLD);
    for (NodeProcess node : oneOfEach) {
      cannotGoBack(node);
    }
  }

  /** As docs/guides/upgrade.md has it. */
  private void restart(NodeProcess node, LaunchOptions release) throws IOException {
    NodeAdmin admin = new NodeAdmin(cluster.admin());
    boolean gateway = node.node().role() == Role.GATEWAY;
    if (gateway) {
      admin.drain(node.name(), progress -> {});
      NodeProcess other = cluster.node(node.name().endsWith("1") ? "gateway-2" : "gateway-1");
      users.use(new GatewayClient(Addresses.url(other.node()), cluster.partnerKey()));
    }
    StopCheck.await(cluster.admin(), node.name(), PATIENCE, progress -> {});
    node.stop();
    Files.write(earlierSettings(node), Files.readAllBytes(node.folder().resolve("settings.json")));
    cluster.launch(any -> release);
    cluster.startNode(node.name(), progress -> {});
    if (gateway) {
      admin.resume(node.name());
    }
  }

  private void nothingWasLostSince(Instant from) throws Exception {
    assertThat(users.verdicts.elementSet())
        .contains(Verdict.COUNTED)
        .isSubsetOf(Verdict.COUNTED, Verdict.DUPLICATE);
    Epochs epochs = cluster.parameters().epochs();
    Instant to =
        users.answers.keySet().stream().map(Instant::parse).max(Instant::compareTo).orElseThrow();
    for (long epoch = epochs.at(from.toEpochMilli()); epochs.start(epoch).isBefore(to); epoch++) {
      String start = epochs.start(epoch).toString();
      JsonNode answer = users.count(start);
      assertThat(answer.at("/people/count").asInt()).as("%s", answer).isEqualTo(SteadyUsers.PHONES);
      assertThat(answer.get("complete").asBoolean()).as("%s", answer).isTrue();
      assertThat(users.answers.getOrDefault(start, answer).get("people"))
          .isEqualTo(answer.get("people"));
    }
    // Proxies that lose any visitors remember them only from a later time.
    List<List<String>> rows =
        later
            .ok("dump", "--dir", DIR, "--places", "--from", from, "--to", to)
            .out()
            .lines()
            .map(Splitter.on(',')::splitToList)
            .toList();
    int memory = rows.get(0).indexOf("memory_from");
    assertThat(rows.stream().skip(1).map(row -> row.get(memory)).distinct()).hasSize(1);
  }

  /** A node on another machine keeps its old settings, so its disk or its peers must tell it. */
  private void cannotGoBack(NodeProcess node) throws Exception {
    node.stop();
    Files.write(node.folder().resolve("settings.json"), Files.readAllBytes(earlierSettings(node)));
    Map<Path, Digest> before = files(node.data());
    assertThat(earlier.refused("serve", "--dir", node.folder())).contains("data: " + TOO_OLD);
    assertThat(files(node.data())).isEqualTo(before);

    Files.move(node.data(), home.resolve(node.name() + ".data"));
    assertThat(earlier.refused("serve", "--dir", node.folder())).contains("since " + TOO_OLD);
  }

  private Path earlierSettings(NodeProcess node) {
    return home.resolve(node.name() + ".json");
  }

  private static Map<Path, Digest> files(Path folder) throws IOException {
    Map<Path, Digest> files = new TreeMap<>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(folder)) {
      if (Files.isRegularFile(file)) {
        files.put(file, Digest.of(Files.readAllBytes(file)));
      }
    }
    return files;
  }
}
