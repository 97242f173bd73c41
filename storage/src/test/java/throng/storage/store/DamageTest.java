package throng.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.StorageCluster.SPAN;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Format;
import throng.model.Output;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Network;
import throng.protocol.AnchoredRead;
import throng.protocol.InventoryProtocol;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.Slice;
import throng.storage.FaultyDevice;
import throng.storage.StorageCluster;
import throng.storage.StorageService;
import throng.storage.disk.StorageFiles;
import throng.testkit.SimMachine;

class DamageTest {
  private final StorageCluster cluster = new StorageCluster(3, 4);
  private final SimMachine<StorageService> server = cluster.server(1);

  @BeforeEach
  void publishHistory() {
    cluster.changeNodes(nodes -> nodes);
    cluster.publish(SPAN + 3);
    cluster.world.runFor(5000);
  }

  @ParameterizedTest
  @CsvSource({
    "catalog,false", "catalog,true",
    ".manifest-log,false", ".manifest-log,true",
    ".manifests,false", ".manifests,true",
    ".block-log,false", ".block-log,true",
    ".segment,false", ".segment,true"
  })
  void aFlippedBitIsFoundAndHealedWithoutAnybodyReadingIt(String kind, boolean restart)
      throws IOException {
    Path file = StorageCluster.files(server, kind).get(0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[cluster.world.random().nextInt(bytes.length)] ^= 4;
    Files.write(file, bytes);
    if (restart) {
      server.restart();
    }

    cluster.world.runFor(45_000);

    checkWholeOnItsOwn();
  }

  @ParameterizedTest(name = "while the server is down: {0}")
  @ValueSource(booleans = {true, false})
  void aFileThatAnotherProgramWroteToIsHealedLongBeforeItsTurn(boolean down) throws IOException {
    Path file = StorageCluster.files(server, ".segment").get(0);
    for (int hour = 0; hour < 60; hour++) {
      cluster.skip(SPAN - 1);
      cluster.publish(1);
    }
    cluster.world.runFor(30_000);
    server.crash();
    if (!down) {
      server.start();
      cluster.world.runFor(25_000);
    }
    byte[] sound = Files.readAllBytes(file);
    byte[] bytes = sound.clone();
    bytes[bytes.length - 20] ^= 4;
    Files.write(file, bytes);
    if (down) {
      server.start();
    }

    cluster.world.runFor(30_000);

    assertThat(file).hasBinaryContent(sound);
  }

  private static void flipABitUnseen(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 4;
    FileTime written = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.write(file, bytes), written);
  }

  @Test
  void aBitThatTheDiskFlippedIsFoundByAScrub() throws IOException {
    Path file = StorageCluster.files(server, ".segment").get(0);
    byte[] sound = Files.readAllBytes(file);
    flipABitUnseen(file);
    assertThat(server.service().status().problems()).as("nothing has read it").isEmpty();
    cluster.servers().forEach(peer -> cluster.world.cut(server.name(), peer.name()));

    Network operator = cluster.world.client("scrubbing", Role.OPERATOR).network();
    assertThat(
            cluster.world.await(
                operator.call(
                    server.node(), InventoryProtocol.SCRUB, new InventoryProtocol.Scrub(1), 5000)))
        .isEqualTo(new InventoryProtocol.Unread(0));
    assertThat(server.service().status().problems()).isNotEmpty();

    cluster.world.heal();
    cluster.world.runFor(30_000);
    assertThat(file).hasBinaryContent(sound);
  }

  @ParameterizedTest(name = "it still has its log: {0}")
  @ValueSource(booleans = {true, false})
  void aBackupsManifestsOfAnOpenHourDoNotPassForTheWholeHour(boolean hasLog) throws IOException {
    long span = cluster.placement().span(cluster.nextEpoch());
    List<ChainedManifest> backedUp =
        cluster.releases.all().tailMap(span * SPAN).values().stream()
            .map(release -> ChainedManifest.unsigned(release.manifest().encode()))
            .toList();
    server.crash();
    Path data = server.disk().folder();
    Files.write(data.resolve(span + ".manifests"), ChainedManifest.encodeSpan(backedUp));
    if (!hasLog) {
      Files.delete(data.resolve(span + ".manifest-log"));
    }
    server.start();
    cluster.world.runFor(5000);

    cluster.publish(2);
    cluster.world.runFor(45_000);

    checkWholeOnItsOwn();
  }

