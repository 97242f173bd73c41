package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.StorageCluster.FIRST;
import static throng.storage.StorageCluster.SPAN;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.LiveHistory;
import throng.index.history.Segment;
import throng.model.Digest;
import throng.model.Node;
import throng.model.Partitions;
import throng.protocol.ReadProtocol;
import throng.testkit.SimMachine;

class RepairTest {
  private static final long HEALING_MILLIS = 45_000;

  private final StorageCluster cluster = new StorageCluster(2, 6);

  @BeforeEach
  void publishHistory() {
    cluster.publish(SPAN + 3);
  }

  @Test
  void compactionChangesNoAnswer() {
    cluster.checkReads();
    settleAndCheck();
    assertThat(StorageCluster.files(cluster.server(0), ".manifests")).hasSize(1);
    assertThat(StorageCluster.files(cluster.server(0), ".manifest-log")).hasSize(1);
  }

  @Test
  void aWipedServerGetsEverythingBack() {
    cluster.skip(2 * SPAN);
    cluster.publish(2);
    cluster.changeNodes(nodes -> nodes);
    SimMachine<StorageService> server = cluster.server(0);
    server.crash();
    server.disk().wipe();
    server.start();

    cluster.checkReads();
    settleAndCheck();
    assertThat(server.service().status().catalog()).isEqualTo(2);
    ReadProtocol.Range all = new ReadProtocol.Range(FIRST - 1, cluster.nextEpoch());
    assertThat(
            cluster.world.await(
                cluster.ask(server.node(), ReadProtocol.SUMMARIES, cluster.anchored(all))))
        .hasSameSizeAs(cluster.releases.all().keySet());
  }

  @Test
  void aFinishedSpanIsRefilledBySegmentsAndNeverByADamagedOne() throws IOException {
    settleAndCheck();
    SimMachine<StorageService> server = cluster.server(0);
    List<Path> segments = StorageCluster.files(server, ".segment");
    Map<Path, Long> digests = new HashMap<>();
    for (Path segment : segments) {
      digests.put(
          segment, Hashing.farmHashFingerprint64().hashBytes(Files.readAllBytes(segment)).asLong());
    }
    for (Path other : StorageCluster.files(cluster.server(1), ".segment")) {
      byte[] bytes = Files.readAllBytes(other);
      bytes[bytes.length - 9] ^= 1;
      Files.write(other, bytes);
    }
    server.crash();
    server.disk().wipe();
    server.start();

    String blockLog = cluster.placement().span(FIRST) + ".block-log";
    for (int waited = 0; waited < 2000; waited++) {
      cluster.world.runFor(5);
      assertThat(StorageCluster.files(server, blockLog)).isEmpty();
    }
    for (Path segment : segments) {
      assertThat(Hashing.farmHashFingerprint64().hashBytes(Files.readAllBytes(segment)).asLong())
          .isEqualTo(digests.get(segment));
    }
  }

