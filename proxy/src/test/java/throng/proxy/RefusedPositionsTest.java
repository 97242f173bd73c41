package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.model.PlaceBlock;
import throng.proxy.ProxyCluster.Sent;

/**
 * A position that was refused as sparse is still used, since dropping it would let an observer
 * switch a phone off and on. It reaches storage only in a number of at least k.
 */
class RefusedPositionsTest {
  private static Sent send(ProxyCluster cluster, Feed feed, String phone, double lat, double lon) {
    return cluster.send(feed, new Report(phone, cluster.world.nowMillis(), lat, lon, 0, 0));
  }

  private static void requireAllSparse(Iterable<Sent> sent) {
    assertThat(sent).isNotEmpty().allMatch(each -> each.verdict == Verdict.SPARSE);
  }

  @Test
  void itIsCarriedIntoTheNextEpoch() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    var refused = cluster.sendCrowd(feed, ProxyCluster.K - 1, cluster.world.nowMillis());
    cluster.world.runFor(10_000);
    Sent alone = send(cluster, feed, "alone", 45.0005, 10.0005);
    cluster.finish(feed);
    requireAllSparse(refused);

    assertThat(alone.verdict).isEqualTo(Verdict.COUNTED);
  }

  @Test
  void itIsAVisitToANamedPlaceOnceThereAreK() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
    Feed feed = cluster.feed("a");
    for (int visitor = 0; visitor < 3 * ProxyCluster.K; visitor++) {
      send(cluster, feed, "p" + visitor, 45.002, 10.002);
      cluster.world.runFor(10_000);
    }
    cluster.finish(feed);
    requireAllSparse(cluster.sent);

    assertThat(cluster.archive.manifests())
        .filteredOn(manifest -> !manifest.gap())
        .flatMap(manifest -> cluster.archive.places(manifest.epoch()).entries())
        .map(PlaceBlock.Entry::visits)
        .allMatch(visits -> visits == 0 || visits >= ProxyCluster.K)
        .startsWith(0)
        .anyMatch(visits -> visits > 0);
  }
}
