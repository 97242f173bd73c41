package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Verdict;
import throng.proxy.ProxyCluster.Sent;
import throng.proxy.phones.EpochScanner;
import throng.testkit.SimCore;
import throng.testkit.SimMachine;
import throng.testkit.World;

/**
 * Proxies run for a quarter of the time. Tallies and the election take as long as they did on real
 * processes with a quarter of a core each.
 */
class BusyFailoverTest {
  private static final int PHONES = 1000;
  private static final long TALLY_MILLIS = 1100;
  private static final long ELECTION_MILLIS = 2800;

  private final ProxyCluster cluster = ProxyCluster.inRacks(1, "abcab", Long.MAX_VALUE);
  private final World world = cluster.world;
  private final Feed feed = cluster.feed("feed");

  @BeforeEach
  void runUntilAnEpochCloses() {
    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.workOn(new SimCore(world, this::cost));
      cluster.ledger.outlastPausesOf(proxy.name());
      starve(proxy);
    }
    world.runFor(10_000 - world.nowMillis() % 10_000);
    for (int epoch = 0; epoch < 2; epoch++) {
      cluster.sendCrowd(feed, PHONES, world.nowMillis());
      world.runFor(10_000);
    }
    world.runFor(cluster.parameters.graceMillis());
  }

  @Test
  void reportsAreCountedInTime() {
    assertCountedInTime();
  }

  @Test
  @ExpectedToFail("core-6: the leader's death on busy cores makes counts late")
  void soTheyAreWhenTheLeaderDiesDuringTheTally() {
    world.runFor(TALLY_MILLIS);
    cluster.ledger.holdElections(ELECTION_MILLIS);
    world.machine(cluster.ledger.leader()).crash();

    assertCountedInTime();
  }

  private void assertCountedInTime() {
    Sent last = Iterables.getLast(cluster.sent);
    world.runUntil(() -> cluster.archive.onMajority(last.epoch), 60_000);
    long took = world.nowMillis() - last.sentAt;
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(took).isLessThanOrEqualTo(15_000);
  }

  private long cost(Object result) {
    return result instanceof EpochScanner.Output scan && !scan.tallies().isEmpty()
        ? scan.shards().stream().mapToLong(EpochScanner.Scanned::phones).sum()
            * TALLY_MILLIS
            * cluster.proxies.size()
            / PHONES
        : 0;
  }

  private void starve(SimMachine<?> proxy) {
    if (!proxy.isUp()) {
      return;
    }
    if (proxy.isPaused()) {
      proxy.resume();
    } else {
      proxy.pause();
    }
    world.schedule(
        world.random().nextLong(20, 40) * (proxy.isPaused() ? 3 : 1), () -> starve(proxy));
  }
}
