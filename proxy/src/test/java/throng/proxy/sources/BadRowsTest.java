package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Report;
import throng.model.Completeness;
import throng.model.Coverage;
import throng.model.Source;
import throng.model.SourceRule;
import throng.proxy.sources.Scenario.Reading;

/** A source's reports come, but late, spoiled, or too seldom. */
class BadRowsTest extends TwoTowns {
  /** 1.5% in each epoch. */
  private static final int CHURN = 12;

  @ParameterizedTest
  @CsvSource({
    "true, 26000",
    "true, 28000",
    "false, 28000",
    "true, 33000",
    "false, 33000",
    "true, 40000",
    "true, -3600000"
  })
  void aFeedThatRunsBehindOrAheadLacksThePhonesThatItRefuses(boolean library, long lagMillis) {
    start(eastern(library));
    east.lagMillis = lagMillis;
    run(80_000);
    assertThat(failed("east")).contains(lagMillis < 0 ? SourceRule.REFUSED : SourceRule.DELAYED);
    east.lagMillis = 0;
    run(60_000);

    assertShortAndNumbered();
    assertWholeNow();
  }

  @ParameterizedTest
  @ValueSource(ints = {22_000, 40_000, 130_000})
  void oneThatOnlyLaggedIsCompleteOnceItHasCaughtUp(int millis) {
    start(cluster.feed("east"));
    east.heldUntil = cluster.world.nowMillis() + millis + 3000;
    run(millis + 3000);
    long caughtUp = cluster.parameters.epochs().at(cluster.world.nowMillis());
    run(50_000);

    assertShortAndNumbered();
    assertThat(since(east))
        .filteredOn(each -> each.epoch() > caughtUp)
        .isNotEmpty()
        .allMatch(Reading::whole);
  }

  @Test
  void oneThatFallsBehindLittleByLittleShowsThatAtOnce() {
    start(cluster.feed("east"));
    while (east.lagMillis < 40_000) {
      east.lagMillis += 250;
      run(500);
    }

    assertShortAndNumbered();
  }

  @ParameterizedTest
  @CsvSource({
    "LATE, 4, true",
    "LATE, 20, false",
    "HOURS_LATE, 20, true",
    "FUTURE, 4, true",
    "FUTURE, 30, false"
  })
  void thePhonesWhoseReportsAreRefusedAreMissing(Flaw flaw, int percent, boolean library) {
    refuseForAWhile(flaw, percent, library);

    assertShortAndNumbered();
  }

  @ParameterizedTest
  @CsvSource({
    "NO_PHONE, 4, false",
    "NO_PHONE, 30, true",
    "NO_PHONE, 90, true",
    "NO_PLACE, 30, true"
  })
  void soAreThoseWhoseRowsCannotBeRead(Flaw flaw, int percent, boolean library) {
    refuseForAWhile(flaw, percent, library);

    assertNoShortCountIsComplete(east);
  }

  @Test
  @ExpectedToFail(
      value = "cover-72: rows with no phone leave their first epochs with no coverage",
      withExceptions = AssertionError.class)
  void andTheyHaveACoverage() {
    refuseForAWhile(Flaw.NO_PHONE, 30, true);

    assertShortAndNumbered();
  }

  @Test
  void evenIfTheRowsHaveNoPosition() {
    refuseForAWhile(Flaw.NO_PLACE, 30, true);

    assertShortAndNumbered();
  }

  private void refuseForAWhile(Flaw flaw, int percent, boolean library) {
    start(eastern(library));
    east.spoil = flaw;
    east.spoiledPercent = percent;
    run(147_000);
    assertThat(failed("east")).contains(SourceRule.REFUSED);
    east.spoiledPercent = 0;
    run(80_000);

    assertWholeNow();
  }

  @Test
  void thoseThatSwitchOffMeanwhileDoNotAddUp() {
    refuseATenthAmidChurn(Flaw.LATE);
  }

  @Test
  @ExpectedToFail(
      value = "cover-72: rows with no phone leave no coverage while phones come and go",
      withExceptions = AssertionError.class)
  void evenIfTheRowsHaveNoPhone() {
    refuseATenthAmidChurn(Flaw.NO_PHONE);
  }

  private void refuseATenthAmidChurn(Flaw flaw) {
    build(cluster.feed("east"));
    east.churn = CHURN;
    settle();
    east.spoil = flaw;
    east.spoiledPercent = 10;
    run(600_000);

    assertThat(now(east).said().share()).isCloseTo(0.9, within(DOUBT));
  }

