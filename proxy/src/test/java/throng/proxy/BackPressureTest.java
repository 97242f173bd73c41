package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;

/** A Kafka member reads for as long as its feed has room, and so does this sender. */
class BackPressureTest {
  private static final int PHONES = 900;
  private static final int ROWS = 6 * PHONES;
  private static final long BACKLOG_MILLIS = 30 * 60_000;

  @Test
  @ExpectedToFail("feed-45: a feed has room while the proxies shed its backlog")
  void aSenderThatWaitsForRoomLosesNoneOfItsBacklog() {
    ProxyCluster cluster = ProxyCluster.withAnHoursCarry("abc", 10_000, 1000, 1 << 26);
    Feed feed = cluster.feed("member");
    long oldest = cluster.world.nowMillis() - BACKLOG_MILLIS;

    for (int row = 0; row < ROWS; row++) {
      cluster.world.runUntil(feed::hasRoom, 60_000);
      cluster.send(
          feed,
          new Report(
              "p" + row % PHONES, oldest + row * BACKLOG_MILLIS / ROWS, 45.0005, 10.0005, 0, 0));
      cluster.world.runFor(2);
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).doesNotContainKey(Verdict.OVERLOADED);
  }
}
