package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Grid;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

/**
 * What {@code chaos --network} sends, in virtual time and with the default k and holdback: late and
 * coarse fixes under a minute's carry, with idle phones that report just before they would run out.
 */
class CoarseFixFaultsTest extends TwoTowns {
  private static final long CARRY_MILLIS = 60_000;

  @Test
  void onlyADeadProducerAndAnOverloadMakeACountShort() {
    use(ProxyCluster.lifeSize(1, new Bounds(9.9, 44.95, 10.2, 45.05), 9_000, CARRY_MILLIS));
    west = coarseTown(Town.WEST, 8000, cluster.feed("west"));
    east = coarseTown(10.15, 6000, cluster.feed("east"));
    Town idle = coarseTown(10.1501, 2000, east.feed);
    idle.periodMillis = 40_000;
    run(CARRY_MILLIS / 2);
    settle();

    for (SimMachine<?> proxy : cluster.proxies) {
      proxy.crash();
      run(3000);
      proxy.start();
      do {
        run(Town.STEP_MILLIS);
        assertThat(afterFault()).as("epochs before all is well").hasSizeLessThan(20);
      } while (!cluster.healthy());
    }
    run(CARRY_MILLIS);
    assertCompleteThroughout(west);
    assertCompleteThroughout(east);
    assertThat(sinceEverywhere()).allMatch(each -> each.counted() == 1);
    assertThat(cluster.sent)
        .extracting(each -> each.verdict)
        .isSubsetOf(Verdict.COUNTED, Verdict.DUPLICATE, Verdict.SPARSE, null);

    west.phones += 20_000;
    run(30_000);
    // A source that has only just grown has no coverage.
    before = released().size();
    west.phones -= 20_000;
    east.dropped = east.phones;
    idle.dropped = idle.phones;
    run(CARRY_MILLIS);
    east.dropped = 0;
    idle.dropped = 0;
    run(2 * CARRY_MILLIS);
    assertThat(cluster.sent).anyMatch(each -> each.verdict == Verdict.OVERLOADED);
    assertShortAndNumbered();
    assertWholeNow();
  }

  /** Its fixes name the middle of its tile, so that none is spread out of it. */
  private Town coarseTown(double longitude, int phones, Feed feed) {
    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    Box tile = grid.servedTileBox(grid.nearestTile(grid.x(longitude), grid.y(Town.LATITUDE)));
    double lat = grid.latitude(tile.south() / 2.0 + tile.north() / 2.0);
    double lon = grid.longitude(tile.west() / 2.0 + tile.east() / 2.0);
    Town town = town(longitude, phones, feed);
    town.batchMillis = 5000;
    town.spoiledPercent = 101;
    town.spoil =
        fine -> new Report(fine.phone(), fine.timeMillis(), lat, lon, Double.NaN, Double.NaN, 200);
    return town;
  }
}
