package throng.proxy.publishing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.proxy.ProxyCluster;

class PublisherTest {
  @Test
  void noBlockLeavesWhileStorageRefusesItsNotice() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    cluster.archive.refuseNotices(true);
    long epoch = cluster.sendCrowd(feed, 10, cluster.world.nowMillis()).get(0).epoch;
    cluster.world.runFor(20_000);
    assertThat(cluster.archive.hasBlocksOf(epoch)).isFalse();

    cluster.archive.refuseNotices(false);
    cluster.finish(feed);
    assertThat(cluster.totals()).isEqualTo(Map.of(Verdict.COUNTED, 10L));
  }
}
