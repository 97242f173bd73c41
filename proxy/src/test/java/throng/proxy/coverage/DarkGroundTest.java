package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.Role;
import throng.model.RuleChange;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.proxy.ProxyCluster;
import throng.testkit.World;

/** Where a dead feed's phones stay missing after the hour for which the tables remember them. */
class DarkGroundTest extends TwoTowns {
  /** A tile ends here, and the service area 60 m further on. */
  private static final double TILE_EDGE = 1785 * 4 * 14_038 / 1e7;

  /** One crowd is in the strip that is joined to the last tile, and one in another tile itself. */
  @Test
  void aCrowdStaysWhereItWasWhenTheAreaIsWidened() {
    cluster = ProxyCluster.within(1, new Bounds(10, 45, TILE_EDGE + 0.00076, 45.01));
    Feed feed = cluster.feed("east");
    west = new Town(cluster, Town.WEST, 100, cluster.feed("west"));
    Town strip = new Town(cluster, TILE_EDGE + 0.0004, 100, feed);
    Town inner = new Town(cluster, Town.EAST, 100, feed);
    Town beside = new Town(cluster, TILE_EDGE - 0.0004, 0, null);
    Town.run(50_000, west, strip, inner);
    cluster.world.machine("east").crash();
    widenFrom(World.START_MILLIS + 2 * HOUR_MILLIS);
    Town.run(2 * HOUR_MILLIS, west);

    assertThat(strip.coverage(newest())).isLessThan(DOUBT);
    assertThat(inner.coverage(newest())).isLessThan(DOUBT);
    strip.feed = cluster.feed("again");
    inner.feed = strip.feed;
    Town.run(70_000, west, strip, inner);
    assertThat(List.of(strip, inner, beside)).allMatch(town -> town.coverage(newest()) == 1);
  }

  @Test
  void aTownThatIsThinInEachTileStaysMissingUntilItReports() {
    cluster = ProxyCluster.within(1, new Bounds(10, 45, 10.06, 45.01));
    west = new Town(cluster, Town.WEST, 100, cluster.feed("west"));
    Feed feed = cluster.feed("east");
    Town[] hamlets =
        IntStream.range(0, 4)
            .mapToObj(tile -> new Town(cluster, 10.043 + 0.0056 * tile, ProxyCluster.K - 1, feed))
            .toArray(Town[]::new);
    Town[] all = ObjectArrays.concat(west, hamlets);
    Town.run(50_000, all);
    cluster.world.machine("east").crash();
    Town.run(HOUR_MILLIS + 120_000, west);

    assertThat(hamlets[1].coverage(newest())).isLessThan(DOUBT);
    Feed again = cluster.feed("again");
    List.of(hamlets).forEach(each -> each.feed = again);
    Town.run(70_000, all);
    assertThat(newest().coverage()).isOne();
  }

  private void widenFrom(long millis) {
    RuleChange wider =
        new RuleChange(
            cluster.parameters.epochs().at(millis),
            new Bounds(10, 45, 10.04, 45.01),
            ProxyCluster.K,
            cluster.parameters.carryMillis(),
            cluster.parameters.retentionMillis());
    Catalog now = cluster.world.catalog();
    Catalog next =
        new Catalog(2, now.nodes(), now.places(), List.of(), List.of(), List.of(), List.of(wider));
    Network operator = cluster.world.client("operator", Role.OPERATOR).network();
    cluster.world.await(
        operator.call(cluster.proxies.get(0).node(), AdminProtocol.PROPOSE, next, 5000));
  }
}
