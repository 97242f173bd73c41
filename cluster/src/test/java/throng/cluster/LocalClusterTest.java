package throng.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cluster.folder.ClusterFolder;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.LocalPorts;
import throng.cluster.folder.PlaceDefinition;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Json;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.PartnerKey;
import throng.net.Settings;

/** What can be checked of a cluster's folder without starting its nodes. */
class LocalClusterTest {
  private static final ClusterSpec SPEC =
      ClusterSpec.of(Parameters.defaults(ClusterSpec.HALVERN, ClockSource.FEED));

  @TempDir Path dir;

  @Test
  void keepsOnlyTheHashOfThePartnerKeyInANodesFolder() throws IOException {
    try (LocalCluster cluster = LocalCluster.create(dir, SPEC)) {
      String key = cluster.partnerKey();
      assertThat(cluster.nodes()).hasSize(8);
      assertThat(cluster.node("gateway-1").folder().resolve(Settings.FILE))
          .content()
          .contains(PartnerKey.hashOf(key))
          .doesNotContain(key);
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LocalCluster.create(dir, SPEC))
        .withMessageContaining("already holds a cluster");
  }

  @Test
  void leavesAloneAProcessThatHasANodesOldPid() throws IOException {
    Process other = new ProcessBuilder("cat").start();
    try (LocalCluster cluster = LocalCluster.create(dir, SPEC)) {
      NodeProcess node = cluster.node("proxy-1");
      NodeProcess.notePid(node.folder(), other.toHandle());
      cluster.stop();
      node.kill();
      assertThat(node.running()).isFalse();
      assertThat(other.isAlive()).isTrue();
    } finally {
      other.destroy();
    }
  }

  @Test
  void namesAPortThatIsTakenAndWritesNothing() throws IOException {
    int first = LocalPorts.claim(SPEC.ports(), List.of());
    try (ServerSocket taken = new ServerSocket(first + 4, 1, InetAddress.getLoopbackAddress())) {
      assertThatIOException()
          .isThrownBy(() -> LocalCluster.create(dir, SPEC.withBasePort(first)))
          .withMessageStartingWith("proxy-1 needs port " + taken.getLocalPort());
    }
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void refusesPlacesThatOverlapFourDeep() {
    PlaceDefinition square =
        new PlaceDefinition(
            "Square", "POLYGON ((10 45, 10.01 45, 10.01 45.01, 10 45.01, 10 45))", 0);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                LocalCluster.create(
                    dir,
                    SPEC.withPlaces(Map.of("a", square, "b", square, "c", square, "d", square))))
        .withMessageContaining("overlaps");
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aFullLogReplacesTheOlderOne() throws IOException {
    NodeLog log =
        new NodeLog(Files.write(dir.resolve("log"), new byte[(int) NodeLog.MAX_BYTES + 1]));
    log.rotateIfFull();
    log.rotateIfFull();
    assertThat(log.file()).isEmptyFile();
    assertThat(dir.resolve("log.1")).hasSize(NodeLog.MAX_BYTES + 1);
  }

  @Test
  void stopsANodeThatWasRemovedFromAnotherFolder() throws Exception {
    try (LocalCluster cluster = LocalCluster.create(dir, SPEC)) {
      Path home = cluster.node("storage-4").folder();
      Process node =
          new ProcessBuilder("sh", "-c", "read line", NodeMain.class.getName(), home.toString())
              .start();
      try {
        NodeProcess.notePid(home, node.toHandle());
        List<Node> rest = new ArrayList<>(cluster.admin().knownCatalog().nodes());
        rest.removeIf(each -> each.name().equals("storage-4"));
        ClusterFolder.remember(dir, new Catalog(2, rest, List.of(), List.of(), List.of()));

        cluster.stop();

        assertThat(node.waitFor(10, TimeUnit.SECONDS)).isTrue();
      } finally {
        node.destroy();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aNewCatalogLeavesTheRestOfAnOlderReleasesSettingsAsItIs(int version) throws IOException {
    try (LocalCluster cluster = LocalCluster.create(dir, SPEC)) {
      Path file = dir.resolve("feed").resolve(Settings.FILE);
      ObjectNode old = (ObjectNode) Json.MAPPER.readTree(file.toFile());
      assertThat(old.withObject("/parameters").remove("carryMillis")).isNotNull();
      Files.write(file, Json.write(old));
      Catalog next =
          cluster.admin().knownCatalog().withVersion(2).with(CatalogPart.CLUSTER_VERSION, version);

      ClusterFolder.remember(dir, next);

      assertThat(Json.MAPPER.readTree(file.toFile()).get("parameters"))
          .isEqualTo(old.get("parameters"));
      // A feed is given only what an old one can read.
      assertThat(Settings.read(dir.resolve("feed")).catalog())
          .isEqualTo(new Catalog(2, next.nodes(), List.of(), List.of(), List.of()));
    }
  }
}
