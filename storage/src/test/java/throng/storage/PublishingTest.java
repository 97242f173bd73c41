package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.StorageCluster.FIRST;
import static throng.storage.StorageCluster.SPAN;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Block;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Partitions;
import throng.model.Signed;
import throng.net.rpc.Empty;
import throng.protocol.Notice;
import throng.protocol.Prepared;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.Slice;
import throng.storage.Releases.Release;
import throng.storage.disk.LogRecords;
import throng.testkit.SimMachine;

class PublishingTest {
  private final StorageCluster cluster = new StorageCluster(1, 4);
  private final SimMachine<StorageService> server = cluster.server(0);

  @Test
  void whatIsPublishedIsReadBackAcrossSpansAndGaps() {
    cluster.publish(SPAN + 3);
    cluster.skip(2 * SPAN);
    cluster.publish(4);

    cluster.checkReads();
    cluster.checkReads(FIRST + 5, FIRST + 6);
    assertThat(cluster.asProxy(server, PublishProtocol.TIP, Empty.VALUE).manifest())
        .extracting(Signed::content)
        .isEqualTo(cluster.releases.all().lastEntry().getValue().manifest().encode());
  }

  @Test
  void theHighestNoticeSurvivesAPowerCut() {
    Signed highest = cluster.releases.sign(new Notice(FIRST + 1).encode());
    cluster.asProxy(server, PublishProtocol.NOTICE, highest);
    cluster.asProxy(
        server, PublishProtocol.NOTICE, cluster.releases.sign(new Notice(FIRST).encode()));
    server.crash();
    cluster.device(server).cutPower(server.disk().folder(), cluster.world.random());
    server.start();

    assertThat(cluster.asProxy(server, PublishProtocol.TIP, Empty.VALUE).notice())
        .usingRecursiveComparison()
        .isEqualTo(highest);
  }

  @Test
  void soDoesAPreparedManifestThoughItsParentComesAfterIt() {
    cluster.publish(2);
    List<Signed> newestFirst =
        cluster.releases.all().descendingMap().values().stream()
            .limit(2)
            .map(release -> cluster.releases.sign(new Prepared(release.manifest()).encode()))
            .toList();
    newestFirst.forEach(each -> cluster.asProxy(server, PublishProtocol.PREPARE, each));
    server.crash();
    cluster.device(server).cutPower(server.disk().folder(), cluster.world.random());
    server.start();

    assertThat(cluster.asProxy(server, PublishProtocol.TIP, Empty.VALUE).prepared())
        .usingRecursiveComparison()
        .isEqualTo(newestFirst.get(0));
  }

  @Test
  void allThatWasConfirmedSurvivesAPowerCutEverywhere() {
    cluster.changeNodes(nodes -> nodes);
    cluster.publish(SPAN + 2);
    cluster.skip(SPAN);
    cluster.publish(1);
    for (int cut = 0; cut < 2; cut++) {
      for (SimMachine<StorageService> each : cluster.servers()) {
        each.crash();
        cluster.device(each).cutPower(each.disk().folder(), cluster.world.random());
        each.start();
        assertThat(each.service().status().catalog()).isEqualTo(2);
      }
      cluster.world.runFor(cut * 3000L);
      cluster.checkReads();
      cluster.world.runFor(10_000);
    }
    cluster.checkNoProblems();
  }

  @Test
  void whatAKilledServerHadNotSyncedIsSyncedBeforeItIsReliedOn() throws IOException {
    cluster.publish(cluster.releases.decide(FIRST, false));
    Path log = StorageCluster.files(server, ".block-log").get(0);
    server.crash();
    byte[] block =
        cluster.releases.encode(cluster.releases.draft(FIRST + 1, false).blocks().get(0));
    Files.write(log, LogRecords.frame(block), StandardOpenOption.APPEND);
    long size = Files.size(log);

    server.start();
    server.crash();
    cluster.device(server).cutPower(server.disk().folder(), cluster.world.random());
    assertThat(log).hasSize(size);
  }

  @Test
  void whatFailedToSyncIsNotLeftToBeFoundByARestart() {
    cluster.device(server).set(FaultyDevice.Fault.FAILING_SYNC);
    Signed manifest =
        cluster.releases.sign(cluster.releases.decide(FIRST, true).manifest().encode());
    assertThatThrownBy(() -> cluster.asProxy(server, PublishProtocol.MANIFEST, manifest))
        .hasMessageContaining("can't write to disk");

    cluster.device(server).set(FaultyDevice.Fault.NONE);
    server.restart();
    assertThat(server.service().status().newest()).isEqualTo(Epochs.NONE);
  }

