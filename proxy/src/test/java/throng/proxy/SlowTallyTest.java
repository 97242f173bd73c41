package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.testkit.World;

/** One follower answers at once, but its scans take seconds, as large ones do with little CPU. */
class SlowTallyTest {
  @Test
  void aFollowerWhoseWorkIsSlowMakesNoReportLate() {
    assertThat(slowestWithWorkTimes(1000)).isLessThanOrEqualTo(15_000);
  }

  @Test
  void oneThatIsSlowByLessIsBorne() {
    assertThat(slowestWithWorkTimes(10)).isLessThanOrEqualTo(15_000);
  }

  private static long slowestWithWorkTimes(int times) {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    cluster.proxies.stream()
        .filter(each -> !each.name().equals(cluster.ledger.leader()))
        .limit(1)
        .forEach(each -> each.slowWork(times));
    for (int epoch = 0; epoch < 5; epoch++) {
      cluster.sendCrowd(feed, 1000, world.nowMillis());
      world.runFor(10_000);
    }
    cluster.finish(feed);
    return cluster.sent.stream()
        .mapToLong(each -> each.answeredAt - each.sentAt)
        .max()
        .orElseThrow();
  }
}
