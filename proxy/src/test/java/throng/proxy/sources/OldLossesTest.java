package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.FeedSource;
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

  @Test
  @ExpectedToFail("cover-48: phones that came back through another feed are owed twice")
  void aFeedThatFailsOverAndReturnsEndsComplete() {
    towns.west = towns.town(Town.WEST, TwoTowns.PHONES, towns.runOf("city"));
    towns.east = towns.town(Town.EAST, TwoTowns.PHONES, towns.runOf("city"));
    towns.settle();
    towns.kill(towns.east);
    towns.run(60_000);
    towns.east.feed = towns.west.feed;
    towns.run(30_000);
    towns.east.feed = towns.runOf("city");
    towns.run(80_000);

    assertThat(towns.now(towns.east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  @ExpectedToFail("cover-53: a quiet partition excuses a dead one whose records have no key")
  void aKeylessPartitionThatDiesBesideAQuietOneIsMissed() {
    FeedSource topic = FeedSource.named("topic");
    towns.west = towns.town(Town.WEST, 10 * TwoTowns.PHONES, towns.memberOf(topic, "a", 3));
    towns.east = towns.town(Town.EAST, TwoTowns.PHONES, towns.memberOf(topic, "a", 3));
    towns.east.feed.parts().turnTo(1);
    towns.east.feed.parts().describe(1, false, true);
    towns.town(Town.WEST, 2, towns.memberOf(topic, "a", 3)).feed.parts().turnTo(2);
    towns.settle();
    towns.silence(60_000);

    towns.assertNoShortCountIsWhole();
  }
}
