package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.ledger.LedgerCluster.eventually;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;
import throng.testkit.Certificates;

class ExpiredLeaderTest {
  @Test
  void aLeaderWhoseCertificateExpiresIsReplaced(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = new LedgerCluster(home, 3, 0)) {
      Proxy expiring = cluster.all().get(0);
      Instant expiry = Instant.now().plusSeconds(40);
      Certificates.expireAt(home.resolve("authority"), expiring.home(), expiry);
      cluster.start(cluster.all());
      cluster.commit("first");
      RenewalTest.giveLead(cluster, expiring);
      cluster.commit("before");

      Thread.sleep(Math.max(0, Duration.between(Instant.now(), expiry).toMillis()));

      eventually(
          () ->
              assertThat(cluster.votersBut(expiring)).anyMatch(other -> other.ledger().leading()));
      cluster.commit(cluster.all().get(1), "after", 0);
    }
  }
}