  @Test
  void damageIsNeverServed() throws IOException {
    for (Path file : StorageCluster.files(server, "")) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[cluster.world.random().nextInt(bytes.length)] ^= 1;
      Files.write(file, bytes);
    }
    server.restart();

    for (int i = 0; i < 6; i++) {
      cluster.checkReads();
    }
    cluster.world.runFor(45_000);
    checkWholeOnItsOwn();
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FAILING_SYNC"})
  void aFailingDiskConfirmsNothingSaysWhyAndStillServes(FaultyDevice.Fault fault) {
    AnchoredRead<List<Slice>> old =
        cluster.anchored(
            Slice.covering(
                cluster.placement(),
                StorageCluster.PARTITIONS,
                StorageCluster.FIRST,
                cluster.nextEpoch()));
    cluster.device(server).set(fault);
    cluster.publish(cluster.releases.decide(cluster.nextEpoch(), false));
    cluster.skip(1);
    byte[] manifest = cluster.releases.all().lastEntry().getValue().manifest().encode();
    cluster.world.runFor(5000);

    assertThatThrownBy(
            () ->
                cluster.asProxy(server, PublishProtocol.MANIFEST, cluster.releases.sign(manifest)))
        .hasMessageContaining("can't write to disk");
    assertThat(server.service().status().ready()).isFalse();
    assertThat(server.service().status().problems().get(0))
        .containsPattern("No space left|Input/output error");
    assertThat(cluster.world.await(cluster.ask(server.node(), ReadProtocol.BLOCKS, old)))
        .filteredOn(held -> !held.value().isEmpty())
        .hasSizeGreaterThan(StorageCluster.PARTITIONS.size());

    cluster.device(server).set(FaultyDevice.Fault.NONE);
    cluster.world.runFor(30_000);
    checkWholeOnItsOwn();
  }

  @Test
  void aFileThatCantBeOpenedIsReportedAndNotTakenForDamaged() throws IOException {
    Path segment = StorageCluster.files(server, ".segment").get(0);
    Path aside = Files.move(segment, segment.resolveSibling("aside"));
    Files.createDirectory(segment);

    cluster.world.runFor(30_000);
    cluster.checkReads();
    assertThat(server.service().status().problems())
        .singleElement()
        .asString()
        .contains("can't open");
    assertThat(Files.isDirectory(segment)).isTrue();

    Files.delete(segment);
    Files.move(aside, segment);
    cluster.world.runFor(60_000);
    checkWholeOnItsOwn();
  }

