package throng.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.ledger.LedgerCluster.A_WHILE;
import static throng.ledger.LedgerCluster.eventually;
import static throng.ledger.LedgerCluster.throughout;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.ledger.log.MemberConfiguration;
import throng.ledger.ratis.RatisLedger;
import throng.model.Catalog;
import throng.model.Node;
import throng.model.Revocations;

class MembershipTest {
  @Test
  void growsFromThreeVotersToFiveAndAListener(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      cluster.outgrowLog(cluster.leader(), "history");
      List<Node> nodes = IntStream.range(0, 6).mapToObj(i -> cluster.node(i, i < 5)).toList();
      Proxy voter = cluster.add(nodes.get(4), nodes);
      Proxy listener = cluster.add(nodes.get(5), nodes);
      cluster.start(List.of(voter, listener));
      eventually(() -> assertThat(voter.problems()).contains("is not a member"));
      changeMembers(cluster, nodes);

      // Its settings name three voters, of which one is now down, and its disk names nobody.
      cluster.all().get(0).stop();
      cluster.all().get(1).wipe();
      cluster.all().get(1).start();
      cluster.awaitAgreement();

      // Only the new voters make a majority now.
      cluster.all().get(2).stop();
      cluster.commit(listener, "with the new majority", 0);
      cluster.awaitAgreement();
    }
  }

  @Test
  void aLeaderDrainsAndIsReplaced(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy leaver = cluster.leader();
      Node old = leaver.node;
      List<Node> nodes = new ArrayList<>();
      cluster.votersBut(leaver).forEach(proxy -> nodes.add(proxy.node));
      nodes.add(new Node(old.name(), old.role(), old.host(), old.port(), "", true, true));
      cluster.up().forEach(proxy -> proxy.ledger().members(nodes));
      eventually(() -> assertThat(cluster.leader()).isNotSameAs(leaver));

      nodes.set(2, cluster.node(3, true));
      cluster.up().forEach(proxy -> proxy.ledger().members(nodes));
      throughout(A_WHILE, () -> assertThat(cluster.statusOf(leaver).roster().voters()).hasSize(3));
      assertThat(cluster.leader().ledger().voters()).contains(old.name());
      cluster.add(nodes.get(2), nodes).start();
      cluster.up().forEach(proxy -> proxy.ledger().members(nodes));
      eventually(() -> assertThat(leaver.problems()).isNotEmpty());
      leaver.stop();
      changeMembers(cluster, nodes);
      eventually(() -> assertThat(cluster.leader().ledger().voters()).doesNotContain(old.name()));

      cluster.up().get(0).stop();
      cluster.commit("with the replacement");
      cluster.awaitAgreement();
    }
  }

  @Test
  void aLedgerWhoseVotersWereRevokedCanBeRecovered(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 2)) {
      cluster.all().forEach(Proxy::stop);
      List<Proxy> rest = cluster.all().subList(2, 5);
      List<Node> nodes = IntStream.range(2, 5).mapToObj(i -> cluster.node(i, true)).toList();
      Catalog without = new Catalog(2, nodes, List.of(), List.of(), List.of("p0", "p1"));
      rest.forEach(proxy -> proxy.resettle(without));
      cluster.writeOff();
      cluster.start(rest);

      RatisLedger.recover(rest.get(0).folder());

      cluster.commit("afresh");
      cluster.awaitAgreement();
    }
  }

  @Test
  void emptyDisksWaitForNoVoterThatStorageShowsRemoved(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = new LedgerCluster(home, 3, 1)) {
      List<Proxy> rest = cluster.all().subList(1, 4);
      List<Node> nodes = IntStream.range(1, 4).mapToObj(i -> cluster.node(i, true)).toList();
      cluster.start(rest);

      for (Proxy proxy : rest) {
        proxy.credentials.setRevoked(
            Revocations.of(new Catalog(2, nodes, List.of(), List.of(), List.of("p0"))));
        proxy.ledger().hearOf(nodes);
      }

      cluster.commit("afresh");
      cluster.awaitAgreement();
    }
  }

  @Test
  void aVoterAndAListenerSwapRoles(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      int demoted = cluster.all().indexOf(cluster.leader());
      changeMembers(
          cluster, IntStream.range(0, 4).mapToObj(i -> cluster.node(i, i != demoted)).toList());
      cluster.leader().stop();
      cluster.commit(cluster.all().get(demoted), "through the new listener", 0);
      cluster.awaitAgreement();
    }
  }

  /**
   * Ratis can deadlock as it promotes a listener whose timer runs; see {@link
   * throng.ledger.ratis.ListenerPromotionFix}.
   */
  @Test
  void aListenerHasNoElectionTimerUntilItIsPromoted(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      // Threads are told apart by name, and other tests run beside this one.
      String name = "promoted";
      Node spare = cluster.node(3, false);
      List<Node> nodes = new ArrayList<>(cluster.all().stream().map(proxy -> proxy.node).toList());
      nodes.add(new Node(name, spare.role(), spare.host(), spare.port(), "", false, false));
      cluster.add(nodes.get(3), nodes).start();
      changeMembers(cluster, nodes);
      eventually(() -> assertThat(electionTimers(name)).isEmpty());

      nodes.set(3, new Node(name, spare.role(), spare.host(), spare.port(), "", true, false));
      changeMembers(cluster, nodes);
      eventually(() -> assertThat(electionTimers(name)).hasSize(1));
    }
  }

  private static List<String> electionTimers(String member) {
    return Thread.getAllStackTraces().keySet().stream()
        .map(Thread::getName)
        .filter(name -> name.startsWith(member + "@") && name.endsWith("-FollowerState"))
        .toList();
  }

  static void changeMembers(LedgerCluster cluster, List<Node> nodes) {
    cluster.up().forEach(proxy -> proxy.ledger().members(nodes));
    for (Proxy proxy : cluster.up()) {
      eventually(
          () ->
              assertThat(cluster.statusOf(proxy).roster())
                  .isEqualTo(MemberConfiguration.of(nodes)));
    }
    cluster.commit("members changed to " + MemberConfiguration.of(nodes).voters().keySet());
    cluster.awaitAgreement();
  }
}
