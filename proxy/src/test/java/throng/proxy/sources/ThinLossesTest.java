package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.model.Bounds;
import throng.model.Coverage;
import throng.model.Grid;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;

/** Losses that are spread over places or time, so that no one number shows them. */
@Execution(ExecutionMode.CONCURRENT)
class ThinLossesTest {
  private static final int PHONES = TwoTowns.PHONES;

  private final TwoTowns towns = new TwoTowns() {};

  @Test
  void refusedVillagesAddUpBesideACity() {
    towns.use(ProxyCluster.within(1, new Bounds(10, 45, 10.3, 45.01)));
    Grid grid = towns.cluster.parameters.grid(towns.cluster.parameters.initialRules());
    int square = grid.quarterPatch(grid.nearestTile(grid.x(10.15), grid.y(Town.LATITUDE)));
    List<Double> tiles =
        IntStream.range(0, 300)
            .map(at -> grid.nearestTile(grid.x(10 + 0.001 * at), grid.y(Town.LATITUDE)))
            .distinct()
            .filter(tile -> grid.quarterPatch(tile) == square)
            .mapToObj(tile -> grid.longitude(grid.servedTileBox(tile).west()) + 0.002)
            .toList();
    towns.west = towns.town(tiles.get(0), 5 * PHONES, towns.cluster.feed("all"));
    List<Town> villages =
        tiles.stream().skip(1).map(at -> towns.town(at, 7, towns.west.feed)).toList();
    towns.settle();
    villages.forEach(
        each -> {
          each.spoil = Flaw.NO_PHONE;
          each.spoiledPercent = 101;
        });
    towns.run(60_000);
    assertThat(villages).noneMatch(each -> towns.now(each).whole());
  }

  /** Only the town's phones report seldom enough to run out, and they are few of their source. */
  @ParameterizedTest
  @ValueSource(strings = {"crashes", "skips", "stalls"})
  void aBriefFaultOfALargeSourceShowsInItsSlowTown(String fault) {
    towns.west = towns.town(Town.WEST, 20 * PHONES, towns.runOf("city"));
    towns.east = towns.town(Town.EAST, PHONES / 2, towns.west.feed);
    towns.west.periodMillis = 10_000;
    towns.east.periodMillis = 28_000;
    towns.settle();
    towns.run(fault.equals("stalls") ? 1000 : 3000);
    Feed feed = towns.west.feed;
    switch (fault) {
      case "stalls" ->
          towns.scenario.towns.forEach(
              each -> each.heldUntil = towns.cluster.world.nowMillis() + 11_000);
      case "crashes" -> towns.cluster.crash(feed);
      default -> {}
    }
    if (!fault.equals("stalls")) {
      towns.scenario.towns.forEach(each -> each.feed = null);
      towns.run(3000);
      Feed next = fault.equals("crashes") ? towns.runOf("city") : feed;
      towns.scenario.towns.forEach(each -> each.feed = next);
    }
    towns.run(70_000);

    towns.keepsBothPromises();
    assertThat(towns.since(towns.east)).anyMatch(each -> !each.whole()).allMatch(Reading::numbered);
    towns.assertCompleteThroughout(towns.west);
    assertThat(towns.now(towns.east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void aTownOfSeldomPhonesShowsAmongPhonesThatComeAndGo() {
    towns.west = towns.town(Town.WEST, 4 * PHONES, towns.cluster.feed("all"));
    towns.west.churn = 150;
    towns.west.periodMillis = 10_000;
    towns.east = towns.town(Town.EAST, 60, towns.west.feed);
    towns.east.periodMillis = 500_000;
    towns.run(1_100_000);

    assertThat(towns.now(towns.east).whole()).isFalse();
  }

  @Test
  void aSecondRunOfANamedPartIsMissed() {
    FeedSource part = FeedSource.named("city").part(0, 1);
    towns.west = towns.town(Town.WEST, 8 * PHONES, towns.runOf(part));
    towns.east = towns.town(Town.EAST, PHONES, towns.runOf(part));
    towns.settle();
    towns.kill(towns.east);
    towns.run(80_000);

    assertThat(towns.now(towns.east).whole()).isFalse();
  }

  /** Under this name, the holdback shows the hamlet in the whole area's count, and in no other. */
  @Test
  void aHamletThatBarelyShowsDoesNotMakeItsSourceServeEverywhere() {
    towns.use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.9, 45.05), Long.MAX_VALUE));
    FeedSource city = FeedSource.named("city14");
    towns.west = towns.town(10.05, PHONES, towns.runOf(city.part(0, 2)));
    towns.town(10.025, 145, towns.west.feed);
    Town dying = towns.town(10.05 + 1e-5, PHONES / 2, towns.runOf(city.part(1, 2)));
    towns.east = towns.town(10.85, PHONES / 2, towns.runOf("far"));
    towns.settle();
    towns.kill(dying);
    towns.run(60_000);

    assertThat(towns.now(towns.west).whole()).isFalse();
    towns.assertCompleteThroughout(towns.east);
  }

