package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.testkit.World;

class LateCommitTest {
  private static final int PHONES = 500;
  private static final long GRACE_MILLIS = 1000;

  /** The ledger stops at many moments of sealing, for longer than an unsealed epoch is kept. */
  @Test
  void anEpochThatCommitsLongAfterItWasCloakedStillHasItsVerdicts() {
    List<Verdict> ofStoredEpochs = new ArrayList<>();
    for (int moment = 0; moment < 120; moment += 6) {
      ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", Long.MAX_VALUE);
      World world = cluster.world;
      Feed feed = cluster.feed("feed");
      world.runFor(10_000 - world.nowMillis() % 10_000);
      long epoch = world.nowMillis() / 10_000;
      cluster.sendCrowd(feed, PHONES, world.nowMillis());
      world.runFor(10_000 + GRACE_MILLIS + moment);
      cluster.proxies.forEach(proxy -> cluster.ledger.cutOff().add(proxy.name()));
      world.runFor(500);
      boolean storedInTime = cluster.archive.hasBlocksOf(epoch);
      world.runFor(86_000);
      cluster.ledger.cutOff().clear();
      cluster.finish(feed);
      if (!storedInTime && cluster.archive.hasBlocksOf(epoch)) {
        ofStoredEpochs.addAll(cluster.totals().keySet());
      }
    }

    assertThat(ofStoredEpochs).containsOnly(Verdict.COUNTED);
  }
}
