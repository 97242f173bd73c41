package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Verdict;
import throng.testkit.SimMachine;
import throng.testkit.World;

class RulingsThroughRestartsTest {
  @Test
  @ExpectedToFail(
      value =
          "core-18: the proxies are well while rulings have one holder, so a rolling restart loses them",
      withExceptions = AssertionError.class)
  void aFeedThatAsksWithinAMinuteGetsItsVerdicts() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 1000, world.nowMillis());
    world.runFor(5000);
    world.machine("feed").pause();
    world.runFor(12_000);
    for (SimMachine<ProxyService> proxy : cluster.proxies.subList(0, 2)) {
      proxy.restart();
      world.runFor(2000);
      world.runUntil(cluster::healthy, 90_000);
    }
    world.machine("feed").resume();
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }
}
