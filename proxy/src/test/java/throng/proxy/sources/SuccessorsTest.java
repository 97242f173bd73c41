package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.model.Bounds;
import throng.model.Coverage;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;

/** What a later run must bring, before a stopped one with no part is forgotten. */
@Execution(ExecutionMode.CONCURRENT)
class SuccessorsTest {
  private static final int PHONES = TwoTowns.PHONES;

  private final TwoTowns towns = new TwoTowns() {};

  @ParameterizedTest
  @CsvSource({"0, 4", "0, 12", "40000, 12"})
  void aKilledFeedThatReturnsWithoutSomePhonesIsMissedUntilTheyAreBack(int away, int percent) {
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf("city"));
    towns.east = towns.town(Town.EAST, 2 * PHONES, towns.runOf("city"));
    towns.west.churn = 3;
    towns.settle();
    towns.kill(towns.east);
    towns.run(away);
    towns.east.dropped = towns.east.phones * percent / 100;
    towns.east.feed = towns.runOf("city");
    towns.run(420_000);
    towns.assertNoShortCountIsWhole();
    towns.east.dropped = 0;
    towns.run(60_000);
    assertCompleteNow();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "3, true", "8, false", "20, false"})
  void underALongCarryASuccessorMayLackATwentieth(int percent, boolean complete) {
    useALongCarry();
    towns.east = towns.town(Town.EAST, 3 * PHONES, towns.runOf("city"));
    settleLong();
    Town copy = towns.town(Town.EAST, towns.east.phones, towns.runOf("city"));
    copy.dropped = copy.phones * percent / 100;
    towns.run(30_000);
    towns.kill(towns.east);
    towns.run(800_000);
    if (complete) {
      towns.assertCompleteThroughout(towns.east);
    } else {
      towns.assertNoShortCountIsWhole();
    }
  }

  @Test
  void andAsManyMoreAsWereSwitchingOffAnyway() {
    useALongCarry();
    towns.east = towns.town(Town.EAST, 3 * PHONES, towns.runOf("city"));
    settleLong();
    for (int step = 0; step < 120; step++) {
      towns.east.phones -= towns.east.phones / 320;
      if (step == 70) {
        deploy(towns.east, 2000);
      }
      towns.run(10_000);
    }
    towns.assertCompleteThroughout(towns.east);
  }

  @Test
  void aFeedThatIsKilledJustAfterItTookSomePhonesIsMissedUnderALongCarry() {
    towns.use(ProxyCluster.withCarry(330_000, 33, Long.MAX_VALUE));
    towns.west = towns.town(Town.EAST, 2200, towns.runOf("city"));
    towns.east = towns.town(Town.EAST + 1e-5, 300, towns.west.feed);
    towns.scenario.towns.forEach(each -> each.periodMillis = 10_000);
    towns.run(330_000);
    towns.settle();
    towns.run(1000);
    towns.east.feed = towns.runOf("city");
    towns.run(8000);
    towns.kill(towns.east);
    towns.run(430_000);

    towns.assertNoShortCountIsComplete(towns.east);
    towns.assertNoShortCountIsWhole();
  }

  /** Its phones are two fifths of the source's, and send under 3% of the rows. */
  @ParameterizedTest
  @CsvSource({"330000, false", "700000, false", "700000, true"})
  void soIsAFeedOfIdlePhonesBesideABusyOne(long ageMillis, boolean closes) {
    startIdleBesideBusy(ageMillis, 264_000);
    towns.stop(towns.east, closes);
    towns.run(400_000);

    towns.assertNoShortCountIsComplete(towns.east);
    towns.assertNoShortCountIsWhole();
  }

  @Test
  void evenIfTheyReportOnlyJustInTime() {
    startIdleBesideBusy(330_000, 330_000);
    towns.kill(towns.east);
    towns.run(100_000);

    towns.assertNoShortCountIsWhole();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unlessItIsDeployedOrTheBusyOneTakesItsPhones(boolean merged) {
    startIdleBesideBusy(330_000, 264_000);
    if (merged) {
      towns.close(towns.east);
      towns.east.feed = towns.west.feed;
    } else {
      deploy(towns.east, 15_000);
    }
    towns.run(400_000);

    towns.assertCompleteThroughout(towns.east);
  }

  private void startIdleBesideBusy(long ageMillis, long periodMillis) {
    towns.use(ProxyCluster.withCarry(330_000, 33, Long.MAX_VALUE));
    towns.west = towns.town(Town.WEST, 2400, towns.runOf("city"));
    towns.east = towns.town(Town.EAST, 1800, towns.runOf("city"));
    towns.west.periodMillis = 10_000;
    towns.east.periodMillis = periodMillis;
    towns.run(ageMillis);
    towns.settle();
  }

  @Test
  void theOthersGrowthDoesNotHideASmallFeedUnderALongCarry() {
    useALongCarry();
    towns.west = towns.town(Town.WEST, 3 * PHONES, towns.runOf("city"));
    towns.east = towns.town(Town.EAST, PHONES / 4, towns.runOf("city"));
    settleLong();
    towns.kill(towns.east);
    for (int step = 0; step < 80; step++) {
      towns.west.phones += 8;
      towns.run(10_000);
    }
    towns.assertNoShortCountIsWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"at once", "later", "after a restart", "under a long carry"})
  void aSoleFeedIsNotReplacedByAnotherTowns(String when) {
    if (when.equals("under a long carry")) {
      useALongCarry();
    }
    towns.east = towns.town(Town.EAST, PHONES, towns.runOf("city"));
    towns.run(towns.cluster.parameters.carryMillis());
    towns.settle();
    towns.close(towns.east);
    towns.run(when.equals("later") ? 100_000 : 0);
    if (when.equals("after a restart")) {
      towns.restart(3, false);
    }
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf("city"));
    towns.run(800_000);
    towns.assertNoShortCountIsComplete(towns.east);
    towns.east.feed = towns.runOf("city");
    towns.run(2 * towns.cluster.parameters.carryMillis() + 30_000);
    assertCompleteNow();
  }

  @Test
  void norIsOneWhosePhonesAreTooThinToShowInAnyTile() {
    towns.use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.5, 45.05), Long.MAX_VALUE));
    Feed country = towns.runOf("city");
    List<Town> villages =
        IntStream.range(0, 8).mapToObj(at -> towns.town(10.3 + 0.021 * at, 90, country)).toList();
    towns.town(Town.WEST, 8 * PHONES, towns.runOf("city"));
    towns.settle();
    towns.town(Town.WEST + 1e-5, PHONES, towns.runOf("city"));
    towns.run(1000);
    towns.cluster.crash(country);
    villages.forEach(each -> each.feed = null);
    towns.run(90_000);
    assertThat(towns.now(villages.get(3)).whole()).isFalse();
  }

  /** Its rows of an epoch's end come in the next, so that fewer phones seem to report. */
  @ParameterizedTest
  @CsvSource({"1000, 500", "2000, 2500", "4000, 4000", "2000, -2000"})
  void aSuccessorThatIsHeldUpGetsNoExcuseForThePhonesThatItLacks(int held, int diesAfter) {
    deployWhileHeldUp(held, diesAfter, true);
  }

  @Test
  void norIfOnlySomeOfItsRowsAre() {
    deployWhileHeldUp(2000, -2000, false);
  }

  private void deployWhileHeldUp(int held, int diesAfter, boolean all) {
    towns.east = towns.town(Town.EAST, 2 * PHONES, towns.runOf("city"));
    Town half = towns.town(Town.EAST + 1e-5, 2 * PHONES, towns.east.feed);
    towns.scenario.towns.forEach(each -> each.periodMillis = 10_000);
    towns.run(60_000);
    towns.settle();
    half.feed = towns.runOf("city");
    towns.run(10_000 - held);
    half.heldUntil = towns.cluster.world.nowMillis() + held + 2000;
    towns.run(held + diesAfter);
    towns.kill(towns.east);
    towns.east.feed = half.feed;
    towns.east.heldUntil = all ? half.heldUntil : 0;
    towns.east.dropped = towns.east.phones * 16 / 100;
    towns.run(90_000);
    towns.assertNoShortCountIsComplete(towns.east);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void phonesThatSwitchOffDuringADeployLeaveADoubtThatEnds(int percent) {
    towns.east = towns.town(Town.EAST, 4 * PHONES, towns.runOf("city"));
    towns.settle();
    deploy(towns.east, 15_000);
    towns.east.phones -= towns.east.phones * percent / 100;
    towns.run(90_000);
    // Most of them have by then come through the new run, which vouches for them.
    assertThat(towns.now(towns.east).said())
        .isEqualTo(percent < 10 ? Coverage.COMPLETE : Coverage.FALLEN);
    deploy(towns.east, 15_000);
    towns.run(270_000);
    if (percent == 10) {
      assertThat(towns.now(towns.east).said()).as("until they are back").isEqualTo(Coverage.FALLEN);
      while (towns.east.phones < 4 * PHONES) {
        towns.east.phones += 20;
        towns.run(10_000);
      }
      towns.run(30_000);
    }
    assertCompleteNow();
    assertThat(towns.since(towns.east)).allMatch(Reading::whole);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 20_000})
  void aNeighbourOnTheSameGroundThatClosesIsNoDeploy(int periodMillis) {
    towns.east = towns.town(Town.EAST, PHONES / 4, towns.runOf("city"));
    towns.east.periodMillis = periodMillis;
    towns.settle();
    Town other = towns.town(Town.EAST + 1e-5, PHONES, towns.runOf("city"));
    towns.run(20_000);
    towns.settle();
    towns.close(towns.east);
    deploy(other, 15_000);
    towns.run(420_000);
    assertThat(towns.failed("city")).containsExactly(SourceRule.SILENT);
    towns.assertNoShortCountIsWhole();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongOutageDoesNotExcuseASuccessorThatLacksATown(boolean closes) {
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf("city"));
    towns.east = towns.town(Town.EAST, PHONES / 9, towns.west.feed);
    towns.settle();
    towns.stop(towns.west, closes);
    towns.east.feed = null;
    towns.run(400_000);

    towns.west.feed = towns.runOf("city");
    towns.run(420_000);
    towns.assertNoShortCountIsWhole();

    towns.east.feed = towns.west.feed;
    towns.run(80_000);
    assertCompleteNow();
  }

  @Test
  void norDoesGrowthElsewhereOneThatLacksMuchOfOne() {
    towns.west = towns.town(Town.WEST, 4 * PHONES, towns.runOf("city"));
    towns.east = towns.town(Town.EAST, PHONES / 2, towns.west.feed);
    towns.settle();
    towns.kill(towns.west);
    towns.west.feed = towns.runOf("city");
    towns.east.feed = towns.west.feed;
    towns.east.dropped = towns.east.phones * 2 / 5;

    for (int epoch = 0; epoch < 15; epoch++) {
      towns.west.phones += 40;
      towns.run(10_000);
    }

    towns.assertNoShortCountIsComplete(towns.east);
  }

  /** The town is under 2% of its feed's phones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesTheSizeOfTheRestOfItsFeed(boolean closes) {
    towns.west = towns.town(Town.WEST, 12 * PHONES, towns.runOf("city"));
    towns.east = towns.town(Town.EAST, PHONES / 2, towns.west.feed);
    towns.settle();
    towns.stop(towns.west, closes);
    towns.west.feed = towns.runOf("city");
    towns.east.feed = towns.west.feed;
    towns.east.dropped = towns.east.phones / 5;
    towns.run(120_000);
    towns.assertNoShortCountIsComplete(towns.east);

    towns.east.dropped = 0;
    towns.run(60_000);
    assertCompleteNow();
  }

  @Test
  void aRunThatHasAsManyPhonesStandsInThoughMostAreNewAfterALongOutage() {
    towns.east = towns.town(Town.EAST, PHONES, towns.runOf("city"));
    towns.settle();
    towns.kill(towns.east);
    towns.run(330_000);
    towns.east.phones = PHONES / 4;
    towns.east.feed = towns.runOf("city");
    towns.town(Town.EAST + 1e-5, 3 * PHONES / 4, towns.east.feed);
    towns.run(120_000);

    assertCompleteNow();
    towns.unseen = towns.epochsSinceFault();
  }

  @Test
  void soDoesOneOfItsPartThatBeganBeforeTheTablesWereLost() {
    FeedSource part = FeedSource.named("city").part(0, 1);
    towns.east = towns.town(Town.EAST, PHONES, towns.runOf(part));
    towns.settle();
    Feed next = towns.runOf(part);
    towns.town(Town.EAST + 1e-5, 2, next).periodMillis = 1000;
    towns.run(20_000);
    towns.kill(towns.east);
    towns.restart(3, false);
    towns.east.feed = next;
    towns.run(150_000);

    assertCompleteNow();
  }

  private void deploy(Town town, long overlapMillis) {
    Town copy = towns.town(town.longitude, town.phones, towns.runOf("city"));
    copy.periodMillis = town.periodMillis;
    towns.run(overlapMillis);
    towns.scenario.towns.remove(copy);
    towns.close(town);
    town.feed = copy.feed;
  }

  private void useALongCarry() {
    towns.use(ProxyCluster.withCarry(600_000, 30, Long.MAX_VALUE));
  }

  private void settleLong() {
    towns.run(600_000);
    towns.settle();
  }

  private void assertCompleteNow() {
    assertThat(towns.scenario.everywhere(towns.newest()).said()).isEqualTo(Coverage.COMPLETE);
  }
}
