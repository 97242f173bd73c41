package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.testkit.World;

/** Reports are counted in time though some clock is ahead of the cluster's. */
class FastClockTest {
  private static final long STEP_MILLIS = 9000;

  @ParameterizedTest
  @ValueSource(longs = {2000, 10_000})
  void aRunningFeedFollowsTheClusterAfterItsClocksStepBack(long epochMillis) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, epochMillis, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.machines().forEach(machine -> machine.setClockOffset(-STEP_MILLIS));
    world.runFor(200_000);

    for (int round = 0; round < 20; round++) {
      long now = world.nowMillis() - STEP_MILLIS;
      cluster.sendCrowd(feed, 50, now);
      world.runFor(epochMillis + 530);
    }
    cluster.finish(feed);

    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
    assertThat(cluster.sent)
        .allMatch(each -> each.epoch == cluster.parameters.epochs().at(each.report.timeMillis()));
  }

  @Test
  @ExpectedToFail("core-13: a report that is dated 8 s ahead waits for its own epoch, up to 20 s")
  void aPhoneWhoseClockIsFastIsCountedInTime() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(12_500 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 50, world.nowMillis() + 8000);
    cluster.finish(feed);

    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000);
  }
}
