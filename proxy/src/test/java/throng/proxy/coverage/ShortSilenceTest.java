package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;

/** A source drops its reports for some seconds, so that no epoch is without any. */
class ShortSilenceTest extends TwoTowns {
  @ParameterizedTest
  @CsvSource({"0, 4000", "2000, 2000", "3000, 15000"})
  void thePhonesThatItKeepsOutAreMissing(int fromMillis, int millis) {
    start(cluster.mute("east"));
    silence(fromMillis, millis);

    assertThat(afterFault()).anyMatch(each -> cluster.archive.weight(each) < 1.95 * PHONES);
    assertTrueThroughout();
  }

  @Test
  void soAreThoseOfALibraryFeed() {
    start(cluster.feed("east"));
    silence(0, 4000);

    assertTrueThroughout();
  }

  @Test
  @ExpectedToFail(
      value = "cover-16: until the epoch is over, a library feed may only be closing",
      withExceptions = AssertionError.class)
  void evenThoseThatRunOutInTheEpochInWhichItBegins() {
    start(cluster.feed("east"));
    east.periodMillis = 30_000;
    run(60_000);
    before = released().size();
    silence(2000, 12_000);

    assertTrueThroughout();
  }

  @ParameterizedTest
  @CsvSource({"0, 30000, 2000", "5000, 20000, 16000"})
  void aFeedThatClosesInMidEpochLacksNobody(int lagMillis, int periodMillis, int closeMillis) {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east = new Town(cluster, Town.EAST, PHONES, cluster.feed("east"));
    east.periodMillis = periodMillis;
    east.lagMillis = lagMillis;
    run(100_000 - cluster.world.nowMillis() % 10_000);
    // These run out in the epoch in which it closes.
    east.phones = PHONES * 4 / 5;
    run(closeMillis);
    before = released().size();
    east.feed.finish();
    east.feed = null;
    run(60_000);

    assertThat(afterFault()).map(east::coverage).containsOnly(1.0);
  }

  @Test
  void oneThatKeepsNobodyOutLowersNothing() {
    start(cluster.mute("east"));
    east.periodMillis = 10_000;
    east.churn = 12;
    run(60_000);
    before = released().size();
    silence(2000, 4000);

    assertThat(afterFault()).allMatch(each -> east.coverage(each) > 1 - DOUBT);
  }

  /** As a client whose posts don't keep step with the epochs. */
  @Test
  void holesThatKeepComingDoNotMakeThoseWhoSwitchOffMissing() {
    start(cluster.mute("east"));
    east.periodMillis = 10_000;
    Feed feed = east.feed;
    for (int hole = 0; hole < 12; hole++) {
      before = hole == 6 ? released().size() : before;
      east.phones -= hole == 8 ? PHONES / 5 : 0;
      east.feed = null;
      run(1000);
      east.feed = feed;
      run(29_000);
    }

    assertThat(afterFault()).map(east::coverage).containsOnly(1.0);
  }

  private void silence(int fromMillis, int millis) {
    Feed feed = east.feed;
    run(30_000 + fromMillis);
    east.feed = null;
    run(millis);
    east.feed = feed;
    run(60_000);
  }
}