  @ParameterizedTest
  @CsvSource({"true, 40000", "true, -3600000", "false, -3600000"})
  void aTownThatIsRefusedFromTheStartIsNeverWhole(boolean ownFeed, long lagMillis) {
    build(ownFeed ? cluster.feed("east") : null);
    east.lagMillis = lagMillis;
    run(90_000);

    assertThat(since(east)).hasSizeGreaterThan(6).noneMatch(Reading::whole);
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE", "FUTURE", "NO_PHONE", "POOR_FIX"})
  void norIsOneThatIsUnderAHundredthOfItsSource(Flaw flaw) {
    west = town(Town.WEST, 12 * PHONES, cluster.feed("west"));
    east = town(Town.EAST, 300, west.feed);
    east.spoil = flaw;
    east.spoiledPercent = 20;
    run(90_000);

    assertThat(failed("west")).isSubsetOf(SourceRule.REFUSED);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
    assertThat(since(east)).noneMatch(Reading::whole);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rowsWithNoFixThatKeepNobodyOutChangeNothing(boolean library) {
    start(eastern(library));
    Random random = new Random(1);
    east.periodMillis = 10_000;
    run(20_000);
    east.spoil = each -> random.nextInt(10) == 0 ? Flaw.NO_FIX.apply(each) : each;
    east.spoiledPercent = 101;
    run(90_000);

    assertWholeThroughout();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 30, 101})
  void phonesThatLoseTheirFixAreMissing(int percent) {
    start(cluster.feed("east"));
    east.spoil = Flaw.NO_FIX;
    east.spoiledPercent = percent;
    run(90_000);
    assertThat(failed("east")).containsExactly(SourceRule.NO_FIX);
    east.spoiledPercent = 0;
    run(50_000);

    assertShortAndNumbered();
    assertWholeNow();
  }

  @Test
  void soAreThoseOfATownThatIsUnderAHundredthOfItsSource() {
    west = town(Town.WEST, 6 * PHONES, cluster.feed("west"));
    east = town(Town.EAST, 100, west.feed);
    east.polled = true;
    settle();
    east.spoil = Flaw.NO_FIX;
    east.spoiledPercent = 40;
    run(90_000);

    assertThat(now(east).said().share()).isCloseTo(0.6, within(0.05));
    assertCompleteThroughout(west);
  }

  /** The rows are of phones that no proxy has heard of, which may well be real. */
  @ParameterizedTest
  @EnumSource(names = {"LATE", "FUTURE", "NO_PHONE", "NO_FIX"})
  void aSourceThatGainsPhonesWhichItRefusesHasNoCoverage(Flaw flaw) {
    start(cluster.feed("east"));
    declare("east", east);
    Town more = town(Town.EAST + 1e-5, PHONES / 10, east.feed);
    more.spoil = flaw;
    more.spoiledPercent = 101;
    run(45_000);
    unseen = epochsSinceFault();
    assertThat(since(east)).noneMatch(each -> each.whole() && each.counted() < 1);
    run(60_000);

    assertThat(now(east).said()).isEqualTo(Coverage.incomplete(Double.NaN));
    assertCompleteThroughout(west);
  }

  @ParameterizedTest
  @CsvSource({"10000, 1", "20000, 1", "20000, 30"})
  void reportsThatAreSentAgainMakeItIncompleteForACarry(long periodMillis, int seconds) {
    build(cluster.feed("east"));
    east.periodMillis = periodMillis;
    east.churn = CHURN;
    settle();
    List<Report> copy = sentFromEast();
    for (int second = 0; second < seconds; second++) {
      copy.subList(second * copy.size() / seconds, (second + 1) * copy.size() / seconds)
          .forEach(each -> cluster.send(east.feed, each));
      run(1000);
    }
    run(45_000);

    assertWholeNow();
  }

  @ParameterizedTest
  @ValueSource(ints = {8000, 12_000, 17_000})
  void aSmallLagKeepsOutPhonesThatSeldomReport(int lagMillis) {
    build(cluster.feed("east"));
    east.periodMillis = 30_000;
    east.lagMillis = lagMillis;
    run(130_000);

    assertThat(since(east)).anyMatch(each -> each.counted() < 0.95).noneMatch(Reading::whole);
  }

  @Test
  void aLagWithinMaxDelayKeepsOutThePhonesThatHaveJustSwitchedOn() {
    build(cluster.feed("east"));
    east.periodMillis = 10_000;
    east.lagMillis = 24_000;
    east.churn = 2 * CHURN;
    run(130_000);

    assertThat(failed("east")).containsExactly(SourceRule.DELAYED);
  }

  @Test
  void oneThatKeepsNobodyOutChangesNothing() {
    build(cluster.feed("east"));
    east.periodMillis = 10_000;
    east.lagMillis = 20_000;
    settle();
    for (int epoch = 0; epoch < 6; epoch++) {
      east.phones -= 4;
      run(10_000);
    }

    assertWholeThroughout();
  }

  @ParameterizedTest
  @CsvSource({"60000, false", "60000, true", "240000, false"})
  void phonesThatReportLessOftenThanTheCarryAllowsAreNeverWhole(int periodMillis, boolean polled) {
    build(cluster.feed("east"));
    east.periodMillis = periodMillis;
    east.polled = polled;
    run(2L * periodMillis + 10_000);
    before = released().size();
    run(200_000);
    restart(3, false);
    run(330_000);

    assertThat(since(east)).noneMatch(Reading::whole);
    assertThat(failed("east")).isNotEmpty();
  }

  /** Their reports are under 5% of the source's, so only the sample shows them. */
  @Test
  void norAreTheyIfTheyAreAFewAmongMany() {
    west = town(Town.WEST, 5 * PHONES, cluster.feed("west"));
    west.periodMillis = 5000;
    east = town(Town.WEST + 1e-5, PHONES, west.feed);
    east.periodMillis = 120_000;
    run(240_000);
    before = released().size();
    run(240_000);

    assertThat(failed("west")).containsExactly(SourceRule.CARRY_TOO_SHORT);
    assertThat(sinceEverywhere()).allMatch(each -> !each.whole() && !each.numbered());
  }

  @ParameterizedTest
  @ValueSource(ints = {40_000, 60_000, 360_000})
  void norIfTheyAreOneSmallTown(long periodMillis) {
    west = town(Town.WEST, 10 * PHONES, cluster.feed("west"));
    east = town(Town.EAST, 150, west.feed);
    east.periodMillis = periodMillis;
    run(periodMillis * 6 / 5 + 50_000);
    before = released().size();
    run(periodMillis);
    assertThat(since(east)).allMatch(each -> !each.whole() && !each.numbered());
    assertThat(failed("west")).containsExactly(SourceRule.LAPSED);
    unseen = lastEpochs(released().size());
    east.periodMillis = 20_000;
    run(40_000);

    assertCompleteThroughout(west);
    assertWholeThroughout();
    assertThat(newest().totals().completeness()).contains(Completeness.COMPLETE);
    assertThat(failed("west")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 50})
  void thatTownIsRememberedWhileMuchOfItsSourceSwitchesOff(int percent) {
    west = town(Town.WEST, 10 * PHONES, cluster.feed("west"));
    east = town(Town.EAST, 70, west.feed);
    east.periodMillis = 90_000;
    run(180_000);
    before = released().size();
    unseen = lastEpochs(before);
    west.phones -= west.phones * percent / 100;
    run(120_000);

    assertThat(since(east)).noneMatch(Reading::whole);
    if (percent > 15) {
      assertCompleteUntilFallen(west, "west");
    } else {
      assertCompleteThroughout(west);
    }
  }

  @Test
  void norIfTheyReportOnlyEarlyInEachMinute() {
    west = town(Town.WEST, PHONES, cluster.feed("west"));
    east = town(Town.EAST, 0, west.feed);
    east.periodMillis = 15_000;
    for (int step = 0; step < 800; step++) {
      before = step == 300 ? released().size() : before;
      east.phones = cluster.world.nowMillis() % 60_000 < 15_000 ? PHONES : 0;
      run(500);
    }

    assertThat(sinceEverywhere()).noneMatch(Reading::whole);
  }

  @Test
  void phonesThatSayTheyHaveLeftAnIncompleteSourceLeaveItsCoverageUnknown() {
    start(cluster.feed("east"));
    change(catalog -> catalog.withSource(catalog.source("east").orElseThrow().withMinPhones(790)));
    east.spoil = each -> new Report(each.phone(), each.timeMillis(), each.lon(), each.lat(), 0, 0);
    east.spoiledPercent = 50;
    run(60_000);

    assertThat(now(east).said()).isEqualTo(Coverage.incomplete(Double.NaN));
  }

  @Test
  void aSourceBelowItsMinPhonesIsNotComplete() {
    start(cluster.feed("east"));
    change(catalog -> catalog.withSource(catalog.source("east").orElseThrow().withMinPhones(790)));
    east.dropped = PHONES / 3;
    run(80_000);
    assertThat(failed("east")).containsExactly(SourceRule.MIN_PHONES);
    east.dropped = 0;
    run(60_000);
    assertNoShortCountIsComplete(east);
    assertWholeNow();
  }

  @Test
  void aLongerMaxDelayAllowsForSlowerBatches() {
    build(cluster.feed("east"));
    east.periodMillis = 28_000;
    east.polled = true;
    run(120_000);
    assertThat(since(east)).noneMatch(Reading::whole);
    change(catalog -> catalog.withSource(Source.named("east", null).withMaxDelay(30_000)));
    run(40_000);
    before = released().size();
    run(90_000);

    assertWholeThroughout();
  }
}
