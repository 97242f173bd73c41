package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.ClockSource;
import throng.testkit.World;

class PublishingProblemTest {
  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
  private final World world = cluster.world;

  @Test
  void aFailureToPublishIsForgottenOnceAnotherProxyHasPublished() {
    cluster.proxies.forEach(
        proxy -> cluster.storage.forEach(server -> world.cut(proxy.name(), server.name())));
    world.runUntil(() -> complaining().size() == cluster.proxies.size(), 60_000);
    String first = cluster.proxies.get(0).name();
    cluster.storage.forEach(server -> world.heal(first, server.name()));
    world.runFor(30_000);
    world.heal();
    world.runFor(20_000);

    for (int millis = 0; millis < 20_000; millis++) {
      world.runFor(1);
      assertThat(complaining()).isEmpty();
    }
  }

  private List<String> complaining() {
    return cluster.proxies.stream()
        .flatMap(proxy -> proxy.service().status().problems().stream())
        .filter(problem -> problem.startsWith("can't publish"))
        .toList();
  }
}
