package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Report;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Origin;
import throng.model.Coverage;
import throng.model.Role;
import throng.model.Source;
import throng.model.SourceRule;
import throng.net.rpc.Network;
import throng.proxy.clock.FeedLeases;
import throng.proxy.sources.Scenario.Reading;
import throng.testkit.SimMachine;

/** Feeds are restarted, deployed, mirrored and ended. */
class RunsTest extends TwoTowns {
  @ParameterizedTest
  @CsvSource({"0, 0", "2, 0", "0, 5000", "0, 20000", "0, 90000", "2, 20000"})
  void aDeployThatOverlapsIsCompleteThroughout(int parts, int overlapMillis) {
    FeedSource source = FeedSource.named("both");
    List<Town> towns =
        IntStream.range(0, 2)
            .mapToObj(
                part ->
                    town(
                        part == 0 ? Town.WEST : Town.EAST,
                        PHONES,
                        runOf(parts == 0 ? source : source.part(part, parts))))
            .toList();
    towns.forEach(town -> town.churn = 12);
    settle();
    for (int deploy = 0; deploy < 4; deploy++) {
      Town town = towns.get(deploy % 2);
      Feed next = runOf(parts == 0 ? source : source.part(deploy % 2, parts));
      Town copy = town(town.longitude, PHONES, next);
      copy.churn = town.churn;
      run(overlapMillis);
      scenario.towns.remove(copy);
      close(town);
      town.feed = next;
      run(13_000);
    }
    run(60_000);

    assertWholeThroughout();
    assertThat(cluster.sources()).singleElement().matches(each -> each.parts() == 2);
  }

