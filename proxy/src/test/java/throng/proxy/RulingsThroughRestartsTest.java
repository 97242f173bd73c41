package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Verdict;
import throng.testkit.SimMachine;
import throng.testkit.World;

class RulingsThroughRestartsTest {
  @ParameterizedTest
  @ValueSource(strings = {"   ", "     ", "aabbc"})
  void aFeedThatAsksWithinAMinuteGetsItsVerdicts(String racks) {
    ProxyCluster cluster = ProxyCluster.inRacks(1, racks, Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 1000, world.nowMillis());
    world.runFor(5000);
    world.machine("feed").pause();
    world.runFor(12_000);
    for (SimMachine<ProxyService> proxy : cluster.proxies) {
      proxy.restart();
      world.runFor(2000);
      world.runUntil(cluster::healthy, 90_000);
    }
    world.machine("feed").resume();
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }

  @Test
  void rulingsAreKeptFromTheirPublicationHoweverLateThatIs() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", Long.MAX_VALUE);
    World world = cluster.world;
    Feed feed = cluster.feed("feed");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 1000, world.nowMillis());
    world.runFor(5000);
    world.machine("feed").pause();
    cluster.storage.forEach(SimMachine::pause);
    world.runFor(60_000);
    cluster.storage.forEach(SimMachine::resume);
    world.runFor(55_000);
    world.machine("feed").resume();
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }
}
