package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.client.Report;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Completeness;
import throng.model.Grid;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

/** One town's surge is shed, with the default k and holdback. */
class LocalSurgeTest extends TwoTowns {
  private static final int TOWN = 8000;

  private long lagMillis;

  /** The others' phones are back at once, and those of the surge never are. */
  @ParameterizedTest
  @CsvSource({"10000, 12000, 30", "10000, 12000, 23", "10000, 18000, 27", "20000, 7000, 30"})
  void whatIsMissingAsItEndsIsInThatTown(long periodMillis, long maxReports, long seconds) {
    surge(periodMillis, maxReports);
    run(1000 * seconds);
    east.phones = TOWN;
    run(90_000);

    assertThat(since(east)).anyMatch(each -> each.counted() < 1 - DOUBT);
    assertNumberedButAsASurgeIsForgotten();
    assertWholeNow();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 11_000})
  void everyEpochHasACoverageThoughTheLeaderDies(long afterMillis) {
    surge(10_000, 12_000);
    run(afterMillis);
    SimMachine<?> leader =
        cluster.proxies.stream()
            .filter(proxy -> proxy.service().status().leader())
            .findFirst()
            .orElseThrow();
    leader.crash();
    run(12_000);
    leader.start();
    run(20_000);

    assertShortAndNumbered();
  }

  @Test
  void orSomeOfTheSurgesFirstReportsComeAnEpochLate() {
    surge(10_000, 12_000);
    Town late = town(east.longitude + 1e-5, 1200, east.feed);
    late.periodMillis = 10_000;
    late.heldUntil = cluster.world.nowMillis() + 12_000;
    run(40_000);
    // In the first epoch, none of their reports has come.
    unseen = Set.of(afterFault().get(1).epoch());

    assertShortAndNumbered();
  }

  /** A late report is refused if its phone was shed since, though it is admitted again. */
  @ParameterizedTest
  @CsvSource({"12000, 1", "15000, 0"})
  void orAllReportsComeLate(int lagMillis, int epochsWithTooSmallASample) {
    this.lagMillis = lagMillis;
    surge(10_000, 12_000);
    east.phones = TOWN;
    for (int phone = 0; phone < 20_000; phone++) {
      cluster.send(east.feed, new Report("far" + phone, cluster.world.nowMillis(), 45, 11, 0, 0));
    }
    run(30_000);
    while (newest().totals().completeness().orElseThrow().admitted() < Completeness.WHOLE) {
      run(10_000);
      assertThat(afterFault()).hasSizeLessThan(10);
    }
    assertThat(cluster.proxies.get(0).service().status().problems())
        .anyMatch(each -> each.contains("refuses late reports"));
    run(20_000);
    assertThat(cluster.healthy()).isTrue();
    assertThat(since(west))
        .anyMatch(each -> each.counted() < 0.9)
        .filteredOn(each -> !each.numbered())
        .hasSizeLessThanOrEqualTo(epochsWithTooSmallASample);
  }

  @Test
  void anAreaHasACoverageThoughItCutsATileWhoseSurgeWasALittleLarger() {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.01), 19_000));
    Feed feed = cluster.feed("city");
    IntStream.range(0, 6).forEach(at -> east = town(10.01 + 0.022 * at, 4000, feed));
    scenario.towns.forEach(each -> each.periodMillis = 10_000);
    settle();
    scenario.towns.forEach(each -> each.phones += each == east ? 6200 : 5000);
    run(30_000);
    scenario.towns.forEach(each -> each.phones = 4000);
    run(40_000);
    unseen = epochsSinceFault();

    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    Box tile = grid.servedTileBox(grid.nearestTileTo((int) (east.longitude * 1e7), 450_005_000));
    Box area = new Box(0, tile.south(), (tile.west() + tile.east()) / 2, tile.north());
    assertThat(afterFault())
        .filteredOn(each -> hasAnUnevenTile(each.totals().completeness().orElseThrow()))
        .isNotEmpty()
        .allMatch(each -> scenario.coverage(each, area).knownShare() != null);
  }

  private static boolean hasAnUnevenTile(Completeness epoch) {
    return epoch.tiles().stream().anyMatch(each -> each.spread() > 1);
  }

  private void surge(long periodMillis, long maxReports) {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.05), maxReports));
    west = town(Town.WEST, TOWN, cluster.feed("west"));
    east = town(10.15, TOWN, cluster.feed("east"));
    scenario.towns.forEach(each -> each.periodMillis = periodMillis);
    scenario.towns.forEach(each -> each.lagMillis = lagMillis);
    settle();
    east.phones = TOWN + 20_000;
  }
}
