package throng.ledger.ratis;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;

class CutLogTest {
  @Test
  void aLeaderWithACutLogRefillsAnEmptyMemberOrSetsItsLogAside(@TempDir Path home)
      throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      // Each term closes a segment, and only the newest segments stay in memory.
      for (int term = 0; term < 4; term++) {
        RenewalTest.giveLead(cluster, cluster.votersBut(cluster.leader()).get(0));
        cluster.commit("term " + term);
      }
      Proxy leader = cluster.leader();
      long term = cluster.statusOf(leader).last().term();
      Path oldest = leader.files("log_0-.*").get(0);
      byte[] whole = Files.readAllBytes(oldest);
      Files.write(oldest, Arrays.copyOf(whole, whole.length / 2));

      Proxy emptied = cluster.votersBut(leader).get(0);
      emptied.wipe();
      emptied.start();

      // An election that happens by chance also refills it, so only this term counts.
      Awaitility.await("the refill")
          .dontCatchUncaughtExceptions()
          .atMost(Duration.ofSeconds(25))
          .until(
              () ->
                  Files.exists(leader.folder().resolve("set-aside"))
                      || (emptied.replica().lines().contains("term 3")
                          && cluster.statusOf(emptied).last().term() == term));
    }
  }
}
