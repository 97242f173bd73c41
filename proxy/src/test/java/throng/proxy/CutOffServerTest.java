package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.testkit.SimMachine;

class CutOffServerTest {
  @Test
  void eachVoterNamesAStorageServerThatItCannotReachUntilItAnswers() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", Long.MAX_VALUE);
    cluster.world.runUntil(cluster::healthy, 30_000);
    SimMachine<?> server = cluster.storage.get(2);

    cluster.world.isolate(List.of(server.name()));
    cluster.world.runFor(4000);
    assertThat(cluster.healthy()).isTrue();
    cluster.world.runFor(16_000);
    assertThat(cluster.proxies)
        .map(proxy -> proxy.service().status().problems())
        .containsOnly(List.of("can't reach " + server.name() + " in time"));

    cluster.world.heal();
    cluster.world.runUntil(cluster::healthy, 4000);
  }

  /** The leader and another server may fail together. */
  @Test
  void evenIfTheLeaderReachesIt() {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", Long.MAX_VALUE);
    cluster.world.runUntil(cluster::healthy, 30_000);
    String server = cluster.storage.get(2).name();

    cluster.proxies.stream()
        .filter(proxy -> !proxy.service().status().leader())
        .forEach(follower -> cluster.world.cut(follower.name(), server));
    cluster.world.runFor(15_000);
    assertThat(cluster.proxies)
        .flatMap(proxy -> proxy.service().status().problems())
        .hasSize(2)
        .containsOnly("can't reach " + server + " in time");

    cluster.world.heal();
    cluster.world.runUntil(cluster::healthy, 4000);
  }

  @ParameterizedTest
  @CsvSource({"200, 0", "400, 3", "900, 3"})
  void andOneThatAnswersTooSlowlyToPublishInTime(int millis, int problems) {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "   ", Long.MAX_VALUE);
    cluster.world.runUntil(cluster::healthy, 30_000);

    cluster.world.delay(cluster.storage.get(2).name(), millis);
    cluster.world.runFor(20_000);
    for (int i = 0; i < 40; i++) {
      cluster.world.runFor(500);
      assertThat(cluster.proxies)
          .flatMap(proxy -> proxy.service().status().problems())
          .hasSize(problems);
    }

    cluster.world.delay(cluster.storage.get(2).name(), 0);
    cluster.world.runUntil(cluster::healthy, 4000);
  }
}