  @Test
  void aDamagedFileIsKeptWhileThereIsNoBetterCopy() throws IOException {
    List<Path> segments =
        cluster.servers().stream()
            .flatMap(each -> StorageCluster.files(each, ".21.segment").stream())
            .toList();
    byte[] unreadable = {1, 2, 3};
    for (Path segment : segments) {
      Files.write(segment, unreadable);
    }

    cluster.world.runFor(90_000);

    assertThat(segments).hasSize(3);
    for (Path segment : segments) {
      assertThat(Files.readAllBytes(segment)).isEqualTo(unreadable);
    }
    assertThat(cluster.servers())
        .filteredOn(each -> each.service().status().problems().toString().contains("lacks"))
        .hasSize(3);

    cluster.releases.expireBefore(StorageCluster.FIRST + SPAN);
    cluster.publish(1);
    cluster.world.runFor(10_000);
    assertThat(segments).noneMatch(Files::exists);
    cluster.checkNoProblems();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void theDataOfAnotherClusterIsRefused(boolean hasCatalog)
      throws IOException, GeneralSecurityException {
    Path catalog = StorageCluster.files(server, "catalog").get(0);
    server.crash();
    Path log = replaceNewestLog();
    byte[] foreign = Files.readAllBytes(log);
    Files.delete(catalog);
    if (hasCatalog) {
      Output signed = new Output();
      signedByAnother(cluster.world.catalog().encode()).write(signed);
      Files.write(catalog, new Format("signed catalog", "THSC", 1).wrap(signed.toByteArray()));
    }

    assertThatThrownBy(server::start).hasMessageContaining("data of another cluster");
    assertThat(log).hasBinaryContent(foreign);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void anotherClustersNewestLogIsSetAsideInAFolderThatIsOurs(boolean withAllItsSpans)
      throws IOException, GeneralSecurityException {
    server.crash();
    if (withAllItsSpans) {
      StorageCluster other = new StorageCluster(4, 4);
      other.publish(SPAN + 3);
      other.world.runFor(5000);
      for (StorageFiles.Entry file : new StorageFiles(other.server(1).disk().folder()).list()) {
        Files.write(
            server.disk().folder().resolve(file.path().getFileName().toString()),
            Files.readAllBytes(file.path()));
      }
    }
    Path log = replaceNewestLog();
    byte[] foreign = Files.readAllBytes(log);

    server.start();
    cluster.checkReads();
    cluster.world.runFor(60_000);

    cluster.checkNoProblems();
    cluster.checkCopies();
    assertThat(log.resolveSibling("quarantine/1").resolve(log.getFileName()))
        .hasBinaryContent(foreign);
  }

  private Path replaceNewestLog() throws IOException, GeneralSecurityException {
    byte[] manifest = cluster.releases.draft(cluster.nextEpoch(), true).manifest().encode();
    return Files.write(
        StorageCluster.files(server, ".manifest-log").get(0),
        ChainedManifest.of(signedByAnother(manifest)).toRecord());
  }

  private static Signed signedByAnother(byte[] content) throws GeneralSecurityException {
    return Signed.sign(
        content, KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair().getPrivate());
  }

  @Test
  void aNewLogIsNotConfirmedUntilItsNameIsSynced() {
    cluster.device(server).set(FaultyDevice.Fault.FAILING_FOLDER_SYNC);
    byte[] manifest = cluster.releases.draft(cluster.nextEpoch() + SPAN, true).manifest().encode();

    assertThatThrownBy(
            () ->
                cluster.asProxy(server, PublishProtocol.MANIFEST, cluster.releases.sign(manifest)))
        .hasMessageContaining("can't write to disk");
  }

  @Test
  void aLogOfANewerReleaseStopsTheStartAndIsKept() throws IOException {
    Path log = StorageCluster.files(server, ".block-log").get(0);
    byte[] envelope = new Format("log record", "THRE", 2).wrap(new byte[3]);
    server.crash();
    Files.write(
        log, Bytes.concat(Ints.toByteArray(envelope.length), envelope), StandardOpenOption.APPEND);
    long size = Files.size(log);

    assertThatThrownBy(server::start).hasMessageContaining("has format 2");
    assertThat(Files.size(log)).isEqualTo(size);
  }

  @Test
  void aSegmentOfANewerReleaseStopsTheServerAndIsKept() throws IOException {
    Path segment = StorageCluster.files(server, ".segment").get(0);
    byte[] head = new Format("segment", "THSG", 200).wrap(new byte[3]);
    Files.write(segment, Bytes.concat(Ints.toByteArray(head.length), head));

    assertThatThrownBy(() -> cluster.world.runFor(45_000)).hasMessageContaining("has format 200");
    assertThat(Files.exists(segment)).isTrue();
  }

  /** After a restart, before any repair can begin, only what is on its disk is left. */
  private void checkWholeOnItsOwn() {
    cluster.checkNoProblems();
    server.crash();
    cluster.servers().forEach(peer -> cluster.world.cut(server.name(), peer.name()));
    server.start();
    assertThat(server.service().status().catalog()).isEqualTo(2);
    ReadProtocol.Range all = new ReadProtocol.Range(StorageCluster.FIRST, cluster.nextEpoch());
    assertThat(
            cluster.world.await(
                cluster.ask(server.node(), ReadProtocol.SUMMARIES, cluster.anchored(all))))
        .hasSameSizeAs(cluster.releases.all().keySet());
    cluster.checkCopies();
  }
}
