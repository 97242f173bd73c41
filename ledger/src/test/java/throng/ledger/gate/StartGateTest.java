package throng.ledger.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.ledger.LedgerCluster.A_WHILE;
import static throng.ledger.LedgerCluster.eventually;
import static throng.ledger.LedgerCluster.throughout;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;
import throng.ledger.RecordingReplica;
import throng.ledger.log.LogPosition;
import throng.ledger.ratis.MemberClient;
import throng.ledger.ratis.RatisLedger;

class StartGateTest {
  /**
   * An entry is committed on a bare majority. One of those forgets it, and could then form a
   * majority with the members that never had it.
   */
  @ParameterizedTest(name = "{0} voters, {1} disk")
  @CsvSource({"3, old", "3, empty", "5, old", "5, empty"})
  void aForgetfulMemberCannotUndoACommit(int voters, String disk, @TempDir Path home)
      throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, voters, 0)) {
      Proxy forgetful = cluster.votersBut(cluster.leader()).get(0);
      forgetful.backUp();
      forgetful.start();
      cluster.awaitAgreement();
      Proxy leader = cluster.leader();
      List<Proxy> ignorant = cluster.votersBut(leader, forgetful).subList(0, voters / 2);
      List<Proxy> holders = new ArrayList<>(cluster.votersBut(forgetful));
      holders.removeAll(ignorant);
      holders.forEach(holder -> ignorant.forEach(other -> cluster.cut(holder, other)));
      cluster.commit(leader, "precious", 0);

      holders.forEach(cluster::isolate);
      if (disk.equals("old")) {
        forgetful.restoreBackup();
      } else {
        forgetful.wipe();
      }
      forgetful.start();
      List<Proxy> usurpers = new ArrayList<>();
      Runnable watch =
          () ->
              cluster.votersBut(leader).stream()
                  .filter(proxy -> proxy.ledger().leading())
                  .forEach(usurpers::add);
      eventually(
          () -> {
            watch.run();
            assertThat(forgetful.problems()).doesNotContain("the ledger is starting");
          });
      throughout(A_WHILE, watch);
      String waiting = forgetful.problems();

      cluster.heal();
      cluster.commit("after");
      assertThat(cluster.leader().replica().lines()).contains("precious");
      assertThat(usurpers).isEmpty();
      assertThat(waiting).contains("waits to hear from 1 of", leader.name() + " (no answer)");
      cluster.awaitAgreement();
    }
  }

  @Test
  void theSameLeaderRepairsAMemberWhoseLogWentBackwards(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      Proxy leader = cluster.leader();
      Proxy follower = cluster.votersBut(leader).get(0);
      follower.backUp();
      follower.start();
      cluster.commit("second");
      cluster.awaitAgreement();
      follower.restoreBackup();
      follower.start();
      cluster.awaitAgreement();

      cluster.outgrowLog(leader, "third");
      cluster.awaitAgreement();
      for (Proxy proxy : List.of(follower, cluster.all().get(3))) {
        proxy.wipe();
        proxy.start();
        cluster.awaitAgreement();
      }
    }
  }

  @Test
  void fourOfFiveStartAndOneRestartsWhileAnotherIsDead(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 5, 0)) {
      cluster.leader().stop();
      List<Proxy> rest = cluster.up();
      cluster.commit("with four");
      rest.get(0).wipe();
      Stopwatch atGate = Stopwatch.createStarted();
      rest.get(0).start();
      eventually(() -> assertThat(cluster.statusOf(rest.get(0)).state().open()).isTrue());
      assertThat(atGate.elapsed())
          .as("the unheard voter may be a starved candidate that has this one's forgotten vote")
          .isGreaterThanOrEqualTo(Duration.ofMillis(6400));
      cluster.awaitAgreement();

      rest.forEach(Proxy::stop);
      rest.get(1).wipe();
      cluster.start(rest);
      cluster.commit("after a cold start");
      cluster.awaitAgreement();
    }
  }

  @Test
  void aLeaderThatAStartingMemberCannotReachLosesItsTerm(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 5, 0)) {
      Proxy leader = cluster.leader();
      Proxy starter = cluster.votersBut(leader).get(0);
      Proxy witness = cluster.votersBut(leader).get(1);
      long term = cluster.statusOf(witness).last().term();
      starter.wipe();
      cluster.cut(leader, starter);
      starter.start();
      eventually(() -> assertThat(cluster.statusOf(witness).last().term()).isGreaterThan(term));
      cluster.heal();
      cluster.commit("after");
      cluster.awaitAgreement();
    }
  }

  @Test
  void aSurvivorThatNeverStoppedRecoversWithEmptyReplacements(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      Proxy survivor = cluster.leader();
      for (Proxy lost : cluster.votersBut(survivor)) {
        lost.wipe();
      }
      cluster.start(cluster.votersBut(survivor));
      eventually(() -> assertThat(survivor.problems()).contains("has no leader"));
      RatisLedger.recover(survivor.folder());
      cluster.commit("afresh");
      cluster.awaitAgreement();
      assertThat(survivor.replica().lines())
          .containsExactly("first", RecordingReplica.RECOVERED, "afresh");
    }
  }

  @ParameterizedTest(name = "{0} disks, {1} entries lost, {2} since")
  @CsvSource({"empty, 1, 6", "empty, 6, 1", "restored, 1, 6", "restored, 6, 1"})
  void aDiskOfAHistoryThatAllOthersLostIsSetAside(
      String disks, int lost, int since, @TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      for (Proxy proxy : cluster.all()) {
        proxy.backUp();
      }
      cluster.start(cluster.all());
      IntStream.range(0, lost).forEach(n -> cluster.commit("lost " + n));
      cluster.awaitAgreement();
      assertReturningDiskIsSetAside(cluster, disks.equals("empty"), since, home);
    }
  }

  @ParameterizedTest
  @CsvSource({"a recovery", "a fast clock"})
  void soIsOneWhoseTermsAreLaterThanTheirs(String cause, @TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      if (cause.equals("a recovery")) {
        cluster.all().forEach(Proxy::stop);
        RatisLedger.recover(cluster.all().get(2).folder());
        cluster.start(cluster.all());
      } else {
        long tomorrow = LogPosition.termAt(0, Instant.now().plus(Duration.ofDays(1)));
        Proxy fast = cluster.votersBut(cluster.leader()).get(0);
        try (MemberClient peers = cluster.peersOf(fast)) {
          eventually(() -> assertThat(peers.askAll(tomorrow)).hasSize(2));
        }
        eventually(() -> assertThat(cluster.statusOf(fast).last().term()).isGreaterThan(tomorrow));
      }
      cluster.commit("lost");
      cluster.awaitAgreement();
      assertReturningDiskIsSetAside(cluster, true, 1, home);
    }
  }

  @Test
  void onlyAHistoryThatMostVotersHoldIsConfirmed(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 1)) {
      Proxy listener = cluster.all().get(3);
      eventually(() -> assertThat(listener.ledger().confirm()).succeedsWithin(A_WHILE));
      long lost = cluster.statusOf(listener).last().term();
      cluster.isolate(listener);
      for (Proxy voter : cluster.votersBut()) {
        voter.wipe();
      }
      cluster.start(cluster.votersBut());
      cluster.commit("afresh");
      Proxy leader = cluster.leader();

      eventually(() -> assertThat(leader.ledger().confirm()).succeedsWithin(A_WHILE));
      assertThat(cluster.statusOf(leader).last().term()).isNotEqualTo(lost);
      assertThat(listener.ledger().confirm()).failsWithin(Duration.ofMinutes(1));
    }
  }

  /** Nobody is through its gate to tell, so it wins the election, and the others forget. */
  @Test
  void aDiskWithLaterTermsThatReturnsWhileAllAreDownDoesNotStopTheLedger(@TempDir Path home)
      throws Exception {
    try (LedgerCluster cluster = new LedgerCluster(home, 3, 0)) {
      Proxy returning = cluster.all().get(0);
      RatisLedger.recover(returning.folder());
      cluster.start(cluster.all());
      cluster.commit("after a recovery");
      cluster.awaitAgreement();
      eventually(() -> assertThat(returning.folder().resolve("recover")).doesNotExist());
      returning.backUp();
      for (Proxy proxy : cluster.all()) {
        proxy.wipe();
      }
      cluster.start(cluster.all());
      cluster.commit("on empty disks");
      cluster.all().forEach(Proxy::stop);
      cluster.writeOff();

      returning.restoreBackup();
      cluster.start(cluster.all());

      cluster.commit("after");
      cluster.awaitAgreement();
    }
  }

  /** All disks are emptied or restored; later, one member gets back the disk that it had. */
  private static void assertReturningDiskIsSetAside(
      LedgerCluster cluster, boolean emptied, int since, Path home) throws IOException {
    cluster.all().forEach(Proxy::stop);
    Proxy returning = cluster.all().get(0);
    Path kept = Files.move(returning.folder(), home.resolve("kept"));
    Files.createDirectory(returning.folder());
    for (Proxy proxy : cluster.all()) {
      if (emptied) {
        proxy.wipe();
      } else {
        proxy.restoreBackup();
      }
    }
    cluster.writeOff();
    cluster.start(cluster.all());
    IntStream.range(0, since).forEach(n -> cluster.commit("since " + n));
    cluster.awaitAgreement();

    returning.stop();
    Files.move(returning.folder(), home.resolve("replaced"));
    Files.move(kept, returning.folder());
    returning.start();
    cluster.commit("after");
    cluster.awaitAgreement();
    assertThat(returning.replica().lines())
        .contains("since 0", "after")
        .noneMatch(line -> line.startsWith("lost"));
  }

  @Test
  void aMarkIsHonouredEvenIfEveryDiskLooksWell(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      cluster.all().forEach(Proxy::stop);
      RatisLedger.recover(cluster.all().get(2).folder());
      cluster.start(cluster.all());
      cluster.commit("afresh");
      cluster.awaitAgreement();
      assertThat(cluster.leader().replica().lines())
          .containsExactly("first", RecordingReplica.RECOVERED, "afresh");
    }
  }

  @Test
  void aLostMajorityWaitsForTheOperatorAndSaysSoInTheLog(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      Proxy lost = cluster.leader();
      Proxy survivor = cluster.votersBut(lost).get(0);
      Proxy replaced = cluster.votersBut(lost).get(1);
      survivor.stop();
      cluster.outgrowLog(lost, "lost");
      lost.stop();
      replaced.wipe();
      cluster.start(List.of(survivor, replaced));
      eventually(
          () -> assertThat(survivor.problems()).contains(replaced.name() + " (has lost its log)"));
      throughout(A_WHILE, () -> assertThat(survivor.problems()).contains("waits to hear"));

      RatisLedger.recover(survivor.folder(), lost.name());
      cluster.commit("afresh");
      lost.start();
      for (Proxy proxy : cluster.all()) {
        eventually(
            () ->
                assertThat(proxy.replica().lines())
                    .containsExactly("first", RecordingReplica.RECOVERED, "afresh"));
      }
      assertThat(lost.folder().resolve("set-aside")).isDirectory();
      eventually(() -> assertThat(survivor.folder().resolve("recover")).doesNotExist());
    }
  }
}
