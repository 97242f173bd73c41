package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.ledger.LedgerCluster.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;
import throng.ledger.RecordingReplica;
import throng.model.Node;
import throng.model.Revocations;
import throng.model.Role;

/**
 * A connection outlives the certificate that it was made with. Here the old certificates have a
 * name of their own, so that revoking it can stand for their expiry: one check refuses both.
 */
class RenewalTest {
  private static final String OLD = "old";

  @Test
  void aDeadLeaderIsReplacedAfterTheOldCertificatesHaveExpired(@TempDir Path home)
      throws Exception {
    try (LedgerCluster cluster = withOldCertificates(home)) {
      // Each member then has a connection to each other.
      cluster.all().forEach(proxy -> giveLead(cluster, proxy));
      renewAndExpire(cluster);
      cluster.commit("renewed");

      cluster.leader().stop();

      cluster.commit("after");
      cluster.awaitAgreement();
    }
  }

  @Test
  void aCallerThatIsRefusedForItsOldCertificateShowsTheNewOne(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = withOldCertificates(home);
        MemberClient caller = cluster.peersOf(cluster.all().get(0))) {
      eventually(() -> assertThat(caller.askAll(0)).hasSize(2));
      renewAndExpire(cluster);

      eventually(
          () ->
              assertThat(
                      caller.forward(
                          cluster.leader().name(),
                          RecordingReplica.entry("after", 0),
                          Duration.ofSeconds(10)))
                  .succeedsWithin(Duration.ofMinutes(1)));
      eventually(() -> assertThat(caller.askAll(0)).hasSize(2));
    }
  }

  private static LedgerCluster withOldCertificates(Path home) throws IOException {
    LedgerCluster cluster = new LedgerCluster(home, 3, 0);
    for (Proxy proxy : cluster.all()) {
      cluster.authority.issue(proxy.home(), OLD, Role.PROXY, proxy.node.host());
    }
    cluster.start(cluster.all());
    cluster.commit("first");
    return cluster;
  }

  /** A leader that drains hands the lead to one that does not. */
  static void giveLead(LedgerCluster cluster, Proxy heir) {
    List<Node> nodes =
        cluster.all().stream()
            .map(proxy -> proxy.node)
            .map(
                node ->
                    new Node(
                        node.name(),
                        node.role(),
                        node.host(),
                        node.port(),
                        "",
                        true,
                        !node.equals(heir.node)))
            .toList();
    cluster.all().forEach(proxy -> proxy.ledger().members(nodes));
    eventually(() -> assertThat(heir.ledger().leading()).isTrue());
  }

  private static void renewAndExpire(LedgerCluster cluster) {
    for (Proxy proxy : cluster.all()) {
      Instant old = proxy.credentials.expiry();
      eventually(
          () -> {
            cluster.authority.issue(proxy.home(), proxy.name(), Role.PROXY, proxy.node.host());
            assertThat(proxy.credentials.expiry()).isAfter(old);
          });
    }
    cluster
        .all()
        .forEach(proxy -> proxy.credentials.setRevoked(new Revocations(Set.of(OLD), Set.of())));
  }
}
