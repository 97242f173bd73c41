package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.Report;

/** Coverage when a source has nothing but reports that are minutes or hours old. */
class StaleReportsTest extends TwoTowns {
  @Test
  void aNextRunThatIsMinutesBehindLacksItsTown() {
    start(cluster.feed("east"));
    east.feed.finish();
    east.feed = null;
    run(40_000);
    east.feed = cluster.feed("again");
    east.lagMillis = 200_000;
    run(30_000);
    before = released().size();
    run(60_000);

    assertTrueThroughout();
  }

  @Test
  void soDoesOneThatIsBehindInOneOfItsTowns() {
    start(cluster.feed("east"));
    west.feed.finish();
    east.feed.finish();
    west.feed = cluster.feed("again");
    east.feed = null;
    run(40_000);
    east.feed = west.feed;
    east.lagMillis = 200_000;
    run(30_000);
    before = released().size();
    run(40_000);

    assertTrueThroughout();
  }

  @Test
  void soDoesOneWhoseTownIsPartlyOnAnotherFeed() {
    start(cluster.feed("east"));
    Town shared = new Town(cluster, Town.EAST, PHONES / 2, west.feed);
    shared.periodMillis = 10_000;
    east.feed.finish();
    Town.run(40_000, west, shared);
    east.feed = cluster.feed("again");
    east.lagMillis = 200_000;
    Town.run(60_000, west, east, shared);

    assertTrue(newest());
  }

  @Test
  void aMirrorThatTurnsStaleChangesNothing() {
    start(cluster.feed("east"));
    run(30_000);
    Town mirror = new Town(cluster, Town.EAST, PHONES / 2, cluster.feed("mirror"));
    mirror.lagMillis = -100;
    Town.run(60_000, west, east, mirror);
    mirror.lagMillis = 2 * HOUR_MILLIS;
    Town.run(90_000, west, east, mirror);

    assertThat(afterFault()).allMatch(each -> each.coverage() == 1);
  }

  @Test
  void oldReportsThatAnotherRunSendsAgainLowerNothing() {
    start(cluster.feed("east"));
    east.periodMillis = 10_000;
    run(30_000);
    List<Report> old =
        cluster.sent.stream().map(each -> each.report).filter(r -> r.lon() == Town.EAST).toList();
    east.phones = PHONES * 4 / 5;
    run(55_000);
    Feed copy = cluster.feed("copy");
    old.forEach(each -> cluster.send(copy, each));
    copy.finish();
    run(50_000);

    assertThat(afterFault()).map(east::coverage).allMatch(each -> each > 1 - DOUBT);
  }

  @Test
  void shortRunsThatRefuseEveryReportMakeItUnknown() {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    for (int run = 0; run < 10; run++) {
      Feed feed = cluster.feed("run " + run);
      long time = cluster.world.nowMillis() - (run < 4 ? 0 : HOUR_MILLIS);
      cluster.sendCrowd(feed, PHONES, time);
      feed.finish();
      Town.run(15_000, west);
    }

    assertThat(newest().coverage()).isNaN();
  }

  @Test
  void oneRequestOfYesterdaysReportsChangesNothing() {
    start(cluster.feed("east"));
    cluster.sendCrowd(cluster.mute("stale"), 100, cluster.world.nowMillis() - 24 * HOUR_MILLIS);
    run(60_000);

    assertThat(afterFault()).allMatch(each -> each.coverage() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000, 60_000})
  void norDoesAMirrorThatIsHoursBehindOnceItsFeedRunsAgain(int pauseMillis) {
    start(cluster.feed("east"));
    Town mirror = new Town(cluster, Town.EAST, PHONES, cluster.feed("mirror"));
    mirror.lagMillis = 2 * HOUR_MILLIS;
    Town.run(30_000, west, east, mirror);
    assertThat(afterFault()).allMatch(each -> each.coverage() == 1);
    east.feed.finish();
    Town.run(pauseMillis, west, mirror);
    east.feed = cluster.feed("again");
    Town.run(70_000, west, east, mirror);

    assertThat(newest().coverage()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "cover-18: a stale mirror may be the next run of a feed that has closed for good",
      withExceptions = AssertionError.class)
  void norOnceAnotherFeedHasClosedForGood() {
    start(cluster.feed("east"));
    east.feed.finish();
    Town mirror = new Town(cluster, Town.WEST, PHONES, cluster.feed("mirror"));
    mirror.lagMillis = 2 * HOUR_MILLIS;
    Town.run(70_000, west, mirror);

    assertThat(newest().coverage()).isOne();
  }

  /** The longer time is more than the ledger's recent decisions cover. */
  @ParameterizedTest
  @ValueSource(ints = {60_000, 1_400_000})
  void oneOfTwoNextRunsThatIsHoursBehindKeepsItUnknown(int millis) {
    start(cluster.feed("east"));
    west.feed.finish();
    east.feed.finish();
    west.feed = cluster.feed("west again");
    east.feed = null;
    run(60_000);
    east.feed = cluster.feed("east again");
    east.lagMillis = 2 * HOUR_MILLIS;
    run(15_000);
    before = released().size();
    run(millis);
    assertThat(afterFault()).allMatch(each -> Double.isNaN(each.coverage()));
    east.lagMillis = 0;
    run(60_000);

    assertTrueOrUnknown();
    assertThat(newest().coverage()).isOne();
  }
}
