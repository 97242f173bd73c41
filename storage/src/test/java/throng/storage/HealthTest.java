package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.storage.Rig.SPAN;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Node;
import throng.model.Partitions;
import throng.model.Placement;
import throng.testkit.Machine;

/** At the first moment when no server has a problem, the next fault must be safe. */
class HealthTest {
  /** More hours than a server checks on the spot. */
  private static final int LONG_HISTORY = 40;

  private final Rig rig = new Rig(4, 7);

  @ParameterizedTest(name = "{0} hours")
  @ValueSource(ints = {2, LONG_HISTORY})
  void threeServersCanDieAndBeRemovedInTurn(int hours) {
    publish(hours);
    for (int turn = 0; turn < 3; turn++) {
      Machine<StorageService> dead = rig.server(turn);
      dead.crash();
      rig.changeNodes(
          nodes -> nodes.stream().filter(node -> !node.name().equals(dead.name())).toList());

      checkCopiesOnceHealthy();
    }
    rig.checkReads();
  }

  @Test
  void aDrainedServerIsNotMissedWhenTheOthersAreHealthy() {
    publish(2);
    Machine<StorageService> leaving = rig.server(3);
    rig.changeNodes(
        nodes -> {
          nodes.set(
              3,
              new Node(leaving.name(), leaving.node().role(), leaving.name(), 1, "", false, true));
          return nodes;
        });
    rig.awaitNoProblems();
    leaving.crash();

    checkCopies();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".segment", ".block-log"})
  void filesDeletedUnderARunningServerAreMissedAtOnce(String suffix) throws IOException {
    publish(2);
    for (int turn = 0; turn < 3; turn++) {
      for (Path file : Rig.files(rig.server(turn), suffix)) {
        Files.delete(file);
      }

      checkCopiesOnceHealthy();
    }
  }

  @Test
  void aServerThatMissedBlocksKnowsItAsSoonAsItHasTheirManifest() {
    publish(1);
    Machine<StorageService> late = rig.machine(rig.rank(0, rig.nextEpoch()).get(0));
    rig.world.cut("proxy", late.name());
    long epoch = rig.nextEpoch();
    rig.publish(rig.releases.decide(epoch, false));

    rig.world.runUntil(() -> late.service().status().newest() == epoch, 20_000);

    assertThat(late.service().status().problems()).isNotEmpty();
  }

  @Test
  void aChangeThatMovesNoBlockIsNoProblem() {
    publish(LONG_HISTORY);
    rig.changeNodes(nodes -> nodes);

    rig.checkNoProblems();
  }

  private void publish(int hours) {
    for (int hour = 0; hour < hours; hour++) {
      rig.skip(SPAN - 1);
      rig.publish(rig.releases.decide(rig.nextEpoch(), false));
      rig.skip(1);
    }
    rig.world.runFor(15_000);
    rig.checkNoProblems();
  }

  private void checkCopiesOnceHealthy() {
    rig.awaitNoProblems();
    checkCopies();
  }

  /** The servers are cut off from each other, so that nothing is repaired while it counts. */
  private void checkCopies() {
    List<Machine<StorageService>> servers = rig.servers();
    servers.forEach(one -> servers.forEach(other -> rig.world.cut(one.name(), other.name())));
    for (long epoch : rig.releases.all().descendingKeySet().stream().limit(2).toList()) {
      for (int partition = 0; partition < Partitions.COUNT; partition++) {
        assertThat(rig.holders(partition, rig.placement().span(epoch)))
            .hasSizeGreaterThanOrEqualTo(Placement.COPIES);
      }
    }
    rig.world.heal();
  }
}
