package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.Rig.FIRST;
import static throng.storage.Rig.SPAN;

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
import throng.net.Empty;
import throng.protocol.Notice;
import throng.protocol.Publishing;
import throng.protocol.Reading;
import throng.protocol.Slice;
import throng.storage.Releases.Release;
import throng.testkit.Machine;

class PublishingTest {
  private final Rig rig = new Rig(1, 4);
  private final Machine<StorageService> server = rig.server(0);

  @Test
  void whatIsPublishedIsReadBackAcrossSpansAndGaps() {
    rig.publish(SPAN + 3);
    rig.skip(2 * SPAN);
    rig.publish(4);

    rig.checkReads();
    rig.checkReads(FIRST + 5, FIRST + 6);
    assertThat(rig.asProxy(server, Publishing.TIP, Empty.VALUE).manifest())
        .extracting(Signed::content)
        .isEqualTo(rig.releases.all().lastEntry().getValue().manifest().encode());
  }

  @Test
  void theHighestNoticeSurvivesAPowerCut() {
    Signed highest = rig.releases.sign(new Notice(FIRST + 1).encode());
    rig.asProxy(server, Publishing.NOTICE, highest);
    rig.asProxy(server, Publishing.NOTICE, rig.releases.sign(new Notice(FIRST).encode()));
    server.crash();
    rig.device(server).cutPower(server.disk().folder(), rig.world.random());
    server.start();

    assertThat(rig.asProxy(server, Publishing.TIP, Empty.VALUE).notice())
        .usingRecursiveComparison()
        .isEqualTo(highest);
  }

  @Test
  void allThatWasConfirmedSurvivesAPowerCutEverywhere() {
    rig.changeNodes(nodes -> nodes);
    rig.publish(SPAN + 2);
    rig.skip(SPAN);
    rig.publish(1);
    for (int cut = 0; cut < 2; cut++) {
      for (Machine<StorageService> each : rig.servers()) {
        each.crash();
        rig.device(each).cutPower(each.disk().folder(), rig.world.random());
        each.start();
        assertThat(each.service().status().catalog()).isEqualTo(2);
      }
      rig.world.runFor(cut * 3000L);
      rig.checkReads();
      rig.world.runFor(10_000);
    }
    rig.checkNoProblems();
  }

  @Test
  void whatAKilledServerHadNotSyncedIsSyncedBeforeItIsReliedOn() throws IOException {
    rig.publish(rig.releases.decide(FIRST, false));
    Path log = Rig.files(server, ".block-log").get(0);
    server.crash();
    byte[] block = rig.releases.encode(rig.releases.draft(FIRST + 1, false).blocks().get(0));
    Files.write(log, Records.frame(block), StandardOpenOption.APPEND);
    long size = Files.size(log);

    server.start();
    server.crash();
    rig.device(server).cutPower(server.disk().folder(), rig.world.random());
    assertThat(log).hasSize(size);
  }

  @Test
  void whatFailedToSyncIsNotLeftToBeFoundByARestart() {
    rig.device(server).set(FaultyDevice.Fault.FAILING_SYNC);
    Signed manifest = rig.releases.sign(rig.releases.decide(FIRST, true).manifest().encode());
    assertThatThrownBy(() -> rig.asProxy(server, Publishing.MANIFEST, manifest))
        .hasMessageContaining("can't write to disk");

    rig.device(server).set(FaultyDevice.Fault.NONE);
    server.restart();
    assertThat(server.service().status().newest()).isEqualTo(Epochs.NONE);
  }

  @Test
  void aBlockCountsOnlyOnceItsManifestNamesIt() {
    Release abandoned = rig.releases.draft(FIRST, false);
    Release decided = rig.releases.decide(FIRST, false);
    List<Slice> all = Slice.covering(rig.placement(), Partitions.ALL, FIRST, FIRST + 1);
    send(abandoned.blocks());
    assertThat(rig.world.await(rig.ask(server.node(), Reading.BLOCKS, rig.anchored(all))))
        .allMatch(held -> held.slice().isEmpty());

    rig.publish(decided);

    rig.checkReads();
  }

  @Test
  void anotherBlockOrManifestForADecidedEpochIsRefusedLoudly() {
    rig.publish(rig.releases.decide(FIRST, false));
    rig.publish(rig.releases.decide(FIRST + 2, false));

    for (long epoch = FIRST - 1; epoch <= FIRST + 2; epoch++) {
      Release rival = rig.releases.draft(epoch, false);
      assertThatThrownBy(() -> send(rival.blocks())).hasMessageContaining("contradicts");
      assertThatThrownBy(() -> send(rival)).hasMessageContaining("contradicts");
    }

    assertThat(server.service().status().problems()).anyMatch(why -> why.contains("contradicts"));
    rig.checkReads();
  }

  @Test
  void aManifestThatForksTheChainIsRefused() {
    rig.publish(1);
    Release fork = rig.releases.draft(FIRST + 2, false);
    rig.publish(1);

    assertThatThrownBy(() -> send(fork)).hasMessageContaining("contradicts");
  }

  @Test
  void publishingAgainChangesNothing() {
    rig.publish(SPAN + 2);
    rig.world.runFor(10_000);

    rig.releases.all().values().forEach(rig::publish);

    rig.world.runFor(10_000);
    rig.checkReads();
    rig.checkCopies();
    rig.checkNoProblems();
  }

  @Test
  void badInputIsRefusedWithItsCause() {
    Release release = rig.releases.decide(FIRST, false);
    Block full = release.blocks().stream().filter(at -> at.objects().size() > 0).findAny().get();
    Block astray = new Block(FIRST, (full.partition() + 1) % Partitions.COUNT, full.objects());
    Signed forged = new Signed(release.manifest().encode(), new byte[64]);

    assertThatThrownBy(() -> sendBytes(new byte[] {1, 2})).hasMessageContaining("not a block");
    assertThatThrownBy(() -> sendBytes(full.encode(10))).hasMessageContaining("canonical");
    assertThatThrownBy(() -> send(List.of(astray))).hasMessageContaining("outside its partition");
    assertThatThrownBy(() -> rig.asProxy(server, Publishing.MANIFEST, forged))
        .hasMessageContaining("not signed");
    rig.publish(release);
    rig.checkNoProblems();
  }

  @Test
  void theHighestCatalogIsKeptAndItsVersionHasOneMeaning() {
    List<Node> nodes = rig.world.catalog().nodes();
    send(new Catalog(3, nodes, List.of(), List.of(), List.of()));
    send(new Catalog(2, nodes, List.of(), List.of(), List.of()));
    server.restart();

    assertThat(server.service().status().catalog()).isEqualTo(3);
    assertThatThrownBy(() -> send(new Catalog(3, nodes, List.of(), List.of(), List.of("feed"))))
        .hasMessageContaining("contradicts");
  }

  private void send(Catalog catalog) {
    rig.asProxy(server, Publishing.CATALOG, rig.releases.sign(catalog.encode()));
  }

  private void send(Release release) {
    rig.asProxy(server, Publishing.MANIFEST, rig.releases.sign(release.manifest().encode()));
  }

  private void send(List<Block> blocks) {
    sendBytes(blocks.stream().map(rig.releases::encode).toArray(byte[][]::new));
  }

  private void sendBytes(byte[]... blocks) {
    rig.asProxy(server, Publishing.BLOCKS, new Publishing.Blocks(List.of(blocks)));
  }
}
