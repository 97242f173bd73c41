package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.cluster.NodeAdmin;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Role;

/** Node commands beside a dead node, and after they were cut short. */
class NodeChangesTest extends StubbedCluster {
  @Test
  void drainingGivesNoVoteToADeadProxy() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3");
    nodes().add(cluster.folder(), newcomer(Role.PROXY));

    nodes().drain("proxy-1", line -> {});

    assertThat(catalog.nodes())
        .filteredOn(Node::voter)
        .extracting(Node::name)
        .containsExactly("proxy-1", "proxy-2", "proxy-3");
  }

  @Test
  void aDrainThatWaitsForAStoppedReplaySaysSoAndForceEndsTheWait() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3");
    run(nodes().add(cluster.folder(), newcomer(Role.PROXY)).name());
    drains = false;
    List<String> said = new ArrayList<>();

    nodes()
        .drain(
            "proxy-2",
            line -> {
              said.add(line);
              drains = line.contains("feed") || said.size() > 6;
            });
    assertThat(said.get(0)).isEqualTo("proxy-2 is draining");
    assertThat(said).last().asString().contains("run the feed to its end", "--force");

    drains = false;
    nodes().remove("proxy-2", true, line -> {});
    assertThat(catalog.node("proxy-2")).isEmpty();
  }

  @Test
  void addingGivesNoVoteToADeadProxy() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3");
    Node dead = nodes().add(cluster.folder(), newcomer(Role.PROXY));

    nodes().add(cluster.folder(), newcomer(Role.PROXY));

    assertThat(catalog.nodes())
        .filteredOn(Node::voter)
        .extracting(Node::name)
        .doesNotContain(dead.name());
  }

  @Test
  void aRunningServerIsNotRemovedBesideADeadOneWithoutForce() throws IOException {
    run("proxy-1", "proxy-2", "storage-1", "storage-3", "storage-4");
    nodes().add(cluster.folder(), newcomer(Role.STORAGE));
    run("storage-5");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> nodes().remove("storage-1", false, line -> {}))
        .withMessageContainingAll("storage-2 does not answer", "--force");
    assertThat(catalog.nodes()).noneMatch(Node::draining);
  }

  @Test
  void aRemovalCanBeRunAgainFromItsLastStep() throws IOException {
    run("proxy-1", "proxy-2", "gateway-2");
    cluster.removeNode("gateway-1", false, line -> {});
    Catalog removed = catalog;

    cluster.removeNode("gateway-1", false, line -> {});
    nodes().remove("gateway-1", false, line -> {});

    assertThat(catalog).isEqualTo(removed);
  }

  @Test
  void anAddThatEndedBeforeItsNodeRanIsFinishedAndOnlyThenAddsAnother() throws IOException {
    run("proxy-1", "proxy-2");
    NodeAdmin.Newcomer gateway = newcomer(Role.GATEWAY);
    assertThatIOException()
        .isThrownBy(
            () ->
                nodes()
                    .add(
                        cluster.folder(),
                        gateway,
                        node -> {
                          throw new InterruptedIOException();
                        }));

    assertThat(nodes().add(cluster.folder(), gateway).name()).isEqualTo("gateway-3");
    assertThat(nodes().add(cluster.folder(), gateway).name()).isEqualTo("gateway-4");
  }

  @Test
  void twoProxiesThatWereAddedBeforeEitherRanGetTheirVotesOnceBothDo() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3");
    nodes().add(cluster.folder(), newcomer(Role.PROXY));
    nodes().add(cluster.folder(), newcomer(Role.PROXY));
    run("proxy-4");
    nodes().settle(line -> {});
    assertThat(catalog.nodes()).filteredOn(Node::voter).hasSize(3);

    run("proxy-5");
    nodes().settle(line -> {});

    assertThat(catalog.nodes()).filteredOn(Node::voter).hasSize(5);
  }

  @Test
  void aVoterThatARestoreBroughtBackIsRemovedAgain() throws IOException {
    run("proxy-1", "proxy-2", "proxy-3");
    nodes().add(cluster.folder(), newcomer(Role.PROXY));
    run("proxy-4");
    Catalog restored = catalog;
    nodes().remove("proxy-2", false, line -> {});
    catalog = restored.withVersion(20);

    assertThat(cluster.admin().status().troubles())
        .anyMatch(line -> line.contains("throng node remove proxy-2"));
    try (AdminClient later = AdminClient.open(dir)) {
      later.status();
      new NodeAdmin(later).settle(line -> {});
    }

    assertThat(catalog.revoked()).containsExactly("proxy-2");
    assertThat(catalog.nodes(Role.PROXY)).hasSize(3).allMatch(Node::voter);
  }

  @Test
  void soIsAServerButOnlyOnceTheOthersRun() throws IOException {
    run("proxy-1", "proxy-2", "storage-1", "storage-2", "storage-3");
    nodes().add(cluster.folder(), newcomer(Role.STORAGE));
    Catalog restored = catalog;
    nodes().remove("storage-5", true, line -> {});
    catalog = restored;

    cluster.admin().status();
    nodes().settle(line -> {});
    assertThat(catalog.revoked()).isEmpty();

    run("storage-4");
    nodes().settle(line -> {});
    assertThat(catalog.revoked()).containsExactly("storage-5");
  }

  private NodeAdmin nodes() {
    return new NodeAdmin(cluster.admin());
  }

  private static NodeAdmin.Newcomer newcomer(Role role) {
    return new NodeAdmin.Newcomer(role, null, "127.0.0.1", null, "", "");
  }
}
