package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.testkit.SimMachine;

class CutOffServerTest {
  @Test
  void theLeaderNamesAStorageServerThatItCannotReachUntilItAnswers() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", Long.MAX_VALUE);
    cluster.world.runUntil(cluster::healthy, 30_000);
    SimMachine<?> server = cluster.storage.get(2);

    cluster.world.isolate(List.of(server.name()));
    cluster.world.runFor(4000);
    assertThat(cluster.healthy()).isTrue();
    cluster.world.runFor(16_000);
    assertThat(cluster.proxies)
        .flatMap(proxy -> proxy.service().status().problems())
        .containsExactly("can't reach " + server.name());

    cluster.world.heal();
    cluster.world.runUntil(cluster::healthy, 4000);
  }
}
