package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.client.Feed;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Coverage;
import throng.model.Grid;
import throng.proxy.ProxyCluster;

/** A town of 8,000 lies in four tiles, some of which have too few lapsed phones to show. */
class ScatteredLapsesTest extends TwoTowns {
  @ParameterizedTest
  @ValueSource(ints = {2000, 4400, 5000, 5600})
  void itIsNotCompleteWithOverATwentiethOut(int inFirstTile) {
    use(ProxyCluster.lifeSize(inFirstTile, new Bounds(10, 44.95, 10.3, 45.05), Long.MAX_VALUE));
    Feed feed = cluster.feed("west");
    west = town(Town.WEST, 20_000, feed);
    for (int tile = 0; tile < 4; tile++) {
      int phones = tile == 0 ? inFirstTile : (8000 - inFirstTile) / 3;
      double longitude = 10.165 + 0.022 * tile;
      town(longitude, phones * 87 / 100, feed);
      town(longitude + 1e-5, phones * 13 / 100, feed).periodMillis = 60_000;
    }
    run(130_000);
    before = released().size();
    run(60_000);

    Grid grid = cluster.parameters.grid(cluster.parameters.initialRules());
    Box row = grid.tileBox(grid.nearestTile(grid.x(10.165), grid.y(Town.LATITUDE)));
    Box area = new Box(row.west(), row.south(), (int) grid.x(10.242), row.north());
    assertThat(afterFault()).allMatch(each -> scenario.coverage(each, area).isIncomplete());
    assertCompleteThroughout(west);
  }

  /** A few phones of any rough source have lately been out, and so are expected back. */
  @Test
  void thoseOfARetiredSourceAreNotAwaited() {
    west = town(Town.WEST, PHONES, cluster.feed("west"));
    Town steady = town(Town.WEST + 1e-5, 2 * PHONES, cluster.feed("surge"));
    Town seldom = town(Town.WEST + 2e-5, PHONES / 8, steady.feed);
    seldom.periodMillis = 45_000;
    run(130_000);
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
    kill(steady);
    seldom.feed = null;
    steady.phones = 0;
    seldom.phones = 0;
    run(40_000);

    retire("surge");
    run(40_000);

    unseen = epochsSinceFault();
    assertThat(now(west).said()).isEqualTo(Coverage.COMPLETE);
  }

  /** Some of the surge's phones keep running out, and its town has few others. */
  @ParameterizedTest
  @ValueSource(longs = {2500, Long.MAX_VALUE})
  void evenWhereTheyWereTooManyOrShed(long maxReports) {
    use(ProxyCluster.lifeSize(1, new Bounds(10, 45, 10.2, 45.01), maxReports));
    west = town(Town.WEST, 3000, cluster.feed("sound"));
    east = town(10.15, 500, west.feed);
    settle();
    Town steady = town(10.1501, 6000, cluster.feed("surge"));
    Town seldom = town(10.1502, 6000, steady.feed);
    seldom.periodMillis = 60_000;
    run(200_000);
    assertThat(now(east).whole()).isFalse();
    kill(steady);
    seldom.feed = null;
    steady.phones = 0;
    seldom.phones = 0;
    run(60_000);

    retire("surge");
    run(50_000);

    unseen = epochsSinceFault();
    assertThat(failed("sound")).isEmpty();
    assertThat(now(east).said()).isEqualTo(Coverage.COMPLETE);
  }

  @Test
  void butAnotherSourcesAreInTheSameTown() {
    west = town(Town.WEST, PHONES, cluster.feed("west"));
    town(Town.WEST + 1e-5, PHONES / 6, west.feed).periodMillis = 60_000;
    east = town(Town.EAST, PHONES, cluster.feed("surge"));
    east.periodMillis = 60_000;
    run(150_000);
    kill(east);
    east.phones = 0;
    run(40_000);
    retire("surge");
    run(20_000);
    unseen = epochsSinceFault();
    before = released().size();
    run(60_000);

    assertThat(since(west)).noneMatch(Scenario.Reading::whole);
  }
}
