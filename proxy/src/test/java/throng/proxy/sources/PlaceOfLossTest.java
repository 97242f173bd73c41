package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.Coverage;
import throng.model.Grid;
import throng.model.RuleChange;
import throng.model.SourceRule;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;
import throng.testkit.World;

/** A loss shows in the tiles where it is, and in no smaller ground. */
class PlaceOfLossTest extends TwoTowns {
  /** A tile ends here, and the service area 60 m further on. */
  private static final double TILE_EDGE = 1785 * 4 * 14_038 / 1e7;

  @ParameterizedTest
  @CsvSource({"0.002, false", "0.002, true", "0.0002, false"})
  void anyPartOfATileThatLacksPhonesIsIncomplete(double degreesApart, boolean lagging) {
    west = town(Town.EAST - degreesApart, PHONES, cluster.feed("west"));
    east = town(Town.EAST, PHONES, cluster.feed("east"));
    settle();
    if (lagging) {
      east.lagMillis = 60_000;
    } else {
      kill(east);
    }
    run(100_000);
    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    int x = (int) grid.x(Town.EAST);

    assertThat(now(east).said().share()).isCloseTo(0.5, within(DOUBT));
    assertThat(scenario.coverage(newest(), new Box(x - 500, 0, x + 500, 10_000)).complete())
        .isFalse();
  }

  @Test
  void aHealthyEpochListsNoPatch() {
    start(cluster.feed("east"));

    assertThat(newest().totals().completeness()).contains(Completeness.COMPLETE);
  }

  @ParameterizedTest
  @CsvSource({"50, false", "101, false", "50, true"})
  void phonesWithNoPositionAreMissingFromTheirTownButNotFromTheWhole(
      int percent, boolean inTheWest) {
    build(cluster.feed("east"));
    Town poor = inTheWest ? west : east;
    poor.spoil = Flaw.POOR_FIX;
    poor.spoiledPercent = percent;
    settle();
    assertThat(failed(inTheWest ? "west" : "east")).containsExactly(SourceRule.UNPLACED);
    assertThat(now(poor).said().share()).isCloseTo(1 - percent / 101.0, within(DOUBT));
    kill(east);
    run(80_000);

    assertShortAndNumbered();
    assertThat(newest().coverage()).isCloseTo(0.5, within(DOUBT));
    assertThat(now(west).whole()).isEqualTo(!inTheWest);
  }

  /** They may all be in one station, so its range must not stop at its share of them. */
  @Test
  void aSmallAreaMayLackThemAllThoughTheyAreUnderTwoPercentOfTheirTile() {
    west = town(Town.WEST, 20_000, cluster.feed("all"));
    east = town(Town.EAST, 16_000, west.feed);
    Town underground = town(Town.EAST + 1e-5, 300, west.feed);
    underground.spoil = Flaw.POOR_FIX;
    underground.spoiledPercent = 101;
    settle();
    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    int x = (int) grid.x(Town.EAST);

    Coverage station = scenario.coverage(newest(), new Box(x - 500, 0, x + 500, 10_000));

    assertThat(station.complete()).isFalse();
    assertThat(station.knownShare()).isNull();
    assertThat(now(west).whole()).isTrue();
  }

  @Test
  void theyAreStillMissingFromItWhenTheirFeedDies() {
    west = town(Town.EAST + 1e-5, PHONES, cluster.feed("west"));
    east = town(Town.EAST, PHONES, cluster.feed("east"));
    east.spoil = Flaw.POOR_FIX;
    east.spoiledPercent = 101;
    settle();
    kill(east);
    run(60_000);

    assertThat(now(east).said().share()).isCloseTo(0.5, within(DOUBT));
  }

  @Test
  void aTownThatASourceGainedSinceItsSharesWereTakenIsMissedToo() {
    west = town(Town.WEST, 8 * PHONES, cluster.feed("west"));
    town(Town.WEST + 1e-5, PHONES, cluster.feed("other"));
    settle();
    east = town(Town.EAST, 150, west.feed);
    run(30_000);
    before = released().size();
    kill(west);
    east.feed = null;
    run(60_000);

    assertThat(now(east).said().share()).isLessThan(DOUBT);
  }

