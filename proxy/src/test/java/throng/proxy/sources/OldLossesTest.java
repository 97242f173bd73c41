package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.client.FeedSource;
import throng.client.Report;
import throng.model.Bounds;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;

/** What is still known of a dead feed's phones, once other things have happened. */
class OldLossesTest {
  private final TwoTowns towns = new TwoTowns() {};

  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void aCrowdThatMovedBeforeItsFeedDiedIsMissedAfterARestart(int deadMillis) {
    double reached = 10.15;
    towns.use(ProxyCluster.within(1, new Bounds(10, 45, 10.2, 45.05)));
    towns.start(towns.cluster.feed("east"));
    towns.east.spoiledPercent = 101;
    towns.east.spoil =
        each -> new Report(each.phone(), each.timeMillis(), each.lat(), reached, 0, 0);
    towns.run(60_000);
    towns.kill(towns.east);
    towns.run(deadMillis);
    towns.restart(3, false);
    towns.run(90_000);

    assertThat(towns.scenario.inTile(towns.newest(), reached).said().complete()).isFalse();
  }

  @Test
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

  /** Two sources serve a town each, and as many phones go one way as the other. */
  @Test
  void phonesThatEnterADeadFeedsGroundAreMissingToo() {
    crossWhileAFeedIsDead();

    towns.assertNoShortCountIsComplete(towns.east);
    towns.keepsBothPromises();
  }

  @Test
  @ExpectedToFail(
      value = "cover-72: a dead feed's town has no coverage once 4% of its phones have left",
      withExceptions = AssertionError.class)
  void andItsCoverageCountsThem() {
    crossWhileAFeedIsDead();

    towns.assertShortAndNumbered();
  }

  private void crossWhileAFeedIsDead() {
    int phones = 4 * TwoTowns.PHONES;
    towns.west = towns.town(Town.WEST, phones, towns.cluster.feed("west"));
    towns.east = towns.town(Town.EAST, phones, towns.cluster.feed("east"));
    towns.settle();

    towns.kill(towns.east);
    Town left = towns.town(Town.EAST, 0, towns.west.feed);
    left.spoiledPercent = 101;
    left.spoil = each -> new Report(each.phone(), each.timeMillis(), each.lat(), Town.WEST, 0, 0);
    for (int epoch = 0; epoch < 30; epoch++) {
      left.phones += phones / 100;
      towns.west.dropped = left.phones;
      towns.run(10_000);
    }
  }
}
