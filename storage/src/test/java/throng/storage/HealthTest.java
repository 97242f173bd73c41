package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.storage.StorageCluster.SPAN;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Node;
import throng.model.Placement;
import throng.testkit.SimMachine;

/** At the first moment when no server has a problem, the next fault must be safe. */
class HealthTest {
  /** More hours than a server checks on the spot. */
  private static final int LONG_HISTORY = 40;

  private final StorageCluster cluster = new StorageCluster(4, 7);

  @ParameterizedTest(name = "{0} hours")
  @ValueSource(ints = {2, LONG_HISTORY})
  void threeServersCanDieAndBeRemovedInTurn(int hours) {
    publish(hours);
    for (int turn = 0; turn < 3; turn++) {
      SimMachine<StorageService> dead = cluster.server(turn);
      dead.crash();
      cluster.changeNodes(
          nodes -> nodes.stream().filter(node -> !node.name().equals(dead.name())).toList());

      checkCopiesOnceHealthy();
    }
    cluster.checkReads();
  }

  @Test
  void aDrainedServerIsNotMissedWhenTheOthersAreHealthy() {
    publish(2);
    SimMachine<StorageService> leaving = cluster.server(3);
    cluster.changeNodes(
        nodes -> {
          nodes.set(
              3,
              new Node(leaving.name(), leaving.node().role(), leaving.name(), 1, "", false, true));
          return nodes;
        });
    cluster.awaitNoProblems();
    leaving.crash();

    checkCopies();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".segment", ".block-log"})
  void filesDeletedUnderARunningServerAreMissedAtOnce(String suffix) throws IOException {
    publish(2);
    for (int turn = 0; turn < 3; turn++) {
      for (Path file : StorageCluster.files(cluster.server(turn), suffix)) {
        Files.delete(file);
      }

      checkCopiesOnceHealthy();
    }
  }

  @Test
  void aServerThatMissedBlocksKnowsItAsSoonAsItHasTheirManifest() {
    publish(1);
    SimMachine<StorageService> late =
        cluster.machine(cluster.rank(StorageCluster.PARTITIONS.get(0), cluster.nextEpoch()).get(0));
    cluster.world.cut("proxy", late.name());
    long epoch = cluster.nextEpoch();
    cluster.publish(cluster.releases.decide(epoch, false));

    cluster.world.runUntil(() -> late.service().status().newest() == epoch, 20_000);

    assertThat(late.service().status().problems()).isNotEmpty();
  }

  @Test
  void aChangeThatMovesNoBlockIsNoProblem() {
    publish(LONG_HISTORY);
    cluster.changeNodes(nodes -> nodes);

    cluster.checkNoProblems();
  }

  private void publish(int hours) {
    for (int hour = 0; hour < hours; hour++) {
      cluster.skip(SPAN - 1);
      cluster.publish(cluster.releases.decide(cluster.nextEpoch(), false));
      cluster.skip(1);
    }
    cluster.world.runFor(15_000);
    cluster.checkNoProblems();
  }

  private void checkCopiesOnceHealthy() {
    cluster.awaitNoProblems();
    checkCopies();
  }

  /** The servers are cut off from each other, so that nothing is repaired while it counts. */
  private void checkCopies() {
    List<SimMachine<StorageService>> servers = cluster.servers();
    servers.forEach(one -> servers.forEach(other -> cluster.world.cut(one.name(), other.name())));
    for (long epoch : cluster.releases.all().descendingKeySet().stream().limit(2).toList()) {
      for (int partition : StorageCluster.PARTITIONS) {
        assertThat(cluster.holders(partition, cluster.placement().span(epoch)))
            .hasSizeGreaterThanOrEqualTo(Placement.COPIES);
      }
    }
    cluster.world.heal();
  }
}