  /** One crowd is in the strip that is joined to the last tile, and one in another tile itself. */
  @Test
  void aLossStaysWhereItWasWhenTheAreaIsWidened() {
    use(ProxyCluster.within(1, new Bounds(10, 45, TILE_EDGE + 0.00076, 45.01)));
    west = town(Town.WEST, 100, cluster.feed("west"));
    east = town(Town.EAST, 150, cluster.feed("east"));
    Town strip = town(TILE_EDGE + 0.0004, 150, east.feed);
    settle();
    kill(east);
    strip.feed = null;
    long from = cluster.parameters.epochs().at(World.START_MILLIS + 2 * HOUR_MILLIS);
    RuleChange first = RuleChange.initial(cluster.parameters);
    RuleChange wider =
        new RuleChange(
            from,
            new Bounds(9.98, 45, 10.04, 45.01),
            first.k(),
            first.carryMillis(),
            first.retentionMillis());
    change(
        old ->
            old.withRulesOf(
                new Catalog(
                    0, List.of(), old.places(), List.of(), List.of(), List.of(), List.of(wider))));
    run(2 * HOUR_MILLIS);

    assertThat(newest().rules(cluster.parameters).bounds()).isEqualTo(wider.bounds());
    assertThat(now(east).said().share()).isZero();
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
    east.feed = runOf("east");
    strip.feed = east.feed;
    run(70_000);
    assertWholeNow();
  }

  @Test
  void aSourceThatIsThinInEachTileServesItsSquare() {
    use(ProxyCluster.within(1, new Bounds(10, 45, 10.06, 45.01)));
    west = town(Town.WEST, 300, cluster.feed("west"));
    List<Town> hamlets =
        IntStream.range(0, 4).mapToObj(tile -> town(10.043 + 0.0056 * tile, 6, west.feed)).toList();
    east = town(Town.EAST, 300, cluster.feed("east"));
    settle();
    kill(west);
    hamlets.forEach(each -> each.feed = null);
    run(HOUR_MILLIS + 120_000);

    assertThat(now(hamlets.get(1)).whole()).isFalse();
    assertThat(now(east).whole()).isTrue();
  }

  @Test
  void noPatchIsListedForFewerThanKPhones() {
    use(new ProxyCluster(1, 3, 10_000, ClockSource.WALL));
    build(cluster.feed("east"));
    east.phones = ProxyCluster.K - 1;
    scenario.towns.forEach(town -> town.periodMillis = 10_000);
    settle();
    kill(east);
    restart(2, false);
    run(40_000);

    assertThat(released())
        .flatMap(each -> each.totals().completeness().orElseThrow().tiles())
        .as("only the west's tile")
        .allMatch(tile -> tile.id() == 0);
  }

  @Test
  void aTotalUnderKLeavesNoTrace() {
    Set<List<Completeness>> seen =
        IntStream.range(1, ProxyCluster.K)
            .mapToObj(PlaceOfLossTest::afterARestartWith)
            .collect(Collectors.toSet());

    assertThat(seen).singleElement().matches(epochs -> epochs.size() == 6);
  }

  private static List<Completeness> afterARestartWith(int few) {
    ProxyCluster small = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    Feed feed = small.feed("a");
    for (int epoch = 0; epoch < 5; epoch++) {
      small.sendCrowd(feed, 30, small.world.nowMillis());
      small.world.runFor(10_000);
    }
    small.world.runFor(2000);
    small.proxies.forEach(SimMachine::restart);
    small.awaitReady();
    small.sendCrowd(feed, few, small.world.nowMillis());
    small.finish(feed);
    return small.archive.manifests().stream()
        .flatMap(each -> each.totals().completeness().stream())
        .toList();
  }
}
