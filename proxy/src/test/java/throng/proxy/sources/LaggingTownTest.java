package throng.proxy.sources;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.Coverage;
import throng.proxy.ProxyCluster;
import throng.proxy.sources.Scenario.Reading;

/** A town's rows come so late that some of its phones run out between any two of them. */
class LaggingTownTest extends TwoTowns {
  @Test
  void itIsNotCompleteBesideACityWhoseRowsAreInTime() {
    use(ProxyCluster.lifeSize(22_500, new Bounds(10, 45, 10.2, 45.01), Long.MAX_VALUE));
    west = town(Town.WEST, 9000, cluster.feed("both"));
    east = town(Town.WEST + 0.12, 1500, west.feed);
    scenario.towns.forEach(each -> each.periodMillis = 15_000);
    settle();
    east.lagMillis = 22_500;
    run(400_000);

    // The holdback hides so few phones in most epochs, and so may until it has first shown them.
    unseen = since(east).stream().takeWhile(Reading::whole).map(Reading::epoch).collect(toSet());
    assertThat(unseen).hasSizeLessThan(12);
    // The reports of the time that its rows skip are lost before the feed.
    east.lagMillis = 0;
    run(60_000);
    unseen = Sets.union(unseen, lastEpochs(6));
    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void norIsASmallOne() {
    use(ProxyCluster.lifeSize(22_500, new Bounds(10, 45, 10.2, 45.01), Long.MAX_VALUE));
    west = town(Town.WEST, 9000, cluster.feed("both"));
    east = town(Town.WEST + 0.12, 700, west.feed);
    scenario.towns.forEach(each -> each.periodMillis = 15_000);
    settle();
    east.lagMillis = 22_000;
    run(200_000);

    unseen = epochsSinceFault();
    assertThat(since(east)).filteredOn(each -> !each.whole()).hasSizeGreaterThan(10);
  }
}
