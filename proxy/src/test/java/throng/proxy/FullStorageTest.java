package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.proxy.ProxyCluster.Sent;

/** Storage answers, and takes no write. Data is kept for an hour. */
class FullStorageTest {
  private static final long HOUR = 360;

  @Test
  void theExpiryMarkGoesOnAndThenPublishingDoes() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    cluster.world.runFor(30_000);
    long published = newest(cluster).expiredBefore();

    cluster.archive.refuseNotices(true);
    for (int minute = 0; minute < 6; minute++) {
      cluster.world.runFor(60_000);
      assertThat(cluster.archive.offeredMark())
          .isLessThanOrEqualTo(cluster.world.nowMillis() / 10_000 - HOUR);
    }
    long offered = cluster.archive.offeredMark();
    assertThat(offered - published).isBetween(24L, 36L);

    cluster.archive.refuseNotices(false);
    cluster.world.runFor(5000);
    assertThat(newest(cluster).expiredBefore()).isGreaterThanOrEqualTo(offered);
    Feed feed = cluster.feed("a");
    List<Sent> sent = cluster.sendCrowd(feed, 100, cluster.world.nowMillis());
    cluster.finish(feed);
    assertThat(sent).allMatch(each -> each.verdict == Verdict.COUNTED);
    StorageAudit.check(cluster);
  }

  private static Manifest newest(ProxyCluster cluster) {
    return Iterables.getLast(cluster.archive.manifests());
  }
}
