package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;

class LedgerScrubTest {
  @TempDir Path home;

  @ParameterizedTest
  @CsvSource({
    "log_0-.*, true, false",
    "log_0-.*, false, true",
    "log_inprogress_.*, false, false",
    "snapshot\\.[0-9_]+, true, false",
    "raft-meta, false, true"
  })
  void aDamagedOrMissingFileIsFoundAndMended(String name, boolean onLeader, boolean deleted)
      throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      RenewalTest.giveLead(cluster, cluster.votersBut(cluster.leader()).get(0));
      Proxy leader = cluster.leader();
      if (name.startsWith("snapshot")) {
        cluster.outgrowLog(leader, "large");
      }
      cluster.commit("before");
      cluster.awaitAgreement();
      Proxy member = onLeader ? leader : cluster.votersBut(leader).get(0);
      assertThat(member.files(name)).isNotEmpty();
      for (Path file : member.files(name)) {
        if (deleted) {
          Files.delete(file);
        } else {
          byte[] bytes = Files.readAllBytes(file);
          bytes[12] ^= 1;
          Files.write(file, bytes, StandardOpenOption.WRITE);
        }
      }

      assertThat(member.ledger().scrub().join()).get().asString().contains("damaged");

      cluster.commit("after");
      cluster.awaitAgreement();
      assertThat(member.ledger().scrub().join()).isEmpty();
    }
  }

  @Test
  void aDamagedMemberStaysWhileTheLedgerNeedsIt() throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      RenewalTest.giveLead(cluster, cluster.votersBut(cluster.leader()).get(0));
      cluster.commit("before");
      cluster.awaitAgreement();
      List<Proxy> followers = cluster.votersBut(cluster.leader());
      followers.get(0).stop();
      Proxy needed = followers.get(1);
      Files.delete(needed.files("log_0-.*").get(0));

      assertThat(needed.ledger().scrub().join()).isPresent();

      LedgerCluster.throughout(
          LedgerCluster.A_WHILE,
          () -> assertThat(needed.folder().resolve("set-aside")).doesNotExist());
      cluster.commit("after");
    }
  }

  @Test
  void aTermThatIsSavedButNotYetInForceIsNoDamage() throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      cluster.commit("before");
      cluster.awaitAgreement();
      Proxy follower = cluster.votersBut(cluster.leader()).get(0);
      Files.writeString(
          follower.files("raft-meta").get(0), "term=" + Long.MAX_VALUE + "\nvotedFor=\n");

      assertThat(follower.ledger().scrub().join()).isEmpty();
    }
  }

  @Test
  void soundFilesPassWhileEntriesSnapshotsAndLeadersComeAndGo() throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      CompletableFuture<Void> over = new CompletableFuture<>();
      CompletableFuture<Integer> scrubs =
          CompletableFuture.supplyAsync(
              () -> {
                int rounds = 0;
                for (; !over.isDone(); rounds++) {
                  cluster.all().forEach(each -> assertThat(each.ledger().scrub().join()).isEmpty());
                }
                return rounds;
              },
              task -> new Thread(task).start());
      try {
        for (int term = 0; term < 2; term++) {
          cluster.outgrowLog(cluster.leader(), "term " + term);
          RenewalTest.giveLead(cluster, cluster.votersBut(cluster.leader()).get(0));
        }
      } finally {
        over.complete(null);
      }

      assertThat(scrubs.join()).isPositive();
    }
  }
}
