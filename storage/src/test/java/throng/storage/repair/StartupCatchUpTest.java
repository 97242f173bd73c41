package throng.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.StorageCluster.FIRST;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Signed;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.storage.StorageCluster;
import throng.storage.StorageService;
import throng.testkit.SimDisk;
import throng.testkit.SimMachine;

class StartupCatchUpTest {
  private static final ReadProtocol.Seen NOTHING = new ReadProtocol.Seen(Epochs.NONE, 1);

  @Test
  void aServerWithAnOldDiskTakesNoPartUntilItHasCaughtUp() {
    StorageCluster cluster = new StorageCluster(1, 4);
    SimMachine<StorageService> server = cluster.server(0);
    cluster.publish(2);
    SimDisk yesterday = server.disk().snapshot();
    cluster.world.cut("proxy", "storage-1");
    cluster.world.isolate(List.of("storage-1"));
    cluster.publish(2);
    server.crash();
    server.disk().restore(yesterday);
    cluster.world.heal("storage-0", "storage-1");
    cluster.world.heal("storage-1", "storage-0");
    cluster.server(2).pause();
    cluster.server(3).pause();

    server.start();
    cluster.world.runFor(20_000);
    assertThatThrownBy(
            () -> cluster.world.await(cluster.ask(server.node(), ReadProtocol.WATCH, NOTHING)))
        .hasMessageContaining("catching up");

    cluster.server(3).resume();
    cluster.world.runUntil(() -> server.service().status().ready(), 10_000);
    assertThat(server.service().status().newest()).isEqualTo(FIRST + 3);
  }

  /** The manifest is on a bare majority. Some of those forget it, and the others can't be heard. */
  @ParameterizedTest
  @CsvSource({"5,1", "7,1", "4,2", "5,2", "6,2", "40,2"})
  void serversThatForgotNeverMakeUpAMajorityWithThoseThatMissed(int servers, int forgetful) {
    StorageCluster cluster = new StorageCluster(1, servers);
    cluster.publish(1);
    List<SimMachine<StorageService>> majority = cluster.servers().subList(0, servers / 2 + 1);
    List<SimMachine<StorageService>> missed = cluster.servers().subList(majority.size(), servers);
    List<SimMachine<StorageService>> forgot = majority.subList(0, forgetful);
    List<SimDisk> before = forgot.stream().map(server -> server.disk().snapshot()).toList();
    cluster.world.isolate(missed.stream().map(SimMachine::name).toList());
    cluster.publish(1);

    majority.forEach(SimMachine::crash);
    cluster.world.heal();
    for (int i = 0; i < forgetful; i++) {
      forgot.get(i).disk().restore(before.get(i));
      forgot.get(i).start();
    }
    cluster.world.runFor(30_000);
    assertThat(forgot).noneMatch(StartupCatchUpTest::isReady);

    majority.subList(forgetful, majority.size()).forEach(SimMachine::start);
    cluster.world.runUntil(() -> forgot.stream().allMatch(StartupCatchUpTest::isReady), 15_000);
    assertThat(forgot).allMatch(server -> server.service().status().newest() == FIRST + 1);
  }

  @Test
  void aManifestThatIsStillOnItsWayToItsMajorityIsNotForgotten() {
    StorageCluster cluster = new StorageCluster(1, 5);
    cluster.publish(1);
    SimMachine<StorageService> server = cluster.server(0);
    Signed manifest =
        cluster.releases.sign(cluster.releases.decide(FIRST + 1, true).manifest().encode());
    cluster.asProxy(server, PublishProtocol.MANIFEST, manifest);
    server.crash();
    server.disk().wipe();
    server.start();
    cluster.world.runFor(PublishProtocol.CALL_MILLIS - 500);
    assertThat(isReady(server)).isFalse();

    cluster.asProxy(cluster.server(3), PublishProtocol.MANIFEST, manifest);
    cluster.asProxy(cluster.server(4), PublishProtocol.MANIFEST, manifest);
    cluster.world.runUntil(() -> isReady(server), 5000);
    assertThat(server.service().status().newest()).isEqualTo(FIRST + 1);
  }

  @ParameterizedTest
  @CsvSource({"4,0", "5,0", "6,1", "40,2"})
  void aWholeClusterStartsAtOnceWithoutItsDead(int servers, int dead) {
    StorageCluster cluster = new StorageCluster(servers, servers);
    cluster.publish(1);
    List<SimMachine<StorageService>> alive = restartWithout(cluster, dead);
    cluster.world.runUntil(() -> alive.stream().allMatch(StartupCatchUpTest::isReady), 15_000);
    cluster.checkReads();
  }

  @Test
  void oneServerRestartsWhileAnotherIsDead() {
    StorageCluster cluster = new StorageCluster(1, 4);
    cluster.publish(1);
    cluster.server(0).crash();
    cluster.server(1).restart();
    cluster.world.runUntil(() -> isReady(cluster.server(1)), 10_000);
    cluster.checkReads();
  }

  @ParameterizedTest
  @CsvSource({"4,1", "5,2", "6,2"})
  void aBareMajorityStartsWithTheFirstEpochThatEndsAfterwards(int servers, int dead) {
    StorageCluster cluster = new StorageCluster(servers, servers, ClockSource.WALL);
    long epochMillis = StorageCluster.PARAMETERS.epochMillis();
    cluster.world.runFor(2 * epochMillis);
    cluster.publish(1);
    cluster.server(dead).setClockOffset(-3_600_000);
    List<SimMachine<StorageService>> alive = restartWithout(cluster, dead);
    cluster.publish(1);
    cluster.world.runFor(epochMillis);
    assertThat(alive).noneMatch(StartupCatchUpTest::isReady);

    cluster.publish(1);
    cluster.world.runUntil(() -> alive.stream().allMatch(StartupCatchUpTest::isReady), 5000);
    cluster.checkReads();
  }

  private static List<SimMachine<StorageService>> restartWithout(StorageCluster cluster, int dead) {
    cluster.servers().forEach(SimMachine::crash);
    List<SimMachine<StorageService>> alive =
        cluster.servers().subList(dead, cluster.servers().size());
    alive.forEach(SimMachine::start);
    return alive;
  }

  private static boolean isReady(SimMachine<StorageService> server) {
    return server.service().status().ready();
  }
}
