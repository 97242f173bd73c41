package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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
}
