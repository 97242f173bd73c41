package throng.proxy.decisions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.model.ClockSource;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

class FeedSilenceDetectorTest {
  private static final String SILENCE = "no report has arrived";

  @Test
  void stoppedFeedsShowAfterTwoEmptyEpochsThroughRestartsUntilOneIsBack() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    feedOnce(cluster, "a");
    cluster.world.runFor(12_000);
    assertThat(problems(cluster)).isEmpty();

    cluster.world.runFor(10_000);
    assertThat(problems(cluster)).containsExactly(SILENCE + " for 20 s or more; check the feeds");

    cluster.proxies.forEach(SimMachine::crash);
    cluster.proxies.forEach(SimMachine::restart);
    cluster.awaitReady();
    cluster.world.runFor(3000);
    assertThat(problems(cluster)).singleElement().asString().startsWith(SILENCE);

    feedOnce(cluster, "b");
    assertThat(problems(cluster)).isEmpty();
  }

  @Test
  void aNewClusterIsGivenTimeToGetItsFeeds() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 1000, ClockSource.WALL);
    cluster.world.runFor(LedgerState.RECENT * 1000 - 10_000);
    assertThat(problems(cluster)).isEmpty();

    cluster.world.runFor(20_000);
    assertThat(problems(cluster)).singleElement().asString().startsWith(SILENCE);
  }

  @Test
  void theFeedClockWaitsForItsFeeds() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    feedOnce(cluster, "a");
    cluster.world.runFor(120_000);

    assertThat(problems(cluster)).isEmpty();
  }

  private static void feedOnce(ProxyCluster cluster, String name) {
    Feed feed = cluster.feed(name);
    cluster.world.runFor(2000);
    cluster.sendCrowd(feed, 10, cluster.world.nowMillis());
    if (cluster.parameters.clock() == ClockSource.FEED) {
      feed.advanceTo(cluster.parameters.epochs().at(cluster.world.nowMillis()) + 1);
    }
    cluster.finish(feed);
  }

  private static List<String> problems(ProxyCluster cluster) {
    return cluster.proxies.stream()
        .flatMap(proxy -> proxy.service().status().problems().stream())
        .toList();
  }
}
