package throng.ledger.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.ledger.LedgerCluster.eventually;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import throng.ledger.LedgerCluster;
import throng.ledger.Proxy;
import throng.ledger.log.MemberConfiguration;
import throng.model.Node;

/** The hook is one for the whole process, and members of other tests have the same names. */
@Isolated
class SlowDiskTest {
  private static final Duration SLOW_WRITE = Duration.ofMillis(1500);

  @Test
  void listenersWithQuickDisksDoNotMakeALeaderSlow() {
    MemberConfiguration members =
        new MemberConfiguration(
            Map.of("a", "", "b", "", "c", ""), Map.of("x", "", "y", ""), Map.of());
    List<String> followers = List.of("x", "b", "y", "c");

    assertThat(RaftMember.mostVotersPass(7, followers, new long[] {8, 8, 8, 7}, members)).isFalse();
    assertThat(RaftMember.mostVotersPass(7, followers, new long[] {7, 8, 7, 8}, members)).isTrue();
  }

  @Test
  void aLeaderWhoseDiskIsSlowHandsOver(@TempDir Path home) throws Exception {
    AtomicReference<String> slow = new AtomicReference<>("");
    CodeInjectionForTesting.put(
        LedgerStateMachine.SYNC,
        (member, remote, arguments) -> {
          if (String.valueOf(member).equals(slow.get())) {
            Uninterruptibles.sleepUninterruptibly(SLOW_WRITE);
          }
          return true;
        });
    try (LedgerCluster cluster = LedgerCluster.running(home, 3, 0)) {
      List<Node> nodes = cluster.all().stream().map(proxy -> proxy.node).toList();
      cluster.all().forEach(proxy -> proxy.ledger().members(nodes));
      Proxy leader = cluster.leader();
      Proxy other = cluster.votersBut(leader).get(0);
      slow.set(leader.name());
      int[] entries = {0};

      eventually(
          () -> {
            cluster.commit(other, "entry " + entries[0]++, 0);
            assertThat(cluster.leader()).isNotSameAs(leader);
          });

      assertThat(entries[0]).as("entries until it handed over").isLessThan(10);
      slow.set("");
      cluster.awaitAgreement();
    } finally {
      CodeInjectionForTesting.remove(LedgerStateMachine.SYNC);
    }
  }
}
