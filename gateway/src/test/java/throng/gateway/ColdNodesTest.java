package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import org.junit.jupiter.api.Test;
import throng.gateway.service.GatewayService;
import throng.model.ClockSource;
import throng.testkit.SimMachine;

/** Every node is up, and some are as slow as just after a start. */
class ColdNodesTest {
  private static final String NEWEST = "{'place':'Quay Station'}";

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
  private final SimMachine<GatewayService> gateway = cluster.gateways.get(0);

  @Test
  void aGatewayThatStalledWaitsForServersThatTakeAThirdOfASecond() {
    cluster.publisher.publish(START - 5, START);
    cluster.world.delay(gateway.name(), 170);
    cluster.world.runFor(5000);

    gateway.pause();
    cluster.world.runFor(4000);
    gateway.resume();

    GatewayCluster.Reply reply = cluster.count(NEWEST);
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
  }
}
