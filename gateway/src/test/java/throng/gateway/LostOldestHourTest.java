package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.ClockSource;
import throng.testkit.SimDisk;
import throng.testkit.SimMachine;

/** The oldest manifest that is left is not where history began. */
class LostOldestHourTest {
  private static final int HOUR = 360;
  private static final int WEEK = 7 * 24 * HOUR;
  private static final int SLOT = 30;
  private static final long FIRST = START - 2 * WEEK;
  private static final String USUAL =
      GatewayCluster.question(
          GatewayCluster.STATION, START, START + SLOT, ",'step':'5m','usual':true");

  private final GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);

  @Test
  void aClosedAnswerThatNeedsItIsRefusedUntilItIsBack() throws IOException {
    for (long from = FIRST; from <= START; from += WEEK) {
      cluster.publisher.publish(from, from + SLOT + 1);
    }
    cluster.world.runFor(10_000);
    GatewayCluster.Reply before = cluster.count(1, USUAL);
    assertThat(before.status()).as(before.text()).isEqualTo(200);
    List<SimDisk> disks = cluster.servers.stream().map(at -> at.disk().snapshot()).toList();

    cluster.servers.forEach(SimMachine::crash);
    for (SimMachine<?> server : cluster.servers) {
      DeclaredGapTest.delete(server.disk().folder(), FIRST / HOUR + ".*");
    }
    cluster.servers.forEach(SimMachine::start);
    cluster.gateways.get(1).restart();
    cluster.world.runFor(15_000);

    assertThat(cluster.count(1, USUAL).status()).isEqualTo(503);
    assertThat(cluster.count(1, "{'place':'Quay Station'}").status()).isEqualTo(200);
    assertThat(
            cluster
                .count(1, GatewayCluster.question(GatewayCluster.STATION, START, START + SLOT, ""))
                .status())
        .isEqualTo(200);
    assertThat(
            cluster
                .world
                .await(
                    cluster.send(
                        1, GatewayCluster.request(GatewayCluster.KEY, "GET", "/v1/info", "")))
                .status())
        .isEqualTo(200);

    cluster.servers.forEach(SimMachine::crash);
    Streams.forEachPair(
        cluster.servers.stream(), disks.stream(), (server, disk) -> server.disk().restore(disk));
    cluster.servers.forEach(SimMachine::start);
    cluster.world.runFor(15_000);
    assertThat(cluster.count(1, USUAL).text()).isEqualTo(before.text());
  }
}
