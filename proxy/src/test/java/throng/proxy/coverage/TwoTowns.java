package throng.proxy.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import throng.client.Feed;
import throng.model.ClockSource;
import throng.model.Manifest;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

/** Two towns of one district, each with its own feed, under the default carry. The east's fails. */
abstract class TwoTowns {
  static final int PHONES = 800;
  static final double DOUBT = 0.02;
  static final long HOUR_MILLIS = 3_600_000;

  ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
  Town west;
  Town east;

  /** The number of manifests before the fault. */
  int before;

  /** Without a feed of its own, the east is smaller, and shares the west's. */
  void start(Feed eastern) {
    west = new Town(cluster, Town.WEST, PHONES, cluster.feed("west"));
    east =
        eastern == null
            ? new Town(cluster, Town.EAST, PHONES / 2, west.feed)
            : new Town(cluster, Town.EAST, PHONES, eastern);
    run(50_000 - cluster.world.nowMillis() % 10_000);
    before = released().size();
  }

  void run(long millis) {
    Town.run(millis, west, east);
  }

  void killEast() {
    cluster.world.machine("east").crash();
    east.feed = null;
  }

  void restart(int proxies, boolean disksLost) {
    List<? extends SimMachine<?>> some = cluster.proxies.subList(0, proxies);
    some.forEach(SimMachine::crash);
    if (disksLost) {
      cluster.ledger.wipe();
    }
    run(5000);
    some.forEach(SimMachine::start);
  }

  /** The west loses nobody, so the rest of an epoch's weight is the east's. */
  void assertTrue(Manifest manifest) {
    double counted = cluster.archive.weight(manifest) - PHONES;
    assertThat(east.coverage(manifest))
        .as("epoch %d of the fault", afterFault().indexOf(manifest))
        .isCloseTo(counted / PHONES, within(DOUBT));
    assertThat(west.coverage(manifest)).isGreaterThan(1 - DOUBT);
  }

  void assertOverall(Manifest manifest) {
    assertThat(manifest.coverage())
        .isCloseTo(cluster.archive.weight(manifest) / (2.0 * PHONES), within(DOUBT));
  }

  void assertTrueThroughout() {
    afterFault().forEach(this::assertTrue);
  }

  void assertTrueOrUnknown() {
    afterFault().stream().filter(each -> !Double.isNaN(each.coverage())).forEach(this::assertTrue);
  }

  List<Manifest> afterFault() {
    return released().subList(before, released().size());
  }

  List<Manifest> released() {
    return cluster.archive.manifests().stream().filter(each -> !each.gap()).toList();
  }

  Manifest newest() {
    return released().get(released().size() - 1);
  }
}
