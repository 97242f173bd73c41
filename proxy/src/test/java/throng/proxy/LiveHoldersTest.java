package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** No report with a receipt is lost while one of its holders lives. */
class LiveHoldersTest {
  private static final Map<Verdict, Long> ALL_COUNTED = Map.of(Verdict.COUNTED, 2000L);

  @Test
  void holdersThatKeepSeemingSilentAsTheyTallyAreWaitedFor() {
    for (int seed = 0; seed < 20; seed++) {
      ProxyCluster cluster = new ProxyCluster(seed, 5, 10_000, ClockSource.WALL);
      World world = cluster.world;
      Feed feed = cluster.feed("a");
      cluster.sendCrowd(feed, 2000, world.nowMillis());
      long until = world.nowMillis() + 20_000;
      world.tap(
          call -> {
            if (call.method().name().equals("tally") && world.nowMillis() < until) {
              world.cut(call.to(), call.from());
              world.schedule(1200, () -> world.heal(call.to(), call.from()));
            }
          });
      cluster.finish(feed);

      assertThat(cluster.totals()).as("seed %d", seed).isEqualTo(ALL_COUNTED);
      StorageAudit.check(cluster);
    }
  }

  @Test
  void aProxyMayDieAsSoonAsAllAreHealthyAfterAnothersRestart() {
    LongStream.range(0, 200)
        .parallel()
        .forEach(
            seed -> {
              ProxyCluster cluster =
                  new ProxyCluster(seed, seed % 2 == 0 ? 3 : 5, 10_000, ClockSource.WALL);
              World world = cluster.world;
              Feed feed = cluster.feed("a");
              cluster.sendCrowd(feed, 2000, world.nowMillis());
              world.runFor(1000 + world.random().nextInt(10_000));
              List<SimMachine<ProxyService>> proxies = cluster.proxies;
              proxies.get(0).restart();
              world.runUntil(cluster::healthy, 20_000);
              proxies.get(1).crash();
              cluster.finish(feed);

              assertThat(cluster.totals()).as("seed %d", seed).isEqualTo(ALL_COUNTED);
            });
  }

  @Test
  void proxiesThatCannotReachEachOtherAreNotHealthy() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    cluster.world.cut("proxy-0", "proxy-1");
    cluster.world.runFor(1000);
    assertThat(cluster.proxies.get(0).service().status().problems())
        .contains("can't reach proxy-1");

    cluster.world.heal();
    cluster.world.runUntil(cluster::healthy, 5000);
  }
}
