package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.ledger.LedgerCluster.eventually;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;

class VoterReachTest {
  @Test
  void followersThatCannotReachEachOtherSaySoUntilTheyCan(@TempDir Path home) throws Exception {
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      List<Proxy> followers = cluster.votersBut(cluster.leader());
      Proxy one = followers.get(0);
      Proxy other = followers.get(1);

      cluster.cut(one, other);
      eventually(() -> assertThat(one.ledger().unreachableVoters()).containsExactly(other.name()));

      cluster.heal();
      eventually(
          () -> assertThat(cluster.all()).flatMap(p -> p.ledger().unreachableVoters()).isEmpty());
    }
  }
}
