package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Role;
import throng.protocol.AdminProtocol;
import throng.testkit.World;

/** One proxy of four is drained under load. */
class DrainTest {
  private final ProxyCluster cluster = ProxyCluster.withDefaults(1, 4, 2000, ClockSource.WALL);
  private final World world = cluster.world;
  private final Feed feed = cluster.feed("feed");

  @Test
  void itHandsItsShardsOver() {
    report(5);
    assertThat(drains()).isTrue();
  }

  @Test
  void evenBesideADeadProxy() {
    report(5);
    cluster.proxies.get(3).crash();
    report(5);
    assertThat(drains()).isTrue();
  }

  private boolean drains() {
    cluster.ledger.elect("proxy-1");
    Catalog now = world.catalog();
    List<Node> nodes = new ArrayList<>(now.nodes());
    Node first = nodes.get(0);
    nodes.set(0, new Node(first.name(), Role.PROXY, first.host(), first.port(), "", true, true));
    Catalog next =
        new Catalog(
            2, nodes, now.places(), List.of(), List.of(), List.of(), List.of(), now.parts());
    world.await(
        world
            .client("operator", Role.OPERATOR)
            .network()
            .call(first, AdminProtocol.PROPOSE, next, 5000));
    report(30);
    return cluster.proxies.get(0).service().status().drained();
  }

  private void report(int epochs) {
    for (int i = 0; i < epochs; i++) {
      cluster.sendCrowd(feed, 1000, world.nowMillis());
      world.runFor(2000);
    }
  }
}
