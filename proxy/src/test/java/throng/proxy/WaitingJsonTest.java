package throng.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import throng.model.ClockSource;
import throng.net.http.Response;
import throng.testkit.SimMachine;
import throng.testkit.World;

class WaitingJsonTest {
  @Test
  void aRequestThatWaitsWhenItsProxyIsCutOffIsAnsweredInTime() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    World world = cluster.world;
    SimMachine<ProxyService> follower =
        cluster.proxies.get(cluster.ledger.leader().equals("proxy-0") ? 1 : 0);
    world.runFor(3000);
    long sentAt = world.nowMillis();
    CompletableFuture<Response> response =
        LateReportsTest.intake(follower).handle(LateReportsTest.request("x", "a", sentAt));
    world.runFor(500);

    world.isolate(List.of(follower.name()));
    world.runUntil(response::isDone, 120_000);

    assertThat(cluster.archive.manifests()).as("counted").anyMatch(manifest -> !manifest.gap());
    assertThat(world.nowMillis() - sentAt)
        .as(new String(response.join().body(), UTF_8))
        .isLessThanOrEqualTo(15_000);
    SimMachine<ProxyService> other = cluster.proxies.get(2);
    Response again =
        world.await(
            LateReportsTest.intake(other).handle(LateReportsTest.request("x", "a", sentAt)));
    assertThat(new String(again.body(), UTF_8)).contains("duplicate");
  }
}