  @Test
  void aBlockCountsOnlyOnceItsManifestNamesIt() {
    Release abandoned = cluster.releases.draft(FIRST, false);
    Release decided = cluster.releases.decide(FIRST, false);
    List<Slice> all =
        Slice.covering(cluster.placement(), StorageCluster.PARTITIONS, FIRST, FIRST + 1);
    send(abandoned.blocks());
    assertThat(
            cluster.world.await(
                cluster.ask(server.node(), ReadProtocol.BLOCKS, cluster.anchored(all))))
        .allMatch(held -> held.slice().isEmpty());

    cluster.publish(decided);

    cluster.checkReads();
  }

  @Test
  void anotherBlockOrManifestForADecidedEpochIsRefusedLoudly() {
    cluster.publish(cluster.releases.decide(FIRST, false));
    cluster.publish(cluster.releases.decide(FIRST + 2, false));

    for (long epoch = FIRST - 1; epoch <= FIRST + 2; epoch++) {
      Release rival = cluster.releases.draft(epoch, false);
      assertThatThrownBy(() -> send(rival.blocks())).hasMessageContaining("contradicts");
      assertThatThrownBy(() -> send(rival)).hasMessageContaining("contradicts");
    }

    assertThat(server.service().status().problems()).anyMatch(why -> why.contains("contradicts"));
    cluster.checkReads();
  }

  @Test
  void aManifestThatForksTheChainIsRefused() {
    cluster.publish(1);
    Release fork = cluster.releases.draft(FIRST + 2, false);
    cluster.publish(1);

    assertThatThrownBy(() -> send(fork)).hasMessageContaining("contradicts");
  }

  @Test
  void publishingAgainChangesNothing() {
    cluster.publish(SPAN + 2);
    cluster.world.runFor(10_000);

    cluster.releases.all().values().forEach(cluster::publish);

    cluster.world.runFor(10_000);
    cluster.checkReads();
    cluster.checkCopies();
    cluster.checkNoProblems();
  }

  @Test
  void badInputIsRefusedWithItsCause() {
    cluster.releases.changeRules(FIRST, StorageCluster.PARAMETERS.versionOneRules());
    Release release = cluster.releases.decide(FIRST, false);
    Block full = release.blocks().stream().filter(at -> at.objects().size() > 0).findAny().get();
    Block astray = new Block(FIRST, (full.partition() + 1) % Partitions.COUNT, full.objects());
    Signed forged = new Signed(release.manifest().encode(), new byte[64]);

    assertThatThrownBy(() -> sendBytes(new byte[] {1, 2})).hasMessageContaining("not a block");
    assertThatThrownBy(() -> sendBytes(full.encode(10))).hasMessageContaining("canonical");
    assertThatThrownBy(() -> send(List.of(astray))).hasMessageContaining("outside its partition");
    assertThatThrownBy(() -> cluster.asProxy(server, PublishProtocol.MANIFEST, forged))
        .hasMessageContaining("not signed");
    cluster.publish(release);
    cluster.checkNoProblems();
  }

  @Test
  void theHighestCatalogIsKeptAndItsVersionHasOneMeaning() {
    List<Node> nodes = cluster.world.catalog().nodes();
    send(new Catalog(3, nodes, List.of(), List.of(), List.of()));
    send(new Catalog(2, nodes, List.of(), List.of(), List.of()));
    server.restart();

    assertThat(server.service().status().catalog()).isEqualTo(3);
    assertThatThrownBy(() -> send(new Catalog(3, nodes, List.of(), List.of(), List.of("feed"))))
        .hasMessageContaining("contradicts");
  }

  private void send(Catalog catalog) {
    cluster.asProxy(server, PublishProtocol.CATALOG, cluster.releases.sign(catalog.encode()));
  }

  private void send(Release release) {
    cluster.asProxy(
        server, PublishProtocol.MANIFEST, cluster.releases.sign(release.manifest().encode()));
  }

  private void send(List<Block> blocks) {
    sendBytes(blocks.stream().map(cluster.releases::encode).toArray(byte[][]::new));
  }

  private void sendBytes(byte[]... blocks) {
    cluster.asProxy(server, PublishProtocol.BLOCKS, new PublishProtocol.Blocks(List.of(blocks)));
  }
}
