package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.ClockSource;

/** A gateway judges the newest epoch's age by the storage servers' clocks. */
class StorageClocksTest {
  private static final String NEWEST = "{'place':'Quay Station'}";

  private final GatewayCluster cluster = new GatewayCluster(7, ClockSource.WALL);

  @BeforeEach
  void publish() {
    cluster.publisher.publish(START - 6, START);
    cluster.world.runFor(5000);
    assertThat(problems()).isEmpty();
  }

  @Test
  void oneWrongClockIsAProblemThoughCountsGoOn() {
    cluster.servers.get(1).setClockOffset(300_000);
    cluster.world.runFor(5000);

    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);
    assertThat(problems()).anyMatch(problem -> problem.contains(cluster.servers.get(1).name()));
  }

  @Test
  void countsGoOnWhenEveryClockJumps() {
    cluster.servers.forEach(server -> server.setClockOffset(3_600_000));
    cluster.world.runFor(5000);

    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);
  }

  @Test
  void aJumpOfEveryClockIsAProblemAndHidesNoStaleness() {
    cluster.servers.forEach(server -> server.setClockOffset(3_600_000));
    cluster.world.runFor(70_000);

    assertThat(problems()).anyMatch(problem -> problem.contains("ahead of the cluster's time"));
    assertThat(cluster.count(NEWEST).status()).isEqualTo(503);
  }

  @Test
  void clocksThatJumpBackDoNotMakeOldDataFresh() {
    cluster.servers.forEach(server -> server.setClockOffset(-3_600_000));
    cluster.world.runFor(70_000);

    assertThat(cluster.count(NEWEST).status()).isEqualTo(503);
  }

  @Test
  void aGatewayThatStartsAfterTheJumpGoesByItsOwnClockOnceAnEpochAgreesWithThat() {
    cluster.servers.forEach(server -> server.setClockOffset(3_600_000));
    cluster.gateways.get(0).restart();
    cluster.world.runFor(5000);
    cluster.publisher.publish(START);
    cluster.world.runFor(5000);

    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);
  }

  /** Its elapsed time stands still, so on waking it finds every clock ahead, its own too. */
  @Test
  void aGatewayThatWasSuspendedServesNothingAsFreshUntilAnEpochArrives() {
    cluster.gateways.get(0).setClockOffset(3_600_000);
    cluster.servers.forEach(server -> server.setClockOffset(3_600_000));

    assertThat(cluster.count(NEWEST).status()).isEqualTo(503);
    cluster.world.runFor(5000);
    assertThat(cluster.count(NEWEST).status()).isEqualTo(503);

    cluster.publisher.publish(START);
    cluster.world.runFor(1000);
    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);
  }

  @Test
  void aJumpOfItsOwnClockAloneCostsNoAnswer() {
    cluster.gateways.get(0).setClockOffset(3_600_000);

    assertThat(cluster.count(NEWEST).status()).isEqualTo(200);
  }

  @Test
  void aGatewayThatStartsWhileItsOwnClockIsAheadTooRefusesNow() {
    cluster.gateways.get(0).setClockOffset(3_600_000);
    cluster.servers.forEach(server -> server.setClockOffset(3_600_000));
    cluster.gateways.get(0).restart();
    cluster.world.runFor(5000);
    cluster.publisher.publish(START);
    cluster.world.runFor(5000);

    assertThat(cluster.count(NEWEST).status()).isEqualTo(503);
  }

  /** It sees just what the one above does, but here its clocks are right, and the epochs old. */
  @Test
  void aGatewayThatStartsWhileTheProxiesAreAnHourBehindServesNothingAsFresh() {
    cluster.gateways.get(0).crash();
    cluster.world.runFor(3_600_000);
    cluster.gateways.get(0).start();
    cluster.world.runFor(5000);

    for (long epoch = START; epoch < START + 20; epoch++) {
      cluster.publisher.publish(epoch);
      cluster.world.runFor(5000);
      assertThat(cluster.count(NEWEST).status()).isEqualTo(503);
      cluster.world.runFor(5000);
    }
  }

  private List<String> problems() {
    return cluster.gateways.get(0).service().status().problems();
  }
}
