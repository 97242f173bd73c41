package throng.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.ledger.LedgerCluster.eventually;

import com.google.common.collect.Lists;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.ledger.ratis.RatisLedger;
import throng.model.Catalog;
import throng.model.Node;

/** A recovery goes on from the newest log that is left, whoever has it. */
class RecoveryTest {
  @ParameterizedTest(name = "asked of p{0}, the survivor restarts: {1}")
  @CsvSource({"1, false", "3, false", "1, true"})
  void aSurvivorThatTheOthersSettingsDoNotNameKeepsItsLog(
      int asked, boolean restarts, @TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      List<Node> added = IntStream.range(0, 4).mapToObj(i -> cluster.node(i, i < 3)).toList();
      Proxy survivor = cluster.add(added.get(3), added);
      survivor.start();
      MembershipTest.changeMembers(cluster, added);
      cluster.all().get(0).stop();
      MembershipTest.changeMembers(
          cluster, IntStream.range(1, 4).mapToObj(i -> cluster.node(i, true)).toList());

      List<Proxy> lost = cluster.all().subList(1, 3);
      for (Proxy proxy : lost) {
        proxy.wipe();
      }
      if (restarts) {
        survivor.stop();
        survivor.start();
      }
      cluster.start(lost);
      eventually(() -> assertThat(survivor.problems()).isNotEmpty());
      RatisLedger.recover(Files.createDirectories(cluster.all().get(asked).folder()));

      assertNothingLost(cluster, survivor);
    }
  }

  @ParameterizedTest(name = "a voter has an older log: {0}, the listener restarts: {1}")
  @CsvSource({"false, false", "true, true"})
  void soDoesOneThatHasNoVote(boolean older, boolean restarts, @TempDir Path home)
      throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      Proxy voter = cluster.all().get(0);
      Proxy listener = cluster.all().get(3);
      voter.backUp();
      cluster.outgrowLog(cluster.leader(), "later");
      cluster.commit("last");
      cluster.awaitAgreement();

      for (Proxy lost : cluster.votersBut()) {
        lost.wipe();
      }
      if (older) {
        Files.move(voter.home().resolve("backup"), voter.folder());
      }
      if (restarts) {
        listener.stop();
        listener.start();
      }
      cluster.start(cluster.votersBut());
      eventually(() -> assertThat(voter.problems()).contains("throng node recover"));
      RatisLedger.recover(voter.folder());

      assertNothingLost(cluster, listener);
    }
  }

  @Test
  void andOneThatFallsSilentForAMoment(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      Proxy listener = cluster.all().get(3);
      cluster.awaitAgreement();
      for (Proxy lost : cluster.votersBut()) {
        lost.wipe();
      }
      cluster.start(cluster.votersBut());
      eventually(
          () ->
              assertThat(cluster.votersBut())
                  .allMatch(lost -> lost.problems().contains("throng node recover")));

      listener.stop();
      RatisLedger.recover(cluster.all().get(0).folder());
      Thread.sleep(4000);
      listener.start();

      assertNothingLost(cluster, listener);
    }
  }

  @Test
  void andOneThatIsSlowerToStartThanTheEmptyVoters(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy survivor = cluster.leader();
      survivor.stop();
      List<Proxy> lost = cluster.votersBut(survivor);
      for (Proxy proxy : lost) {
        proxy.wipe();
      }
      RatisLedger.recover(Files.createDirectories(lost.get(0).folder()));
      cluster.start(lost);
      eventually(
          () ->
              assertThat(lost)
                  .map(Proxy::problems)
                  .allMatch(said -> said.isEmpty() || said.contains("--without")));
      survivor.start();

      assertNothingLost(cluster, survivor);
    }
  }

  @Test
  void andOneWhoseOtherVotersHaveSinceBeenRevoked(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 2)) {
      // The listeners stop first, so that no election gives them a newer log than p2's.
      Lists.reverse(cluster.all()).forEach(Proxy::stop);
      List<Proxy> rest = cluster.all().subList(2, 5);
      List<Node> nodes = IntStream.range(2, 5).mapToObj(i -> cluster.node(i, true)).toList();
      Catalog without = new Catalog(2, nodes, List.of(), List.of(), List.of("p0", "p1"));
      rest.forEach(proxy -> proxy.resettle(without));
      cluster.start(rest);
      RatisLedger.recover(rest.get(0).folder());

      assertNothingLost(cluster, rest.get(0));
    }
  }

  @Test
  void evenIfItHasASnapshotAndNoVote(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 3)) {
      cluster.outgrowLog(cluster.leader(), "later");
      cluster.awaitAgreement();
      cluster.all().forEach(Proxy::stop);
      List<Proxy> rest = cluster.all().subList(2, 6);
      List<Node> nodes = IntStream.range(2, 6).mapToObj(i -> cluster.node(i, i < 5)).toList();
      Catalog without = new Catalog(2, nodes, List.of(), List.of(), List.of("p0", "p1"));
      rest.forEach(proxy -> proxy.resettle(without));
      for (Proxy lost : rest.subList(0, 3)) {
        lost.wipe();
      }
      cluster.start(rest);
      RatisLedger.recover(rest.get(1).folder());

      assertNothingLost(cluster, rest.get(3));
    }
  }

  private static void assertNothingLost(LedgerCluster cluster, Proxy survivor) {
    cluster.commit("afresh");
    assertThat(cluster.leader().replica().lines()).contains("first", RecordingReplica.RECOVERED);
    cluster.awaitAgreement();
    assertThat(survivor.folder().resolve("set-aside")).doesNotExist();
  }
}
