package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;

/** A feed starts beside one that has been complete, as a run of its source or as another source. */
@Execution(ExecutionMode.CONCURRENT)
class YoungFeedsTest {
  private static final int PHONES = TwoTowns.PHONES;

  private final TwoTowns towns = new TwoTowns() {};

  @ParameterizedTest
  @CsvSource({
    "west, 800, 6000",
    "west, 120, 20000",
    "east, 800, 6000",
    "east, 120, 20000",
    "east, 800, 20000"
  })
  void oneThatIsKilledIsMissedUntilItReturns(String source, int phones, int livesMillis) {
    startBeside(source, phones, livesMillis);
    towns.kill(towns.east);
    towns.run(700_000);
    assertThat(towns.now(towns.east).whole()).isFalse();
    towns.restart(3, false);
    towns.run(70_000);
    assertThat(towns.now(towns.east).whole()).isFalse();
    towns.east.feed = towns.runOf(source);
    towns.run(80_000);
    assertCompleteNow();
  }

  @Test
  void aNewSourceThatIsKilledCountsOnlyOnItsGroundAndCanBeRetired() {
    startBeside("east", PHONES, 20_000);
    towns.kill(towns.east);
    towns.run(70_000);
    assertThat(towns.now(towns.west).said()).isEqualTo(Coverage.COMPLETE);
    towns.retire("east");
    towns.run(20_000);
    assertCompleteNow();
  }

  @ParameterizedTest
  @CsvSource({"west, 800, 6000", "west, 6, 20000", "east, 800, 6000", "east, 800, 20000"})
  void aTrialThatClosesIsForgotten(String source, int phones, int livesMillis) {
    startBeside(source, phones, livesMillis);
    towns.close(towns.east);
    towns.run(80_000);
    assertCompleteNow();
  }

  @Test
  void soIsASmallOneThatLastedTwoEpochs() {
    aTrialThatClosesIsForgotten("west", 120, 20_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"west", "misnamed"})
  void soIsOneThatIsKilledIfItsPhonesComeAnotherWay(String source) {
    startBeside(source, PHONES, 15_000);
    towns.kill(towns.east);
    towns.east.feed = towns.runOf("east");
    towns.run(80_000);
    assertCompleteNow();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 4 * PHONES})
  void itsGroundIsNotCompleteWhileItFills(int phones) {
    towns.west = towns.town(Town.WEST, 4 * PHONES, towns.runOf("west"));
    towns.west.periodMillis = 10_000;
    towns.settle();
    towns.run(2000);
    towns.before = towns.released().size();
    towns.east = towns.town(Town.EAST, phones, towns.runOf("west"));
    towns.east.periodMillis = 25_000;
    towns.run(20_000);
    assertThat(towns.since(towns.east))
        .hasSize(2)
        .allMatch(each -> each.said().equals(Coverage.incomplete(Double.NaN)));
    towns.run(40_000);
    assertCompleteNow();
  }

  @Test
  void norIsGroundThatASourceReachesWhileItRefusesRows() {
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf("west"));
    towns.settle();
    towns.east = towns.town(Town.EAST, PHONES, towns.west.feed);
    towns.east.spoil = Flaw.NO_PLACE;
    towns.east.spoiledPercent = 20;
    towns.run(60_000);
    towns.assertNoShortCountIsComplete(towns.east);
  }

  @Test
  void oneThatIsKilledJustAfterItTookATownFromAnotherIsMissed() {
    towns.start(null);
    towns.east.feed = towns.runOf("west");
    towns.east.periodMillis = 5000;
    towns.run(8000);
    towns.kill(towns.east);
    towns.run(90_000);
    assertThat(towns.now(towns.east).whole()).isFalse();
  }

  @Test
  void oneWhoseFirstRowsAreStampedForTheNextEpochFillsToo() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", 4000);
    cluster.world.runFor(30_000);
    Feed feed = cluster.feed("a");
    cluster.world.runFor(19_000 - cluster.world.nowMillis() % 10_000);
    long next = cluster.world.nowMillis() / 10_000 + 1;

    cluster.sendCrowd(feed, 12_000, next * 10_000);
    cluster.finish(feed);

    assertThat(cluster.archive.manifests())
        .filteredOn(each -> each.epoch() == next)
        .singleElement()
        .matches(each -> each.totals().overall().equals(Coverage.incomplete(Double.NaN)));
  }

  private void startBeside(String source, int phones, long millis) {
    towns.west = towns.town(Town.WEST, PHONES, towns.runOf("west"));
    towns.settle();
    towns.east = towns.town(Town.EAST, phones, towns.runOf(source));
    towns.run(millis);
  }

  private void assertCompleteNow() {
    assertThat(towns.scenario.everywhere(towns.newest()).said()).isEqualTo(Coverage.COMPLETE);
  }
}