  @Test
  void anAddedPartMayWaitForItsShareOfThePhones() {
    FeedSource city = FeedSource.named("city");
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf(city.part(0, 1)));
    towns.east = towns.town(Town.EAST, PHONES, towns.west.feed);
    towns.settle();
    Feed first = towns.runOf(city.part(0, 2));
    Feed second = towns.runOf(city.part(1, 2));
    towns.run(12_000);
    towns.close(towns.west);
    towns.west.feed = first;
    towns.east.feed = second;
    towns.run(60_000);

    towns.assertCompleteThroughout(towns.east);
  }

  @Test
  void aNewTownDoesNotMakeUpForPartOfAnother() {
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf("city"));
    Town part = towns.town(Town.WEST + 1e-5, PHONES / 2, towns.runOf("city"));
    towns.settle();
    towns.kill(part);
    towns.run(60_000);
    towns.town(Town.EAST, PHONES, towns.runOf("city"));
    towns.run(90_000);
    assertThat(towns.now(towns.west).whole()).isFalse();
  }

  @Test
  void idlePhonesThatAreNoLongerLateLeaveNothingBehind() {
    stopBeingLate(false);
  }

  @Test
  void evenIfTheirFeedIsRestarted() {
    stopBeingLate(true);
  }

  private void stopBeingLate(boolean restart) {
    towns.use(ProxyCluster.withCarry(60_000, 6, Long.MAX_VALUE));
    towns.west = towns.town(Town.WEST, PHONES, towns.cluster.feed("all"));
    towns.east = towns.town(Town.EAST, 100, towns.west.feed);
    towns.west.periodMillis = 1000;
    towns.east.periodMillis = 50_000;
    towns.run(90_000);
    towns.east.lagMillis = 120_000;
    towns.run(200_000);
    towns.east.lagMillis = 0;
    if (restart) {
      towns.close(towns.west);
      towns.west.feed = towns.runOf("all");
      towns.east.feed = towns.west.feed;
    }
    towns.run(90_000);
    assertThat(towns.failed("all")).isEmpty();
  }

  @Test
  void butPhonesThatAreAlwaysLateHideNoCarryThatIsTooShort() {
    towns.use(ProxyCluster.withCarry(60_000, 6, Long.MAX_VALUE));
    towns.west = towns.town(Town.WEST, PHONES, towns.cluster.feed("all"));
    towns.east = towns.town(Town.EAST, PHONES / 4, towns.west.feed);
    Town late = towns.town(Town.WEST + 1e-5, 100, towns.west.feed);
    towns.west.periodMillis = 1000;
    towns.east.periodMillis = 150_000;
    late.periodMillis = 50_000;
    late.lagMillis = 120_000;
    late.churn = 10;
    towns.run(400_000);

    assertThat(towns.failed("all")).contains(SourceRule.CARRY_TOO_SHORT);
  }

  @Test
  void aKeylessPartitionWithUnevenWaitsIsMissed() {
    loseAPartitionWithUnevenWaits();

    assertThat(towns.since(towns.east))
        .filteredOn(each -> each.counted() < 0.7)
        .isNotEmpty()
        .noneMatch(Reading::whole);
  }

  @Test
  void andAsSoonAsItsPhonesRunOut() {
    loseAPartitionWithUnevenWaits();

    towns.assertNoShortCountIsWhole();
  }

  private void loseAPartitionWithUnevenWaits() {
    FeedSource topic = FeedSource.named("topic");
    towns.west = towns.town(Town.WEST, 10 * PHONES, towns.memberOf(topic, "a", 2));
    towns.east = towns.town(Town.EAST, PHONES, towns.memberOf(topic, "a", 2));
    towns.east.feed.parts().turnTo(1);
    towns.east.feed.parts().describe(1, false, true);
    for (long wait : List.of(500, 9000, 3000, 500, 9000, 3000, 500, 9000, 6000)) {
      towns.east.heldUntil = towns.cluster.world.nowMillis() + wait;
      towns.run(10_000);
    }
    towns.silence(60_000);
  }
}
