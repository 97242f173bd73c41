package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.model.ClockSource;
import throng.testkit.World;

/** As {@link FullStorageTest}, under the feed clock. Data is kept for an hour. */
class FullStorageInAReplayTest {
  @Test
  void historyExpiresAsAFeedGoesOn() {
    assertThat(expiredEpochsAfterTwoHours(/* fills= */ false)).isPositive();
  }

  @Test
  @ExpectedToFail("core-8: under the feed clock, full storage is never told to expire anything")
  void soItDoesWhenStorageIsFull() {
    assertThat(expiredEpochsAfterTwoHours(/* fills= */ true)).isPositive();
  }

  private static long expiredEpochsAfterTwoHours(boolean fills) {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.FEED);
    Feed feed = cluster.feed("a");
    long first = World.START_MILLIS / 10_000;
    for (int step = 0; step < 144; step++) {
      long epoch = first + step * 5L;
      cluster.archive.refuseNotices(fills && step > 2);
      feed.advanceTo(epoch);
      cluster.sendCrowd(feed, 20, epoch * 10_000);
      cluster.world.runFor(2500);
    }

    long published = Iterables.getLast(cluster.archive.manifests()).expiredBefore();
    return Math.max(published, cluster.archive.offeredMark()) - first;
  }
}
