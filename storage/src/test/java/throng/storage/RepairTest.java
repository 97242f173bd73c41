package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.Rig.FIRST;
import static throng.storage.Rig.SPAN;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Node;
import throng.model.Partitions;
import throng.protocol.Reading;
import throng.testkit.Machine;

class RepairTest {
  private static final long HEALING_MILLIS = 45_000;

  private final Rig rig = new Rig(2, 6);

  @BeforeEach
  void publishHistory() {
    rig.publish(SPAN + 3);
  }

  @Test
  void compactionChangesNoAnswer() {
    rig.checkReads();
    settleAndCheck();
    assertThat(Rig.files(rig.server(0), ".manifests")).hasSize(1);
    assertThat(Rig.files(rig.server(0), ".manifest-log")).hasSize(1);
  }

  @Test
  void aWipedServerGetsEverythingBack() {
    rig.skip(2 * SPAN);
    rig.publish(2);
    rig.changeNodes(nodes -> nodes);
    Machine<StorageService> server = rig.server(0);
    server.crash();
    server.disk().wipe();
    server.start();

    rig.checkReads();
    settleAndCheck();
    assertThat(server.service().status().catalog()).isEqualTo(2);
    Reading.Range all = new Reading.Range(FIRST - 1, rig.nextEpoch());
    assertThat(rig.world.await(rig.ask(server.node(), Reading.SUMMARIES, rig.anchored(all))))
        .hasSameSizeAs(rig.releases.all().keySet());
  }

  @Test
  void aWipedServerReportsAProblemUntilItIsRefilled() {
    settleAndCheck();
    Machine<StorageService> server = rig.server(0);
    int segments = Rig.files(server, ".segment").size();
    assertThat(segments).isPositive();
    server.crash();
    server.disk().wipe();
    server.start();

    for (int waited = 0; waited < 10_000; waited++) {
      rig.world.runFor(1);
      if (server.isUp() && server.service().status().problems().isEmpty()) {
        break;
      }
    }
    rig.checkNoProblems();
    assertThat(Rig.files(server, ".segment")).hasSize(segments);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aDeadServersShareIsCopiedAndHandedBackWhenItReturns(int index) {
    rig.server(index).crash();
    rig.publish(SPAN);
    rig.checkReads();
    settleAndCheck();

    rig.server(index).start();
    settleAndCheck();
  }

  @Test
  void aServerThatOnlyTheProxiesCantReachKeepsUp() {
    rig.world.cut("proxy", "storage-0");
    rig.world.cut("proxy", "storage-4");
    rig.changeNodes(nodes -> nodes);
    rig.publish(2);

    settleAndCheck();
    assertThat(rig.servers()).allMatch(server -> server.service().status().catalog() == 2);
  }

  @Test
  void aSubstituteKeepsItsCopyUntilThreeHomesHaveIt() {
    long epoch = rig.nextEpoch();
    List<Node> rank = rig.rank(0, epoch);
    Machine<StorageService> home = rig.machine(rank.get(0));
    rig.device(home).set(FaultyDevice.Fault.FULL);
    rig.publish(SPAN);
    rig.world.runFor(10_000);

    assertThat(Rig.files(rig.machine(rank.get(3)), rig.placement().span(epoch) + ".block-log"))
        .hasSize(1);

    rig.device(home).set(FaultyDevice.Fault.NONE);
    settleAndCheck();
  }

  @Test
  void theShareOfAServerWhoseDiskStaysFullIsCopiedToo() {
    Machine<StorageService> full = rig.server(2);
    full.crash();
    full.disk().wipe();
    rig.device(full).set(FaultyDevice.Fault.FULL);
    full.start();

    rig.world.runFor(HEALING_MILLIS);

    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      assertThat(rig.holders(partition, rig.placement().span(FIRST))).hasSize(3);
    }
  }

  @Test
  void anAddedServerTakesItsShare() {
    rig.changeNodes(
        nodes -> {
          nodes.add(Rig.node("storage-new"));
          return nodes;
        });
    rig.checkReads();

    settleAndCheck();
    assertThat(Rig.files(rig.server(6), ".segment")).isNotEmpty();
  }

  @Test
  void aServerIsDrainedOnlyOnceAllThatItHoldsIsOnThreeOthers() {
    Machine<StorageService> leaving = rig.server(1);
    assertThat(leaving.service().status().drained()).isFalse();
    Node node = leaving.node();
    rig.changeNodes(
        nodes -> {
          nodes.set(1, new Node(node.name(), node.role(), node.host(), 1, "", false, true));
          return nodes;
        });
    assertThat(leaving.service().status().drained()).isFalse();
    rig.publish(2);

    rig.world.runUntil(() -> leaving.service().status().drained(), HEALING_MILLIS);
    leaving.crash();
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      assertThat(rig.holders(partition, rig.placement().span(FIRST))).hasSize(3);
      assertThat(rig.holders(partition, rig.placement().span(FIRST) + 1)).hasSize(3);
    }

    rig.changeNodes(nodes -> nodes.stream().filter(each -> !each.draining()).toList());
    settleAndCheck();
  }

  @Test
  void aReadFailsRatherThanLeaveOutBlocksThatNoLiveServerHolds() {
    rig.rank(5, FIRST).subList(0, 3).forEach(home -> rig.machine(home).crash());

    assertThatThrownBy(rig::checkReads).hasMessageContaining("no storage server that answers");
  }

  @Test
  void expiryDropsWholeSpansAndChangesNothingLater() {
    rig.publish(SPAN);
    rig.world.runFor(10_000);
    long mark = FIRST + SPAN + 5;
    rig.releases.expireBefore(mark);
    rig.publish(1);
    rig.server(2).crash();
    rig.server(2).disk().wipe();
    rig.server(2).start();

    rig.world.runFor(HEALING_MILLIS);

    for (Machine<StorageService> server : rig.servers()) {
      assertThat(Rig.files(server, ""))
          .noneMatch(file -> file.toString().contains(rig.placement().span(FIRST) + "."));
    }
    rig.checkReads(FIRST + SPAN, rig.nextEpoch());
    rig.checkNoProblems();
    assertThatThrownBy(rig::checkReads).hasMessageContaining("no storage server");
  }

  private void settleAndCheck() {
    rig.world.runFor(HEALING_MILLIS);
    rig.checkCopies();
    rig.checkReads();
    rig.checkNoProblems();
  }
}
