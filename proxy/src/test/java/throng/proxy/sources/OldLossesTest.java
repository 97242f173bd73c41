package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.Report;
import throng.model.Bounds;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;

/** What is still known of a dead feed's phones, once other things have happened. */
class OldLossesTest {
  private final TwoTowns towns = new TwoTowns() {};

  @Test
  @ExpectedToFail("cover-51: ground that a source reached in its last minutes is forgotten")
  void aCrowdThatMovedBeforeItsFeedDiedIsMissedAfterARestart() {
    double reached = 10.15;
    towns.use(ProxyCluster.within(1, new Bounds(10, 45, 10.2, 45.05)));
    towns.start(towns.cluster.feed("east"));
    towns.east.spoiledPercent = 101;
    towns.east.spoil =
        each -> new Report(each.phone(), each.timeMillis(), each.lat(), reached, 0, 0);
    towns.run(60_000);
    towns.kill(towns.east);
    towns.run(60_000);
    towns.restart(3, false);
    towns.run(90_000);

    assertThat(towns.scenario.inTile(towns.newest(), reached).said())
        .isNotEqualTo(Coverage.COMPLETE);
  }

  @Test
  @ExpectedToFail("cover-52: an old loss is scaled by the phones that are left beside it")
  void aSecondDeadFeedAddsToTheFirstOnesLoss() {
    towns.build(towns.cluster.feed("east"));
    towns.east.phones = 3 * TwoTowns.PHONES;
    Town small = towns.town(Town.EAST + 1e-5, TwoTowns.PHONES / 2, towns.cluster.feed("small"));
    towns.settle();
    towns.kill(towns.east);
    towns.run(200_000);
    towns.kill(small);
    towns.run(60_000);

    var all = towns.scenario.everywhere(towns.newest());
    assertThat(all.said().share()).isCloseTo(all.counted(), within(TwoTowns.DOUBT));
  }
}
