package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.SlowNodeTest.LOAD_BYTES_PER_SECOND;
import static throng.proxy.SlowNodeTest.follower;
import static throng.proxy.SlowNodeTest.load;
import static throng.proxy.SlowNodeTest.spreadSites;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Feed;
import throng.model.ClockSource;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.InventoryProtocol;
import throng.testkit.World;

class MeasuredLinksTest {
  @Test
  void underTheFeedClockThereIsNothingToWaitFor() {
    ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
    Feed feed = cluster.feed("feed");
    cluster.sendCrowd(feed, 300, cluster.world.nowMillis());
    cluster.finish(feed);
    Network operator = cluster.world.client("operator", Role.OPERATOR).network();

    CompletableFuture<Empty> measured =
        operator.call(
            cluster.proxies.get(0).node(), InventoryProtocol.MEASURE_LINKS, Empty.VALUE, 60_000);
    cluster.world.runFor(1000);

    assertThat(measured).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"100, false", "0, true"})
  void aCheckDoesNotRestOnTheProofFromBefore(int percent, boolean well) {
    ProxyCluster cluster = ProxyCluster.inRacks(1, "abc", Long.MAX_VALUE);
    World world = cluster.world;
    spreadSites(world);
    Network operator = world.client("operator", Role.OPERATOR).network();
    world.schedule(
        25_000, () -> world.throttle(follower(cluster, ""), LOAD_BYTES_PER_SECOND * percent / 100));
    List<Boolean> looks = new ArrayList<>();
    world.schedule(
        26_000,
        () -> {
          looks.add(cluster.healthy());
          CompletableFuture.allOf(
                  cluster.proxies.stream()
                      .map(
                          at ->
                              operator.call(
                                  at.node(), InventoryProtocol.MEASURE_LINKS, Empty.VALUE, 60_000))
                      .toArray(CompletableFuture[]::new))
              .thenRun(() -> looks.add(cluster.healthy()));
        });
    load(cluster, cluster.feed("feed"));

    assertThat(looks).containsExactly(true, well);
  }
}
