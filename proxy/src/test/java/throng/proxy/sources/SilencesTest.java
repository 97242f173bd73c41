package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.model.SourceRule;
import throng.proxy.sources.Scenario.Reading;

/** A source's reports stop coming, for good or for a while. */
class SilencesTest extends TwoTowns {
  @Test
  void aDeadFeedShowsInItsOwnTownAndNotInTheOther() {
    start(cluster.feed("east"));
    kill(east);
    run(60_000);

    assertShortAndNumbered();
    assertThat(now(east).said().share()).isZero();
    assertCompleteThroughout(west);
    assertThat(failed("east")).containsExactly(SourceRule.SILENT);
  }

  @ParameterizedTest
  @CsvSource({"0, 30000, 2000", "5000, 20000, 16000"})
  void soDoesOneThatCloses(int lagMillis, int periodMillis, int closeMillis) {
    build(cluster.feed("east"));
    east.periodMillis = periodMillis;
    east.lagMillis = lagMillis;
    run(10_000);
    settle();
    run(closeMillis);
    close(east);
    run(60_000);

    assertShortAndNumbered();
    assertThat(now(east).said().share()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFeedThatStoodStillLacksThePhonesThatHaveYetToReport(boolean library) {
    start(eastern(library));
    cluster.world.machine("east").pause();
    silence(48_000);
    cluster.world.machine("east").resume();
    run(60_000);

    assertShortAndNumbered();
    assertWholeNow();
  }

  @ParameterizedTest
  @CsvSource({
    "false, 20000, 0, 4000",
    "false, 20000, 2000, 2000",
    "false, 20000, 3000, 15000",
    "false, 20000, 0, 22000",
    "true, 20000, 0, 22000",
    "true, 20000, 0, 4000",
    "true, 30000, 2000, 12000",
    "true, 10000, 6000, 70000"
  })
  void aSilenceShowsThePhonesThatItKeepsOut(
      boolean library, int periodMillis, int fromMillis, int millis) {
    build(eastern(library));
    east.periodMillis = periodMillis;
    settle();
    run(30_000 + fromMillis);
    silence(millis);
    run(60_000);

    assertShortAndNumbered();
    assertWholeNow();
  }

  /** Most of the town reports so often that the silence costs it nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatKeepsOutAFew(boolean library) {
    build(eastern(library));
    east.phones -= 120;
    east.periodMillis = 10_000;
    Town slow = town(Town.EAST + 1e-5, 120, east.feed);
    settle();
    slow.feed = null;
    silence(10_000);
    slow.feed = east.feed;
    run(70_000);

    assertShortAndNumbered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatKeepsNobodyOutChangesNothing(boolean library) {
    build(eastern(library));
    east.periodMillis = 10_000;
    settle();
    for (int hole = 0; hole < 6; hole++) {
      silence(hole % 2 == 0 ? 4000 : 1000);
      run(29_000);
    }

    assertWholeThroughout();
  }

  /** Nothing tells those phones from ones that the hole kept out. The estimate still can. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 4000})
  void ifPhonesSwitchOffMeanwhileItIsIncompleteForACarry(int millis) {
    build(cluster.mute("east"));
    east.periodMillis = 10_000;
    east.churn = 12;
    settle();
    run(2000);
    silence(millis);
    run(60_000);

    assertThat(since(east))
        .allMatch(Reading::numbered)
        .filteredOn(each -> !each.whole())
        .hasSizeLessThan(4);
    assertWholeNow();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void silencesThatRecurNeverBecomeAHabit(int times) {
    start(cluster.mute("east"));
    run(35_000);
    for (int each = 0; each < times; each++) {
      silence(26_000);
      run(24_000);
    }
    run(60_000);

    assertThat(since(east)).anyMatch(each -> each.counted() < 0.5);
    assertWholeNow();
  }

  @Test
  void aHarmlessHoleInAClientsFirstMinuteHidesNoLaterOne() {
    build(cluster.mute("east"));
    run(37_000 - cluster.world.nowMillis() % 10_000);
    silence(1500);
    run(51_500);
    before = released().size();
    silence(4000);
    run(60_000);

    assertShortAndNumbered();
  }

  @ParameterizedTest
  @CsvSource({"false, 13000, 40000", "true, 20000, 21000", "true, 7000, 45000"})
  void aFeedThatSendsInBatchesShowsItsSilenceToo(boolean polled, int batchMillis, int millis) {
    build(cluster.feed("east"));
    east.polled = polled;
    east.periodMillis = polled ? batchMillis : 10_000;
    east.batchMillis = polled ? Town.STEP_MILLIS : batchMillis;
    run(30_000);
    settle();
    silence(millis);
    run(80_000);

    assertShortAndNumbered();
    assertWholeNow();
  }

  @Test
  void phonesThatRanOutWhileNoFeedSentAreMissing() {
    start(cluster.feed("east"));
    Feed western = west.feed;
    west.feed = null;
    silence(58_000);
    assertThat(failed("west")).contains(SourceRule.SILENT);
    west.feed = western;
    run(60_000);

    assertShortAndNumbered();
    assertWholeNow();
  }

  @Test
  void aFeedThatWasCutOffIsCompleteACarryAfterItIsBack() {
    build(cluster.feed("east"));
    east.periodMillis = 10_000;
    settle();
    cluster.proxies.forEach(proxy -> cluster.world.cut("east", proxy.name()));
    run(43_000);
    cluster.world.heal();
    run(50_000);

    assertShortAndNumbered();
    assertWholeNow();
  }

  @Test
  void aDeadFeedStaysMissingForHoursWhereAnotherServesToo() {
    west = town(Town.EAST + 1e-5, 300, cluster.feed("west"));
    east = town(Town.EAST, 300, cluster.feed("east"));
    settle();
    kill(east);
    run(HOUR_MILLIS + 120_000);

    assertShortAndNumbered();
    assertThat(now(east).said().share()).isCloseTo(0.5, within(DOUBT));
  }

  @Test
  void aCityThatWakesUpDoesNotStandInForADeadFeed() {
    west = town(Town.WEST, 1900, cluster.feed("west"));
    east = town(Town.EAST, 100, cluster.feed("east"));
    settle();
    kill(east);
    for (int epoch = 0; epoch < 30; epoch++) {
      west.phones += 10;
      run(10_000);
    }

    assertShortAndNumbered();
    assertThat(newest().coverage()).isBetween(0.94, 0.96);
  }

  @Test
  void aNamedPartThatIsSilentShowsInItsOwnTown() {
    west = town(Town.WEST, 10 * PHONES, runOf(FeedSource.named("both").part(0, 2)));
    east = town(Town.EAST, PHONES / 2, runOf(FeedSource.named("both").part(1, 2)));
    west.churn = 20;
    settle();
    silence(120_000);
    assertThat(cluster.sources().get(0).failures())
        .extracting(each -> each.part())
        .containsExactly(1);
    assertThat(now(west).said().share()).isGreaterThan(1 - DOUBT);
    run(60_000);

    assertThat(sinceEverywhere()).allMatch(Reading::numbered);
    assertThat(since(east)).anyMatch(each -> each.said().share() < DOUBT);
    assertWholeNow();
  }

  @Test
  void aNamedPartThatNeverStartsKeepsItsSourceIncomplete() {
    west = town(Town.WEST, PHONES, runOf(FeedSource.named("both").part(0, 2)));
    east = town(Town.EAST, PHONES, null);
    run(90_000);
    assertThat(failed("both")).containsExactly(SourceRule.SILENT);
    east.feed = runOf(FeedSource.named("both").part(1, 2));
    run(50_000);

    assertWholeNow();
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void aFewPhonesThatAreSentOnceAMinuteLeaveOtherTownsComplete(boolean library, boolean polled) {
    west = town(Town.WEST, PHONES, cluster.feed("west"));
    settle();
    east = town(Town.EAST, 3, eastern(library));
    east.polled = polled;
    east.periodMillis = 60_000;
    run(140_000);
    for (int epoch = 0; epoch < 12; epoch++) {
      assertThat(cluster.sources()).as("what the operator sees").hasSize(2);
      run(10_000);
    }

    assertCompleteThroughout(west);
  }

  @Test
  void aloneTheyAreNeverComplete() {
    east = town(Town.EAST, 5, cluster.feed("east"));
    east.periodMillis = 60_000;
    run(180_000);

    assertThat(sinceEverywhere()).isNotEmpty().noneMatch(Reading::whole);
  }

  @Test
  void norAreManyThatComeAFewAtATime() {
    west = town(Town.WEST, PHONES, cluster.feed("west"));
    settle();
    Feed trickle = cluster.feed("east");
    for (int phone = 0; phone < 20; phone++) {
      long now = cluster.world.nowMillis();
      cluster.send(trickle, new Report("t" + phone, now, Town.LATITUDE, Town.EAST, 0, 0));
      run(10_000);
    }

    assertThat(scenario.inTile(newest(), Town.EAST).whole()).isFalse();
  }

  @Test
  void aPartWithFewRowsIsJudgedWithTheRestOfItsSource() {
    west = town(Town.WEST, PHONES, runOf(FeedSource.named("both").part(0, 2)));
    east = town(Town.WEST + 1e-5, 5, runOf(FeedSource.named("both").part(1, 2)));
    settle();
    silence(90_000);

    assertWholeThroughout();
  }
}
