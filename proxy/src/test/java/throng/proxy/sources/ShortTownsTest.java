package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Coverage;
import throng.model.Grid;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;

/** Phones pass for switched off only where their town has its number again. */
class ShortTownsTest extends TwoTowns {
  @Test
  void aSuccessorLacksAFewOfATownThatIsNotAmongTheFullest() {
    use(ProxyCluster.within(1, new Bounds(10, 45, 10.8, 45.002)));
    Feed old = runOf("city");
    IntStream.range(1, 131).forEach(at -> town(Town.EAST + 0.0058 * at, 90, old));
    east = town(Town.WEST, 80, old);
    run(30_000 - cluster.world.nowMillis() % 10_000);
    run(20_000);
    before = released().size();
    cluster.crash(old);
    Feed next = runOf("city");
    scenario.towns.forEach(each -> each.feed = next);
    east.dropped = 11;
    run(70_000);

    assertThat(now(east).said().isIncomplete()).isTrue();
    unseen = epochsSinceFault();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orMuchOfOneAfterAnOutage(boolean closes) {
    startWithASmallEast(runOf("city"));
    stop(west, closes);
    east.feed = null;
    run(345_000);
    comeBack(runOf("city"), 60);
    run(closes ? 400_000 : 120_000);

    assertNoShortCountIsComplete(east);
    assertThat(now(east).said().isIncomplete()).isEqualTo(!closes);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
    assertCompleteOnceTheyAreBack(40_000);
  }

  /** A partition, like a JSON part, is the same sender when it returns. */
  @Test
  void soDoesAPartitionThatReturns() {
    Feed member = memberOf(FeedSource.named("city"), "log", 1);
    startWithASmallEast(member);
    west.feed = null;
    east.feed = null;
    run(60_000);
    comeBack(member, 60);
    run(120_000);

    assertNoShortCountIsComplete(east);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
    assertCompleteOnceTheyAreBack(40_000);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "20000, false"})
  void orASuccessorUnderALongCarry(int away, boolean closes) {
    use(ProxyCluster.withCarry(600_000, 30, Long.MAX_VALUE));
    west = town(Town.WEST, 4 * PHONES, runOf("city"));
    east = town(Town.EAST, PHONES / 4, west.feed);
    scenario.towns.forEach(each -> each.periodMillis = 60_000);
    run(600_000);
    settle();
    stop(west, closes);
    east.feed = null;
    run(away);
    comeBack(runOf("city"), 40);
    run(800_000);

    assertNoShortCountIsComplete(east);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
    assertCompleteOnceTheyAreBack(100_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 100})
  void orOneThatStartsWithTheProxies(int percent) {
    startWithASmallEast(runOf("city"));
    kill(west);
    east.feed = null;
    restart(3, false);
    comeBack(runOf("city"), percent);
    run(200_000);

    assertNoShortCountIsComplete(east);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
    assertCompleteOnceTheyAreBack(40_000);
  }

