package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.ledger.LedgerCluster.eventually;
import static throng.ledger.LedgerCluster.throughout;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;

/** The hook is one for the whole process. */
@Isolated
class ElectionTimeoutTest {
  @Test
  void onePauseStretchesNothingAndStarvationOnlyWhileItLasts() {
    ElectionTimeout timeout = new ElectionTimeout();
    timeout.woke(Duration.ofMinutes(1));
    assertThat(timeout.shortest()).hasMillis(400);

    IntStream.range(0, 100).forEach(tick -> timeout.woke(Duration.ofSeconds(1)));
    assertThat(timeout.shortest()).hasMillis(3200);

    IntStream.range(0, 120).forEach(tick -> timeout.woke(Duration.ZERO));
    assertThat(timeout.shortest()).hasMillis(400);
  }

  @Test
  void starvedMembersKeepTheirLeaderThroughASilence(@TempDir Path home) throws Exception {
    Multiset<Object> wakes = ConcurrentHashMultiset.create();
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      CodeInjectionForTesting.put(
          RatisLedger.WAKE,
          (member, remote, arguments) -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(800));
            return wakes.add(member);
          });
      eventually(() -> assertThat(cluster.all()).allMatch(each -> wakes.count(each.name()) > 10));

      Proxy leader = cluster.leader();
      cluster.all().forEach(cluster::isolate);
      throughout(Duration.ofSeconds(2), () -> assertThat(leader.ledger().leading()).isTrue());

      cluster.heal();
      cluster.commit("after");
      cluster.awaitAgreement();
    } finally {
      CodeInjectionForTesting.remove(RatisLedger.WAKE);
    }
  }
}
