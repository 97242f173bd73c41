package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;

/** Coverage when one trouble follows another. */
class RepeatedTroublesTest extends TwoTowns {
  @Test
  void aSecondSilenceShowsLikeTheFirst() {
    start(cluster.mute("east"));
    run(35_000);
    silence(26_000);
    run(24_000);
    silence(26_000);
    run(60_000);

    assertTrueThroughout();
  }

  @Test
  @ExpectedToFail("cover-23: silences that never stop are taken for the time between batches")
  void soDoSilencesThatNeverStop() {
    start(cluster.mute("east"));
    for (int silence = 0; silence < 20; silence++) {
      silence(26_000);
      run(24_000);
    }

    assertTrueThroughout();
  }

  @Test
  void aHarmlessHoleInAClientsFirstMinuteHidesNoLaterOne() {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.mute("east"));
    run(37_000 - cluster.world.nowMillis() % 10_000);
    silence(1500);
    run(51_500);
    before = released().size();
    silence(4000);
    run(60_000);

    assertTrueThroughout();
  }

  @Test
  @ExpectedToFail("cover-17: a feed that closes for good keeps coverage unknown for an hour")
  void aFeedThatClosesForGoodDoesNotProlongTheWaitForAnother() {
    Town third = new Town(cluster, Town.WEST + 0.005, PHONES, cluster.feed("third"));
    start(cluster.feed("east"));
    Town.run(40_000, west, east, third);
    killEast();
    restart(3, false);
    third.feed.finish();
    run(15_000);
    east.feed = cluster.feed("again");
    run(80_000);

    assertThat(newest().coverage()).isOne();
  }

  @Test
  @ExpectedToFail("cover-21: both earlier runs are waited for, so a third does not end the wait")
  void aThirdRunEndsTheWaitForTwoThatDied() {
    start(cluster.feed("east"));
    killEast();
    restart(3, false);
    east.feed = cluster.feed("again");
    run(20_000);
    cluster.world.machine("again").crash();
    east.feed = null;
    restart(3, false);
    east.feed = cluster.feed("third");
    run(90_000);

    assertTrueOrUnknown();
    assertThat(newest().coverage()).isOne();
  }

  private void silence(long millis) {
    Feed feed = east.feed;
    east.feed = null;
    run(millis);
    east.feed = feed;
  }
}
