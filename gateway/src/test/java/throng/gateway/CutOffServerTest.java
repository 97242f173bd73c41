package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.gateway.service.GatewayService;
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
    assertThat(gateway.service().status().problems())
        .containsExactly("can't reach storage-2 in time");
    assertThat(gateway.service().status().ready()).isTrue();

    cluster.servers.get(2).resume();
    cluster.world.runUntil(() -> gateway.service().status().problems().isEmpty(), 4000);
  }

  @Test
  void soIsOneThatRunsOnlyForAMomentEachSecond() {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.publish(GatewayCluster.START - 1);
    SimMachine<GatewayService> gateway = cluster.gateways.get(0);
    cluster.world.runUntil(() -> gateway.service().status().ready(), WarmUp.MAX_MILLIS);

    for (int second = 0; second < 30; second++) {
      cluster.servers.get(2).pause();
      cluster.world.runFor(900);
      cluster.servers.get(2).resume();
      cluster.world.runFor(40);
      if (second > 12) {
        assertThat(gateway.service().status().problems()).hasSize(1);
      }
    }

    cluster.world.runUntil(() -> gateway.service().status().problems().isEmpty(), 4000);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 240, 300, 450, 600, 700, 900, 1500})
  void aServerOnSlowLinksIsNamedOrMakesAMajority(int millis) {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    cluster.publisher.publish(GatewayCluster.START - 1);
    SimMachine<GatewayService> gateway = cluster.gateways.get(0);
    cluster.world.runUntil(() -> gateway.service().status().ready(), WarmUp.MAX_MILLIS);
    cluster.world.delay("storage-2", millis);
    cluster.world.runFor(12_000);
    boolean named = millis > 250;
    long epoch = GatewayCluster.START;
    for (int i = 0; i < 40; i++) {
      if (i % 7 == 0) {
        cluster.publisher.publish(epoch++);
      }
      cluster.world.runFor(500);
      assertThat(gateway.service().status().problems()).hasSize(named ? 1 : 0);
    }

    cluster.servers.subList(4, 7).forEach(SimMachine::crash);

    String newest = "{'area':" + GatewayCluster.polygon(GatewayCluster.STATION) + "}";
    for (int i = 0; i < 20 && millis <= 700; i++) {
      cluster.world.runFor(300);
      assertThat(cluster.count(newest).text()).doesNotContain("most storage");
    }
  }
}