  /** The new run's newest time jumps as it gets the rest, and the part's never does. */
  @Test
  void soIsOneWhoseNewRunFirstGetsOnlyLateReports() {
    FeedSource part = FeedSource.named("east").part(0, 1);
    build(runOf(part));
    east.churn = 12;
    settle();
    Town late = town(Town.EAST, 200, runOf(part));
    late.lagMillis = 3000;
    late.churn = east.churn;
    run(24_000);
    close(east);
    east.feed = late.feed;
    run(60_000);

    assertWholeThroughout();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneOfTwoRunsThatStopsIsWaitedFor(boolean closes) {
    west = town(Town.WEST, PHONES, runOf("both"));
    east = town(Town.EAST, PHONES, runOf("both"));
    settle();
    stop(west, closes);
    run(120_000);
    assertThat(now(west).said().share()).isLessThan(DOUBT);
    west.feed = runOf("both");
    run(50_000);

    assertThat(sinceEverywhere()).allMatch(Reading::numbered);
    assertWholeNow();
  }

  @Test
  void soIsOneThatSeemedToBeTakenOverByALaterNeighbour() {
    west = town(Town.WEST, PHONES, runOf("both"));
    settle();
    east = town(Town.EAST, PHONES, runOf("both"));
    run(20_000);
    settle();
    close(west);
    run(120_000);
    assertThat(failed("both")).containsExactly(SourceRule.SILENT);
    west.feed = runOf("both");
    run(50_000);

    assertWholeNow();
  }

  @Test
  void andOneWhoseOverlappingSuccessorLacksSomePhones() {
    start(cluster.feed("east"));
    Town copy = town(Town.EAST, PHONES * 2 / 3, runOf("east"));
    run(20_000);
    kill(east);
    run(120_000);
    assertShortAndNumbered();
    assertThat(now(copy).said().share()).isCloseTo(2 / 3.0, within(DOUBT));
  }

  @Test
  void ifThatOneClosesNobodyKnowsWhetherTheySwitchedOff() {
    start(cluster.feed("east"));
    town(Town.EAST, PHONES * 2 / 3, runOf("east"));
    run(20_000);
    close(east);
    run(600_000);
    assertNoShortCountIsComplete(east);
    unseen = fallenEpochs();
  }

  @Test
  void phonesThatSwitchedOffWhileTheirFeedWasRestartedAreMissedUntilItIsRetired() {
    start(cluster.feed("east"));
    kill(east);
    run(40_000);
    east.phones = PHONES * 2 / 3;
    east.feed = runOf("east");
    run(45_000);
    unseen = epochsSinceFault();
    assertThat(since(east))
        .filteredOn(each -> each.counted() < 1 - DOUBT)
        .noneMatch(Reading::whole);
    run(400_000);
    assertThat(now(east).whole()).isFalse();
    unseen = epochsSinceFault();

    retire("east");
    run(60_000);
    assertWholeNow();
  }

  @Test
  void aSuccessorWithAnotherNameEndsTheLoss() {
    start(cluster.feed("east"));
    kill(east);
    run(40_000);
    east.feed = cluster.feed("successor");
    run(80_000);

    assertWholeNow();
  }

  @ParameterizedTest
  @ValueSource(ints = {PHONES / 2, 50})
  void oneThatLacksATownDoesNotEmptyIt(int phones) {
    build(null);
    east.phones = phones;
    settle();
    kill(west);
    east.feed = null;
    west.feed = cluster.feed("successor");
    run(150_000);

    assertThat(now(east).said().share()).isLessThan(DOUBT);
  }

  @Test
  void norDoesOneThatLacksAThirdOfIt() {
    start(cluster.feed("east"));
    kill(east);
    east.dropped = PHONES / 3;
    east.feed = cluster.feed("successor");
    run(100_000);

    assertThat(now(east).said().share()).isCloseTo(2 / 3.0, within(DOUBT));
  }

  @ParameterizedTest
  @CsvSource({
    "0, 40000, true",
    "40000, 200000, true",
    "0, 400000, true",
    "0, -3600000, true",
    "0, -3600000, false",
    "60000, 7200000, true"
  })
  void aNextRunThatRefusesEveryReportLacksItsTown(
      int pauseMillis, long lagMillis, boolean library) {
    start(eastern(library));
    Feed first = east.feed;
    if (library) {
      close(east);
    }
    run(pauseMillis);
    east.feed = library ? runOf("east") : first;
    east.lagMillis = lagMillis;
    run(lagMillis > HOUR_MILLIS ? 1_400_000 : 80_000);
    assertThat(now(east).said().share()).isZero();
    assertShortAndNumbered();
    east.lagMillis = 0;
    run(60_000);

    assertWholeNow();
  }

  @Test
  void soDoesOneThatDiesWhileItLags() {
    start(cluster.feed("east"));
    close(east);
    east.feed = runOf("east");
    east.lagMillis = 40_000;
    run(70_000);
    kill(east);
    run(70_000);

    assertShortAndNumbered();
  }

  @Test
  void andOneThatIsBehindInOneOfItsTowns() {
    start(null);
    close(west);
    east.feed = null;
    west.feed = runOf("west");
    east.feed = west.feed;
    east.lagMillis = 200_000;
    run(110_000);

    assertThat(now(east).said().share()).isLessThan(DOUBT);
  }

  @Test
  void andOneWhoseTownIsPartlyOnAnotherFeed() {
    start(cluster.feed("east"));
    town(Town.EAST, PHONES / 2, west.feed).periodMillis = 10_000;
    close(east);
    run(40_000);
    east.feed = runOf("east");
    east.lagMillis = 200_000;
    run(60_000);

    assertThat(now(east).said().share()).isCloseTo(0.5, within(DOUBT));
  }

  @Test
  void andOneThatRefusesUnderHalf() {
    start(cluster.feed("east"));
    close(east);
    east.feed = runOf("east");
    east.spoil = Flaw.NO_PHONE;
    east.spoiledPercent = 45;
    run(80_000);

    assertThat(now(east).said().share()).isCloseTo(0.55, within(DOUBT));
  }

  @Test
  void shortRunsAreOnePartUntilTheyRefuseEveryReport() {
    runEveryFifteenSecondsAndTurnLate();

    assertThat(now(east).whole()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "cover-72: phones that come and go while all rows are late have no coverage",
      withExceptions = AssertionError.class)
  void andThenTheirCoverageIsZero() {
    runEveryFifteenSecondsAndTurnLate();

    assertThat(now(east).said().share()).isZero();
  }

  private void runEveryFifteenSecondsAndTurnLate() {
    west = town(Town.WEST, PHONES, cluster.feed("west"));
    east = town(Town.EAST, PHONES, null);
    east.polled = true;
    east.periodMillis = 15_000;
    east.churn = 12;
    for (int run = 0; run < 110; run++) {
      if (run == 12) {
        assertThat(sinceEverywhere()).hasSizeGreaterThan(5).allMatch(Reading::whole);
        east.lagMillis = HOUR_MILLIS;
      }
      before = run == 6 ? released().size() : before;
      east.feed = runOf("east");
      run(15_000);
      close(east);
    }
  }

  @ParameterizedTest
  @CsvSource({"7200000, 0, true", "100, 25, true", "100, 25, false"})
  void aMirrorFailsOnlyIfNobodyKnowsWhoseRowsItRefuses(
      long lagMillis, int spoiledPercent, boolean named) {
    start(cluster.feed("east"));
    Town mirror = town(Town.EAST, PHONES / 2, cluster.feed("mirror"));
    mirror.lagMillis = -100;
    settle();
    mirror.lagMillis = lagMillis;
    mirror.spoil = good -> Flaw.NO_PLACE.apply(named ? good : Flaw.NO_PHONE.apply(good));
    mirror.spoiledPercent = spoiledPercent;
    run(90_000);
    assertThat(failed("mirror").contains(SourceRule.REFUSED)).isEqualTo(!named);
    assertThat(failed("east")).isEmpty();
    close(mirror);
    run(12_000);
    retire("mirror");
    run(20_000);

    assertWholeNow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMirrorThatIsHoursBehindHidesNoLossAndIsForgottenOnceItStops(boolean feedRunsAgain) {
    start(cluster.feed("east"));
    Town mirror = town(Town.EAST, PHONES, cluster.feed("mirror"));
    mirror.lagMillis = 2 * HOUR_MILLIS;
    run(30_000);
    close(east);
    run(60_000);
    east.feed = feedRunsAgain ? runOf("east") : null;
    run(70_000);
    close(mirror);
    run(45_000);

    assertThat(cluster.sources()).extracting(each -> each.name()).containsExactly("east", "west");
    assertThat(now(east).whole()).isEqualTo(feedRunsAgain);
    assertThat(now(west).whole()).isTrue();
  }

  @Test
  void aLateCopyThatClosesLeavesASilentFeedsPhonesMissing() {
    start(cluster.feed("east"));
    east.feed = cluster.feed("copy");
    east.lagMillis = 40_000;
    run(40_000);
    close(east);
    run(90_000);

    assertThat(now(east).said().share()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"stray", "east"})
  void aStrayRunLeavesNothingBehind(String source) {
    start(cluster.feed("east"));
    List<Report> old = sentFromEast();
    Feed stray = runOf(source);
    old.forEach(each -> cluster.send(stray, each));
    cluster.sendCrowd(stray, 100, cluster.world.nowMillis() - 24 * HOUR_MILLIS);
    assertThat(stray.finish()).isNotNull();
    run(42_000);

    assertWholeNow();
    assertThat(cluster.sources()).hasSize(2).allMatch(each -> each.parts() == 1);
  }

  @Test
  void aSourceThatWasNeverCompleteButLargeForMinutesIsWaitedFor() {
    build(cluster.feed("east"));
    east.spoil = Flaw.NO_PHONE;
    east.spoiledPercent = 10;
    run(330_000);
    kill(east);
    run(90_000);

    assertThat(failed("east")).containsExactly(SourceRule.SILENT);
  }

  @Test
  void aSourceThatTheOperatorAddedIsWaitedForInItsAreaAlone() {
    String area = "POLYGON ((10.014 45, 10.016 45, 10.016 45.001, 10.014 45.001, 10.014 45))";
    change(catalog -> catalog.withSource(Source.named("east", null).withArea(area)));
    west = town(Town.WEST, PHONES, cluster.feed("west"));
    east = town(Town.EAST, PHONES, null);
    run(60_000);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
    assertThat(now(east).said()).isEqualTo(Coverage.incomplete(Double.NaN));
    east.feed = cluster.feed("east");
    run(50_000);

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void aClientThatDeclaresNothingIsAtBestNotKnownToBeComplete() {
    start(cluster.mute("east"));

    assertThat(now(east).said()).isEqualTo(Coverage.unstated(1));
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceCanStartOrStopNamingItsParts(boolean namedFirst) {
    FeedSource plain = FeedSource.named("east");
    start(runOf(namedFirst ? plain.part(0, 1) : plain));
    close(east);
    east.feed = runOf(namedFirst ? plain : plain.part(0, 1));
    run(90_000);

    assertWholeNow();
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, 60000",
    "0, false, 3720000",
    "3, false, 60000",
    "3, false, 3720000",
    "3, true, 60000",
    "3, true, 3720000"
  })
  void revokingItsCertificateEndsASource(int proxiesRestarted, boolean disksLost, long deadMillis) {
    start(cluster.feed("east"));
    kill(east);
    restart(proxiesRestarted, disksLost);
    run(deadMillis);
    revoke("another");
    run(70_000);
    assertThat(now(east).whole()).isFalse();
    east.phones = 0;
    run(40_000);
    unseen = lastEpochs(5);
    revoke("east");
    run(20_000);

    assertWholeNow();
  }

  @Test
  void manyShortRunsLeaveRoomToHearOfAnother() {
    Network network = cluster.world.client("short", Role.FEED).network();
    long epoch = cluster.parameters.epochs().at(cluster.world.nowMillis());
    Origin origin = FeedSource.DEFAULT.origin("short");
    for (SimMachine<?> proxy : cluster.proxies) {
      IntStream.rangeClosed(1, FeedLeases.MAX_FEEDS)
          .mapToObj(
              run -> new Progress(origin.feed(run), 1, epoch, true, origin, List.of(), List.of()))
          .map(closed -> network.call(proxy.node(), FeedProtocol.PROGRESS, closed, 5000))
          .toList()
          .forEach(cluster.world::await);
    }
    run(30_000);
    start(cluster.feed("east"));

    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }
}