  /** Its checksums are sound, and it names the right manifest. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneServersWrongSegmentIsNotCopied(int rank) throws IOException {
    settleAndCheck();
    int partition = StorageCluster.PARTITIONS.get(0);
    long span = cluster.placement().span(FIRST);
    List<Node> keepers = cluster.rank(partition, FIRST);
    SimMachine<StorageService> server = cluster.machine(keepers.get(0));
    String name = span + "." + partition + ".segment";
    Path own = Iterables.getOnlyElement(StorageCluster.files(server, name));
    byte[] right = Files.readAllBytes(own);
    ReferenceFrame frame = cluster.releases.frameAt(FIRST);
    Digest last = Segment.of(frame, right).lastManifest().orElseThrow();
    Files.write(
        Iterables.getOnlyElement(StorageCluster.files(cluster.machine(keepers.get(rank)), name)),
        new LiveHistory(frame, partition, span)
            .compact(new Segment.Origin(last, Partitions.version(partition))));
    server.crash();
    server.disk().wipe();
    server.start();

    cluster.world.runFor(HEALING_MILLIS);

    assertThat(own).hasBinaryContent(right);
  }

  @Test
  void aWrongSegmentThatTwoServersHoldAlikeIsNotCopied() throws IOException {
    settleAndCheck();
    int partition = StorageCluster.PARTITIONS.get(0);
    long span = cluster.placement().span(FIRST);
    List<Node> keepers = cluster.rank(partition, FIRST);
    SimMachine<StorageService> server = cluster.machine(keepers.get(0));
    String name = span + "." + partition + ".segment";
    ReferenceFrame frame = cluster.releases.frameAt(FIRST);
    byte[] right = Files.readAllBytes(Iterables.getOnlyElement(StorageCluster.files(server, name)));
    byte[] wrong =
        new LiveHistory(frame, partition, span)
            .compact(
                new Segment.Origin(
                    Segment.of(frame, right).lastManifest().orElseThrow(),
                    Partitions.version(partition)));
    for (Node keeper : keepers.subList(1, 3)) {
      Files.write(
          Iterables.getOnlyElement(StorageCluster.files(cluster.machine(keeper), name)), wrong);
    }
    server.crash();
    server.disk().wipe();
    server.start();

    cluster.world.runFor(HEALING_MILLIS);

    assertThat(StorageCluster.files(server, ".segment")).isNotEmpty();
    assertThat(StorageCluster.files(server, name)).isEmpty();
  }

  @Test
  void aWipedServerReportsAProblemUntilItIsRefilled() {
    settleAndCheck();
    SimMachine<StorageService> server = cluster.server(0);
    int segments = StorageCluster.files(server, ".segment").size();
    assertThat(segments).isPositive();
    server.crash();
    server.disk().wipe();
    server.start();

    for (int waited = 0; waited < 10_000; waited++) {
      cluster.world.runFor(1);
      if (server.isUp() && server.service().status().problems().isEmpty()) {
        break;
      }
    }
    cluster.checkNoProblems();
    assertThat(StorageCluster.files(server, ".segment")).hasSize(segments);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aDeadServersShareIsCopiedAndHandedBackWhenItReturns(int index) {
    cluster.server(index).crash();
    cluster.publish(SPAN);
    cluster.checkReads();
    settleAndCheck();

    cluster.server(index).start();
    settleAndCheck();
  }

  @Test
  void aServerThatOnlyTheProxiesCantReachKeepsUp() {
    cluster.world.cut("proxy", "storage-0");
    cluster.world.cut("proxy", "storage-4");
    cluster.changeNodes(nodes -> nodes);
    cluster.publish(2);

    settleAndCheck();
    assertThat(cluster.servers()).allMatch(server -> server.service().status().catalog() == 2);
  }

  @Test
  void aSubstituteKeepsItsCopyUntilThreeHomesHaveIt() {
    long epoch = cluster.nextEpoch();
    List<Node> rank = cluster.rank(StorageCluster.PARTITIONS.get(0), epoch);
    SimMachine<StorageService> home = cluster.machine(rank.get(0));
    cluster.device(home).set(FaultyDevice.Fault.FULL);
    cluster.publish(SPAN);
    cluster.world.runFor(10_000);

    assertThat(
            StorageCluster.files(
                cluster.machine(rank.get(3)), cluster.placement().span(epoch) + ".block-log"))
        .hasSize(1);

    cluster.device(home).set(FaultyDevice.Fault.NONE);
    settleAndCheck();
  }

  @Test
  void theShareOfAServerWhoseDiskStaysFullIsCopiedToo() {
    SimMachine<StorageService> full = cluster.server(2);
    full.crash();
    full.disk().wipe();
    cluster.device(full).set(FaultyDevice.Fault.FULL);
    full.start();

    cluster.world.runFor(HEALING_MILLIS);

    for (int partition : StorageCluster.PARTITIONS) {
      assertThat(cluster.holders(partition, cluster.placement().span(FIRST))).hasSize(3);
    }
  }

  @Test
  void anAddedServerTakesItsShare() {
    cluster.changeNodes(
        nodes -> {
          nodes.add(StorageCluster.node("storage-new"));
          return nodes;
        });
    cluster.checkReads();

    settleAndCheck();
    assertThat(StorageCluster.files(cluster.server(6), ".segment")).isNotEmpty();
  }

  @Test
  void aServerIsDrainedOnlyOnceAllThatItHoldsIsOnThreeOthers() {
    SimMachine<StorageService> leaving = cluster.server(1);
    assertThat(leaving.service().status().drained()).isFalse();
    Node node = leaving.node();
    cluster.changeNodes(
        nodes -> {
          nodes.set(1, new Node(node.name(), node.role(), node.host(), 1, "", false, true));
          return nodes;
        });
    assertThat(leaving.service().status().drained()).isFalse();
    cluster.publish(2);

    cluster.world.runUntil(() -> leaving.service().status().drained(), HEALING_MILLIS);
    leaving.crash();
    for (int partition : StorageCluster.PARTITIONS) {
      assertThat(cluster.holders(partition, cluster.placement().span(FIRST))).hasSize(3);
      assertThat(cluster.holders(partition, cluster.placement().span(FIRST) + 1)).hasSize(3);
    }

    cluster.changeNodes(nodes -> nodes.stream().filter(each -> !each.draining()).toList());
    settleAndCheck();
  }

  @Test
  void aReadFailsRatherThanLeaveOutBlocksThatNoLiveServerHolds() {
    cluster
        .rank(StorageCluster.PARTITIONS.get(5), FIRST)
        .subList(0, 3)
        .forEach(home -> cluster.machine(home).crash());

    assertThatThrownBy(cluster::checkReads).hasMessageContaining("no storage server that answers");
  }

  @Test
  void expiryDropsWholeSpansAndChangesNothingLater() {
    cluster.publish(SPAN);
    cluster.world.runFor(10_000);
    long mark = FIRST + SPAN + 5;
    cluster.releases.expireBefore(mark);
    cluster.publish(1);
    cluster.server(2).crash();
    cluster.server(2).disk().wipe();
    cluster.server(2).start();

    cluster.world.runFor(HEALING_MILLIS);

    for (SimMachine<StorageService> server : cluster.servers()) {
      assertThat(StorageCluster.files(server, ""))
          .noneMatch(file -> file.toString().contains(cluster.placement().span(FIRST) + "."));
    }
    cluster.checkReads(FIRST + SPAN, cluster.nextEpoch());
    cluster.checkNoProblems();
    assertThatThrownBy(cluster::checkReads).hasMessageContaining("no storage server");
  }

  private void settleAndCheck() {
    cluster.world.runFor(HEALING_MILLIS);
    cluster.checkCopies();
    cluster.checkReads();
    cluster.checkNoProblems();
  }
}
