package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.ClockSource;
import throng.testkit.SimMachine;

class CutOffServerTest {
  @Test
  void aGatewayNamesAServerThatHasLongBeenSilentAndStaysReady() {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    SimMachine<GatewayService> gateway = cluster.gateways.get(0);
    cluster.world.runUntil(() -> gateway.service().status().ready(), WarmUp.MAX_MILLIS);

    cluster.servers.get(2).pause();
    cluster.world.runFor(4000);
    assertThat(gateway.service().status().problems()).isEmpty();
    cluster.world.runFor(5000);
    assertThat(gateway.service().status().problems()).containsExactly("can't reach storage-2");
    assertThat(gateway.service().status().ready()).isTrue();

    cluster.servers.get(2).resume();
    cluster.world.runUntil(() -> gateway.service().status().problems().isEmpty(), 4000);
  }

  @Test
  @ExpectedToFail("core-32: a server that is too slow to count towards a majority is not named")
  void aServerOnSlowLinksIsNamedOrMakesAMajority() {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.publish(GatewayCluster.START - 1);
    SimMachine<GatewayService> gateway = cluster.gateways.get(0);
    cluster.world.runUntil(() -> gateway.service().status().ready(), WarmUp.MAX_MILLIS);
    cluster.world.delay("storage-2", 700);
    cluster.world.runFor(25_000);
    boolean named = !gateway.service().status().problems().isEmpty();

    cluster.servers.subList(4, 7).forEach(SimMachine::crash);

    String newest = "{'area':" + GatewayCluster.polygon(GatewayCluster.STATION) + "}";
    for (int i = 0; i < 20 && !named; i++) {
      cluster.world.runFor(300);
      assertThat(cluster.count(newest).text()).doesNotContain("most storage");
    }
  }
}
