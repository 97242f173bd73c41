package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.proxy.ProxyCluster;

class FlappingTest extends TwoTowns {
  /** As it returns, neither its counted phones nor its missing ones surely show by themselves. */
  @Test
  void aSmallTownIsShortWhileMostOfItIsOut() {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.01), Long.MAX_VALUE));
    west = town(Town.WEST, 1000, cluster.feed("west"));
    east = town(10.1, 300, cluster.feed("east"));
    scenario.towns.forEach(each -> each.periodMillis = 10_000);
    settle();
    run(8000);
    for (int stall = 0; stall < 4; stall++) {
      silence(38_000);
      run(12_000);
    }
    // Fewer phones than this are under the holdback.
    unseen = epochsSinceFault();

    assertThat(sinceEverywhere())
        .filteredOn(each -> each.counted() < 1 - 160 / 1300.0)
        .hasSizeGreaterThan(4)
        .noneMatch(Scenario.Reading::whole);
  }
}
