package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.testkit.World;

class SmallLeapTest {
  @Test
  void aSmallLeapOfTheLeadersClockMakesNoReportLate() {
    // The leap counts only if the leader looks at the time before its next heartbeat arrives.
    for (int phase = 9200; phase < 9400; phase += 20) {
      ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
      World world = cluster.world;
      Feed feed = cluster.feed("a");
      world.runFor(20_000 - world.nowMillis() % 10_000 + phase);

      world.machine(cluster.ledger.leader()).leap(1850);
      world.runFor(400);
      cluster.sendCrowd(feed, 100, world.nowMillis());
      cluster.finish(feed);

      assertThat(cluster.totals())
          .as("a leap %d ms into the epoch", phase)
          .containsOnlyKeys(Verdict.COUNTED);
    }
  }
}
