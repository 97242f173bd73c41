package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.FeedSource;
import throng.model.Bounds;
import throng.proxy.ProxyCluster;

/** A source fails while a surge's phones still stand, with the default k and holdback. */
class AfterASurgeTest extends TwoTowns {
  private static final Bounds BOUNDS = new Bounds(10, 45, 10.2, 45.05);
  private static final int TOWN = 8000;

  /** The surge drowns the bad rows, so the source is sound for just as long. */
  @ParameterizedTest
  @CsvSource({"LATE, 12000", "LATE, 1000000", "NO_PHONE, 12000", "NO_FIX, 1000000"})
  void aFewBadRowsAreNotBlamedForItsEnd(Flaw flaw, long maxReports) {
    use(ProxyCluster.lifeSize(1, BOUNDS, maxReports));
    west = town(Town.WEST, TOWN, cluster.feed("west"));
    east = town(10.15, 1000, cluster.feed("east"));
    Town bad = town(10.1501, 150, east.feed);
    scenario.towns.forEach(each -> each.periodMillis = 10_000);
    settle();
    east.phones += 20_000;
    bad.spoil = flaw;
    bad.spoiledPercent = 101;
    run(70_000);
    east.phones -= 20_000;
    run(90_000);
    assertThat(scenario.everywhere(newest())).matches(each -> !each.whole());
  }

  @ParameterizedTest
  @CsvSource({"30000, 0", "60000, 0", "60000, 40000", "60000, 200000"})
  void aDeadProducerBesideItGetsACoverageInEachTown(long carryMillis, long overlapMillis) {
    use(ProxyCluster.lifeSize(1, BOUNDS, 14_000, carryMillis));
    west = town(Town.WEST, TOWN, runOf(FeedSource.named("main").part(0, 2)));
    east = town(10.15, TOWN, runOf(FeedSource.named("main").part(1, 2)));
    Town surge = town(10.1501, 2000, cluster.feed("other"));
    scenario.towns.forEach(each -> each.periodMillis = 10_000);
    run(carryMillis - 30_000);
    settle();
    surge.phones += 20_000;
    run(40_000);
    east.dropped = TOWN;
    run(overlapMillis);
    surge.phones -= 20_000;
    run(carryMillis + 60_000);
    assertThat(since(east)).anyMatch(each -> each.counted() < 1 - DOUBT);
    assertNumberedButAsASurgeIsForgotten();
  }
}
