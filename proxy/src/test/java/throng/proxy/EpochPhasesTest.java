package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.model.ClockSource;
import throng.proxy.metrics.EpochPhases.Phase;
import throng.testkit.SimMachine;
import throng.testkit.World;

class EpochPhasesTest {
  @Test
  void aSlowLedgerShowsBetweenItsTwoPhases() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    World world = cluster.world;
    Feed feed = cluster.feed("a");
    world.runFor(20_100 - world.nowMillis() % 10_000);
    cluster.sendCrowd(feed, 500, world.nowMillis() - 1000);
    cluster.ledger.slowDisks(700);

    world.runFor(8000);

    Map<String, Double> seconds = new HashMap<>();
    cluster.proxies.stream()
        .flatMap(
            proxy ->
                proxy.context().metrics().scrape("throng_epoch_phase_seconds"::equals).stream())
        .flatMap(metric -> ((GaugeSnapshot) metric).getDataPoints().stream())
        .forEach(
            point -> seconds.merge(point.getLabels().get("phase"), point.getValue(), Math::min));
    assertThat(seconds).hasSize(Phase.values().length);
    assertThat(seconds.get("frozen")).isBetween(1.0, 1.1);
    assertThat(seconds.get("stood_by")).isBetween(seconds.get("frozen"), 1.2);
    assertThat(seconds.get("decided")).isBetween(1.7, seconds.get("published"));
  }

  @Test
  void aDecisionThatIsReplayedIsNotTimed() {
    ProxyCluster cluster = ProxyCluster.withDefaults(1, 3, 10_000, ClockSource.WALL);
    World world = cluster.world;
    world.runFor(20_100 - world.nowMillis() % 10_000);
    cluster.sendCrowd(cluster.feed("a"), 500, world.nowMillis() - 1000);
    world.runFor(7000);
    cluster.proxies.forEach(SimMachine::crash);
    world.runFor(300_000);

    cluster.proxies.forEach(SimMachine::start);

    for (int tick = 0; tick < 100; tick++) {
      world.runFor(50);
      cluster.proxies.stream()
          .flatMap(
              proxy ->
                  proxy.context().metrics().scrape("throng_epoch_phase_seconds"::equals).stream())
          .flatMap(metric -> ((GaugeSnapshot) metric).getDataPoints().stream())
          .filter(point -> point.getLabels().get("phase").equals("decided"))
          .forEach(point -> assertThat(point.getValue()).isLessThan(300));
    }
  }
}
