package throng.proxy.publishing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Role;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.proxy.ProxyCluster;
import throng.testkit.SimMachine;

class CatalogPublisherTest {
  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
  private final Network operator = cluster.world.client("operator", Role.OPERATOR).network();
  private final List<Node> nodes = new ArrayList<>(cluster.world.catalog().nodes());
  private final List<String> minority =
      cluster.storage.stream().limit(2).map(SimMachine::name).toList();
  private long version = 1;

  @Test
  void theNewestManifestReachesMostOfTheServersThatStay() {
    minority.forEach(server -> cluster.world.machine(server).crash());
    publishAnEpoch();
    minority.forEach(server -> cluster.world.machine(server).start());

    nodes.remove(cluster.storage.get(4).node());
    propose();
    cluster.world.runUntil(() -> cluster.archive.serversWithCatalog() >= 3, 5000);

    assertThat(minority).anyMatch(server -> cluster.archive.tip(server).manifest() != null);
  }

  @Test
  void serversCantBeAddedUntilTheyOutvoteThoseThatWereCutOff() {
    cluster.world.isolate(cluster.storage.stream().limit(3).map(SimMachine::name).toList());
    add("first");
    propose();
    cluster.world.runFor(5000);

    add("second");
    assertThatThrownBy(this::propose).hasMessageContaining("last change of servers");

    cluster.world.heal();
    cluster.world.runFor(5000);
    propose();
    assertThat(version).isEqualTo(3);
  }

  @Test
  void aServerThatMissedACatalogGetsItWithTheNextEpoch() {
    cluster.world.isolate(minority);
    propose();
    cluster.world.runFor(5000);
    cluster.world.heal();

    publishAnEpoch();
    assertThat(cluster.archive.serversWithCatalog()).isEqualTo(ProxyCluster.STORAGE);
  }

  private void publishAnEpoch() {
    Feed feed = cluster.feed("a");
    cluster.sendCrowd(feed, 20, cluster.world.nowMillis());
    cluster.finish(feed);
    cluster.world.runFor(5000);
  }

  private void add(String name) {
    Node node = new Node(name, Role.STORAGE, name, 1, "", false, false);
    nodes.add(node);
    cluster.world.start(node, cluster.archive::serve);
  }

  private void propose() {
    Catalog next =
        new Catalog(version + 1, nodes, List.of(ProxyCluster.SQUARE), List.of(), List.of());
    Node proxy = cluster.proxies.get(0).node();
    version =
        cluster
            .world
            .await(operator.call(proxy, AdminProtocol.PROPOSE, cluster.ofItsVersion(next), 5000))
            .catalog()
            .version();
  }
}
