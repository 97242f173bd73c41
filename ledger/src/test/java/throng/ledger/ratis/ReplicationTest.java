package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.ledger.LedgerCluster.eventually;
import static throng.ledger.LedgerCluster.throughout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.ledger.Ledger;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;
import throng.ledger.RecordingReplica;

class ReplicationTest {
  @Test
  void anyMemberAppendsAndAllApplyTheSameLog(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      List<CompletableFuture<Void>> appends = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        appends.add(
            cluster.all().get(i % 4).ledger().append(RecordingReplica.entry("entry " + i, i)));
      }
      appends.forEach(CompletableFuture::join);
      cluster.commit("last");
      cluster.awaitAgreement();
      assertThat(cluster.leader().replica().lines()).hasSize(42);
    }
  }

  @Test
  void anotherLeadsWhenTheLeaderIsPausedOrStopped(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy paused = cluster.leader();
      cluster.isolate(paused);
      CompletableFuture<Void> stuck = paused.ledger().append(RecordingReplica.entry("stuck", 0));
      cluster.commit(cluster.votersBut(paused).get(0), "during the pause", 0);
      assertThatThrownBy(stuck::join).hasMessageContaining("did not take an entry");
      eventually(() -> assertThat(paused.problems()).contains("has no leader"));
      cluster.heal();
      cluster.awaitAgreement();

      cluster.leader().stop();
      cluster.commit("after the stop");
      cluster.awaitAgreement();
      assertThat(cluster.leader().replica().lines()).doesNotContain("stuck");
    }
  }

  @Test
  void aLeaderStandsAsideWhenAsked(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy leader = cluster.leader();
      leader.ledger().members(cluster.all().stream().map(proxy -> proxy.node).toList());
      leader.ledger().standAside();
      eventually(() -> assertThat(cluster.leader()).isNotEqualTo(leader));
    }
  }

  @Test
  void theLargestEntrySurvivesARestartOfEveryone(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy follower = cluster.votersBut(cluster.leader()).get(0);
      cluster.commit(follower, "big", Ledger.MAX_ENTRY_BYTES - 4);
      assertThatThrownBy(follower.ledger().append(new byte[Ledger.MAX_ENTRY_BYTES + 1])::join)
          .hasMessageContaining("over the ledger's limit");
      cluster.commit("small");
      for (Proxy proxy : cluster.all()) {
        eventually(() -> assertThat(proxy.logStart()).as("purged").isPositive());
      }
      cluster.all().forEach(Proxy::stop);
      cluster.start(cluster.all());
      cluster.awaitAgreement();
    }
  }

  @Test
  void aFollowerThatWasPausedPastTheLogGetsASnapshot(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      for (int round = 0; round < Integer.getInteger("rounds", 2); round++) {
        Proxy leader = cluster.leader();
        Proxy follower = cluster.votersBut(leader).get(0);
        int restores = follower.replica().restores();
        cluster.isolate(follower);
        cluster.commit(leader, "in flight " + round, 300_000);
        cluster.outgrowLog(leader, "round " + round);
        cluster.heal();
        cluster.commit(leader, "beside the snapshot " + round, 300_000);
        cluster.awaitAgreement();
        assertThat(follower.replica().restores()).isGreaterThan(restores);
      }
    }
  }

  /** The leader would notice the damage, and stop, if it read its snapshot to send it. */
  @Test
  void noSnapshotIsSentToAFollowerWhileItIsDown(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy leader = cluster.leader();
      Proxy follower = cluster.votersBut(leader).get(0);
      follower.stop();
      throughout(LogReplicator.SILENCE, () -> assertThat(leader.problems()).isEmpty());
      cluster.outgrowLog(leader, "missed");
      throughout(Duration.ofSeconds(1), () -> assertThat(leader.problems()).isEmpty());

      Path snapshot = leader.files("snapshot\\..*").get(0);
      byte[] whole = Files.readAllBytes(snapshot);
      Files.write(snapshot, new byte[whole.length]);
      throughout(LedgerCluster.A_WHILE, () -> assertThat(leader.problems()).isEmpty());

      Files.write(snapshot, whole);
      follower.start();
      cluster.awaitAgreement();
    }
  }

  @Test
  void aReplicaThatThrowsHaltsItsMemberAndKeepsItsFiles(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy leader = cluster.leader();
      CompletableFuture<Void> poison =
          leader.ledger().append(RecordingReplica.entry(RecordingReplica.POISON, 0));
      assertThatThrownBy(poison::join).hasCauseInstanceOf(IOException.class);
      eventually(() -> assertThat(leader.problems()).contains("the replica has a bug"));
      assertThat(leader.ledger().leading()).isFalse();
      assertThat(leader.files("log_.*")).isNotEmpty();
    }
  }
}
