package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.ClockSource;
import throng.proxy.ProxyCluster.Sent;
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
  void aPhoneWhoseClockIsFastIsCountedInTime() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(12_500 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 50, world.nowMillis() + 8000);
    cluster.finish(feed);

    assertThat(cluster.sent).allMatch(each -> each.answeredAt - each.sentAt <= 15_000);
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }

  /** A slow leader and a paused storage server have together delayed an epoch by so much. */
  @Test
  @ExpectedToFail("core-65: a report that waits 2 s for its epoch leaves only 3 s for the close")
  void aSlightlyFastClockLeavesTimeForAFaultAtTheClose() {
    long slowestClose = 4300;
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(10_000 - world.nowMillis() % 10_000);

    for (int step = 0; step < 100; step++) {
      long now = world.nowMillis();
      cluster.send(feed, new Report("p" + step, now + 1950, 45.0005, 10.0005, 0, 0));
      world.runFor(100);
    }
    cluster.finish(feed);

    assertThat(cluster.sent)
        .extracting(each -> cluster.parameters.epochs().endMillis(each.epoch) - each.sentAt)
        .allMatch(wait -> wait + slowestClose <= 15_000);
  }

  /** The report keeps its time, so its redelivery is not new. */
  @Test
  void anEarlyReportCountsInItsOwnEpochToo() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(12_500 - world.nowMillis() % 10_000);
    long time = world.nowMillis() + 8000;
    List<Sent> early = cluster.sendCrowd(feed, 50, time);
    world.runFor(10_000);
    List<Sent> again = cluster.sendCrowd(feed, 10, time);
    cluster.finish(feed);

    long own = cluster.parameters.epochs().at(time);
    assertThat(early).allMatch(each -> each.verdict == Verdict.COUNTED && each.epoch == own - 1);
    assertThat(again).allMatch(each -> each.verdict == Verdict.DUPLICATE && each.epoch == own);
    assertThat(cluster.archive.manifests().stream().filter(each -> !each.gap()))
        .extracting(cluster.archive::weight)
        .containsExactly(50, 50);
  }
}