  @Test
  void theSourceIsNamedAndCanBeRetired() {
    startWithASmallEast(runOf("city"));
    kill(west);
    comeBack(runOf("city"), 50);
    run(90_000);
    assertThat(failed("city")).containsExactly(SourceRule.SILENT);

    east.phones -= east.dropped;
    east.dropped = 0;
    retire("city");
    run(70_000);

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
    unseen = epochsSinceFault();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 97})
  void aPartThatKeepsOnlySomeOfItsPhonesHasFallen(int percent) {
    west = town(Town.WEST, 4 * PHONES, runOf(FeedSource.named("city").part(0, 2)));
    east = town(Town.EAST, PHONES / 2, runOf(FeedSource.named("city").part(1, 2)));
    settle();
    east.dropped = east.phones * percent / 100;
    run(120_000);

    List<Reading> mostlyOut = since(east).stream().filter(each -> each.counted() < 0.8).toList();
    assertThat(mostlyOut).isNotEmpty().allMatch(each -> !each.said().equals(Coverage.COMPLETE));
    assertCompleteThroughout(west);
    unseen = epochsSinceFault();
  }

  /** An airport loses phones all the time, and keeps its number. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTownOfPassersByIsNotAwaited(boolean tablesLost) {
    west = town(Town.WEST, 4 * PHONES, runOf("city"));
    east = town(Town.EAST, PHONES / 4, west.feed);
    east.churn = 4;
    settle();
    kill(west);
    east.feed = null;
    if (tablesLost) {
      restart(3, false);
    }
    run(10_000);
    comeBack(runOf("city"), 0);
    run(90_000);

    assertThat(scenario.everywhere(newest()).said()).isEqualTo(Coverage.COMPLETE);
    unseen = epochsSinceFault();
  }

  @Test
  void growthElsewhereHidesNoTownAfterLostTables() {
    startWithASmallEast(runOf("city"));
    kill(west);
    east.feed = null;
    restart(3, false);
    west.phones += east.phones / 2;
    comeBack(runOf("city"), 50);
    run(90_000);
    unseen = epochsSinceFault();

    assertNoShortCountIsComplete(east);
  }

  /** The smaller surge is under twice the town. */
  @ParameterizedTest
  @CsvSource({"800, false", "800, true", "500, false"})
  void aSurgeElsewhereHidesNoTown(int surge, boolean ends) {
    Feed member = memberOf(FeedSource.named("city"), "log", 1);
    west = town(Town.WEST, 2 * PHONES, member);
    east = town(Town.EAST, surge == 500 ? PHONES / 2 : PHONES / 8, member);
    settle();
    west.phones += surge;
    run(30_000);
    west.feed = null;
    east.feed = null;
    west.phones -= ends ? surge : 0;
    run(20_000);
    comeBack(member, 100);
    run(80_000);
    unseen = epochsSinceFault();

    assertThat(now(east).said()).isNotEqualTo(Coverage.COMPLETE);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
  }

  /** No tile gains enough in an epoch to show. */
  @Test
  void aSlowAndThinSurgeThatEndsInAPauseIsNotAwaited() {
    assertThat(afterAThinSurge(false)).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void norDoesItHideATown() {
    assertThat(afterAThinSurge(true)).isNotEqualTo(Coverage.COMPLETE);
  }

  private Coverage afterAThinSurge(boolean lacksATown) {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.3, 45.01), Long.MAX_VALUE));
    Feed member = memberOf(FeedSource.named("city"), "log", 1);
    IntStream.range(0, 12).forEach(at -> east = town(10.01 + 0.022 * at, 400, member));
    settle();
    for (int epoch = 0; epoch < 12; epoch++) {
      scenario.towns.forEach(each -> each.phones += 35);
      run(10_000);
    }
    scenario.towns.forEach(each -> each.feed = null);
    scenario.towns.forEach(each -> each.phones = 400);
    run(20_000);
    scenario.towns.forEach(each -> each.feed = member);
    Town town = scenario.towns.get(6);
    town.dropped = lacksATown ? town.phones : 0;
    run(80_000);
    unseen = epochsSinceFault();

    return (lacksATown ? now(town) : scenario.everywhere(newest())).said();
  }

  /** Each lacks too few to show, and together they lack under 2% of their square. */
  @Test
  void norDoesACityHideTheThinTilesBesideIt() {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.1), Long.MAX_VALUE));
    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    Box square = grid.patchBox(grid.quarterPatch(grid.nearestTile(grid.x(10.1), grid.y(45.05))));
    Feed old = runOf("city");
    for (int at = 0; at < 13; at++) {
      double x = square.west() + (at % 4 + 0.5) * (square.east() - square.west()) / 4;
      double y = square.south() + (at / 4 + 0.5) * (square.north() - square.south()) / 4;
      east = town(grid.longitude(x) + 1e-6 * at, at == 0 ? 36_000 : 700, old);
      east.latitude = grid.latitude(y);
    }
    settle();
    cluster.crash(old);
    Feed next = runOf("city");
    scenario.towns.forEach(each -> each.feed = next);
    scenario.towns.stream().skip(1).forEach(each -> each.dropped = 56);
    run(120_000);
    unseen = lastEpochs(released().size());

    assertThat(scenario.coverage(newest(), square)).isNotEqualTo(Coverage.COMPLETE);
  }

  @Test
  @ExpectedToFail(
      value = "cover-94: under a long carry, a loss of phones that report seldom shows late",
      withExceptions = AssertionError.class)
  void norDoPhonesThatReportSeldomUnderALongCarry() {
    use(ProxyCluster.withCarry(600_000, 30, Long.MAX_VALUE));
    west = town(Town.WEST, 4 * PHONES, runOf("city"));
    east = town(Town.EAST, 2 * PHONES, west.feed);
    scenario.towns.forEach(each -> each.periodMillis = 240_000);
    run(600_000);
    settle();
    kill(west);
    comeBack(runOf("city"), 12);
    run(700_000);
    unseen = epochsSinceFault();

    assertThat(since(east))
        .filteredOn(each -> each.counted() < 0.94)
        .extracting(Reading::said)
        .doesNotContain(Coverage.COMPLETE);
  }

  @ParameterizedTest
  @CsvSource({"20, false", "45, false", "45, true", "70, false", "70, true"})
  void aStadiumThatEmptiesIsNotAwaitedForGood(int switchOff, boolean closes) {
    west = town(Town.WEST, 3 * PHONES, runOf("city"));
    east = town(Town.EAST, PHONES / 4, west.feed);
    settle();
    stop(west, closes);
    east.phones -= switchOff;
    comeBack(runOf("city"), 0);
    run(60_000);
    east.phones = 0;
    run(60_000);
    unseen = epochsSinceFault();

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  /** The rest are gone before the run can be forgotten. */
  @Test
  void norIsAStationWhoseTrainLeavesAtOnce() {
    assertThat(afterTheTrainHasLeft(true)).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void norOneWhoseRunIsKilled() {
    assertThat(afterTheTrainHasLeft(false)).isEqualTo(Coverage.COMPLETE);
  }

  private Coverage afterTheTrainHasLeft(boolean closes) {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.01), Long.MAX_VALUE));
    west = town(Town.WEST, 26_000, runOf("city"));
    east = town(10.15, 3000, west.feed);
    settle();
    stop(west, closes);
    east.phones -= 240;
    comeBack(runOf("city"), 0);
    run(20_000);
    east.phones = 0;
    run(90_000);
    unseen = epochsSinceFault();
    return now(east).said();
  }

  @Test
  void norAFairThatFillsSixTiles() {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.3, 45.01), Long.MAX_VALUE));
    west = town(Town.WEST, 8000, runOf("city"));
    List<Town> fair =
        IntStream.range(0, 6).mapToObj(at -> town(10.1 + 0.022 * at, 1500, west.feed)).toList();
    settle();
    kill(west);
    Feed next = runOf("city");
    scenario.towns.forEach(each -> each.feed = next);
    fair.forEach(each -> each.phones -= 300);
    run(70_000);
    assertThat(now(fair.get(0)).whole()).isFalse();
    fair.forEach(each -> each.phones = 0);
    run(70_000);
    unseen = epochsSinceFault();

    assertThat(fair).allMatch(each -> now(each).whole());
  }

  /** They are 4% of the town, and under 1% of the feed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void norIsOneInWhichAFewSwitchOffAsItsRunIsKilled(int leaveInAnEpoch) {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.01), Long.MAX_VALUE));
    west = town(Town.WEST, 26_000, runOf("city"));
    east = town(10.15, 6000, west.feed);
    settle();
    kill(west);
    east.phones -= 240;
    comeBack(runOf("city"), 0);
    run(70_000);
    assertThat(now(east).said()).isEqualTo(Coverage.FALLEN);
    for (int epoch = 0; epoch < 10; epoch++) {
      east.phones -= leaveInAnEpoch;
      run(10_000);
    }
    assertThat(now(east).said()).as("while it still lacks them").isEqualTo(Coverage.FALLEN);

    east.phones = leaveInAnEpoch == 0 ? 6000 : 0;
    run(60_000);
    unseen = epochsSinceFault();

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void norOneOfWhichMostDoAsItsRunCloses() {
    startWithASmallEast(runOf("city"));
    close(west);
    east.phones -= east.phones * 6 / 10;
    comeBack(runOf("city"), 0);
    run(120_000);
    unseen = epochsSinceFault();

    assertThat(now(east).whole()).isTrue();
  }

  @Test
  void growthElsewhereHidesNotEvenAnEighthAfterLostTables() {
    start(null);
    kill(west);
    east.feed = null;
    restart(3, false);
    west.phones += east.phones / 7;
    comeBack(runOf("west"), 12);
    run(90_000);
    unseen = epochsSinceFault();

    assertNoShortCountIsComplete(east);
  }

  @Test
  void phonesThatRideToAnotherTownWhileAllProxiesRestartLeaveNoDoubt() {
    start(null);
    restart(3, false);
    int riders = east.phones / 8;
    east.phones -= riders;
    west.phones += riders;
    run(120_000);
    unseen = epochsSinceFault();

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void aCrowdThatLeftEarlierHidesNoLossOfTheResidents() {
    startWithASmallEast(runOf("city"));
    Town crowd = town(Town.EAST + 1e-5, 3 * east.phones, east.feed);
    run(40_000);
    crowd.phones = 0;
    run(70_000);
    kill(west);
    comeBack(runOf("city"), 100);
    run(120_000);
    unseen = epochsSinceFault();

    assertThat(now(east).said().isIncomplete()).isTrue();
  }

  @Test
  void aTownIsNotTakenToEmptyByASecondFault() {
    startWithASmallEast(runOf("city"));
    kill(west);
    comeBack(runOf("city"), 40);
    run(70_000);
    east.feed = null;
    close(west);
    comeBack(runOf("city"), 88);
    run(360_000);
    comeBack(west.feed, 40);
    run(60_000);
    unseen = epochsSinceFault();

    assertThat(now(east).said().isIncomplete()).isTrue();
  }

  @Test
  void aTrainThatPassesThroughDoesNotEndTheWait() {
    startWithASmallEast(runOf("city"));
    kill(west);
    comeBack(runOf("city"), 35);
    run(70_000);
    Town train = town(Town.EAST + 1e-5, east.phones / 2, east.feed);
    run(30_000);
    train.phones = 0;
    run(40_000);
    before = released().size();
    run(90_000);

    assertNoShortCountIsComplete(east);
    assertCompleteThroughout(west);
    east.dropped = 0;
    run(40_000);
    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
    unseen = lastEpochs(released().size());
  }

  /** The east has under a twentieth of the phones. */
  private void startWithASmallEast(Feed feed) {
    west = town(Town.WEST, 3 * PHONES, feed);
    east = town(Town.EAST, PHONES / 8, feed);
    settle();
  }

  private void comeBack(Feed feed, int percentLacking) {
    west.feed = feed;
    east.feed = feed;
    east.dropped = east.phones * percentLacking / 100;
  }

  private void assertCompleteOnceTheyAreBack(long millis) {
    east.dropped = 0;
    run(millis);
    assertThat(scenario.everywhere(newest()).said()).isEqualTo(Coverage.COMPLETE);
    unseen = fallenEpochs();
  }
}
