package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.net.node.NodeContext;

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
  @ExpectedToFail(
      value = "cover-23: silences that never stop are taken for the time between batches",
      withExceptions = AssertionError.class)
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
  void aFeedThatClosesForGoodDoesNotProlongTheWaitForAnother() {
    Town third = new Town(cluster, Town.WEST + 0.005, PHONES, cluster.feed("third"));
    start(cluster.feed("east"));
    Town.run(40_000, west, east, third);
    killEast();
    restart(3, false);
    third.feed.finish();
    run(15_000);
    east.feed = runAgain("east");
    run(80_000);

    assertThat(newest().coverage()).isOne();
  }

  @Test
  void aThirdRunEndsTheWaitForTwoThatDied() {
    start(cluster.feed("east"));
    killEast();
    restart(3, false);
    east.feed = runAgain("east");
    run(20_000);
    killEast();
    restart(3, false);
    east.feed = runAgain("east");
    run(90_000);

    assertTrueOrUnknown();
    assertThat(newest().coverage()).isOne();
  }

  @Test
  void soDoesANextRunWhoseTownHasShrunkALittle() {
    start(cluster.feed("east"));
    killEast();
    restart(3, false);
    east.phones = PHONES * 95 / 100;
    east.feed = runAgain("east");
    run(80_000);

    assertThat(newest().coverage()).isOne();
  }

  @Test
  void butNotOneThatLacksASmallTown() {
    Feed both = cluster.feed("east");
    west = new Town(cluster, Town.WEST, 3 * PHONES, both);
    east = new Town(cluster, Town.EAST, PHONES / 4, both);
    run(50_000);
    killEast();
    west.feed = null;
    restart(3, false);
    west.feed = runAgain("east");
    run(80_000);

    assertThat(newest().coverage()).isNaN();
  }

  @Test
  @ExpectedToFail(
      value = "cover-17: with one certificate, the new run may be that of the closed feed",
      withExceptions = AssertionError.class)
  void aFeedWithTheSameCertificateThatClosesForGoodDoesNotProlongItEither() {
    start(cluster.feed("east"));
    Town third = new Town(cluster, Town.WEST + 0.005, PHONES, anotherRun("east"));
    Town.run(40_000, west, east, third);
    third.feed.finish();
    run(15_000);
    killEast();
    restart(3, false);
    east.feed = runAgain("east");
    run(80_000);

    assertThat(newest().coverage()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "cover-17: without a ledger, fewer phones may as well be a feed that is dead",
      withExceptions = AssertionError.class)
  void aCityThatShrankWhileItsLedgerWasLostHasItsCoverageBack() {
    start(cluster.feed("east"));
    east.phones = PHONES * 95 / 100;
    restart(3, true);
    run(80_000);

    assertThat(newest().coverage()).isOne();
  }

  private Feed runAgain(String name) {
    cluster.world.machine(name).start();
    return anotherRun(name);
  }

  /** A feed with the certificate of an earlier one. */
  private Feed anotherRun(String name) {
    NodeContext context = cluster.world.machine(name).context();
    Feed feed =
        new Feed(
            (int) context.random().nextLong(),
            FeedSource.DEFAULT,
            context.settings(),
            new byte[16],
            context.loop(),
            context.network(),
            (tag, epoch, verdict, sent, answered) -> {});
    cluster.world.runFor(100);
    return feed;
  }

  private void silence(long millis) {
    Feed feed = east.feed;
    east.feed = null;
    run(millis);
    east.feed = feed;
  }
}
