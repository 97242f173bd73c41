package throng.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.io.InterruptedIOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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
  @ExpectedToFail("ops-43: adding a fifth proxy gives a vote to a fourth that is dead")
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

  private NodeAdmin nodes() {
    return new NodeAdmin(cluster.admin());
  }

  private static NodeAdmin.Newcomer newcomer(Role role) {
    return new NodeAdmin.Newcomer(role, null, "127.0.0.1", null, "", "");
  }
}
