package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.Rows;
import throng.model.ClockSource;
import throng.proxy.wire.ProxyProtocol;
import throng.testkit.World;

/** Slowness that every proxy shares must not multiply the traffic. */
class CongestionTest {
  private static final int REPORTS = 3000;

  @Test
  void whenEveryLinkIsSlowARowIsCopiedOnlyAFewTimes() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 12, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(10_000 - world.nowMillis() % 10_000);
    long[] rows = new long[2];
    world.tap(
        call -> {
          call.request(FeedProtocol.SUBMIT).ifPresent(batch -> rows[0] += rows(batch));
          call.request(ProxyProtocol.HOLD).ifPresent(batch -> rows[1] += rows(batch));
        });
    cluster.proxies.forEach(proxy -> world.delay(proxy.name(), 110));

    for (int phone = 0; phone < REPORTS; phone++) {
      cluster.send(feed, new Report("p" + phone, world.nowMillis(), 45.0005, 10.0005, 0, 0));
      world.runFor(2);
    }
    world.runFor(2000);
    cluster.proxies.forEach(proxy -> world.delay(proxy.name(), 0));
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(rows[0]).as("rows that the feed sent").isBetween((long) REPORTS, 2L * REPORTS);
    assertThat(rows[1]).as("rows that proxies copied").isBetween((long) REPORTS, 3L * REPORTS);
  }

  private static long rows(Batch batch) {
    return batch.parcels().stream().mapToLong(parcel -> new Rows(parcel.rows()).size()).sum();
  }
}
