package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.Rig.SPAN;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import throng.model.Format;
import throng.model.Partitions;
import throng.model.Signed;
import throng.protocol.Anchored;
import throng.protocol.Publishing;
import throng.protocol.Reading;
import throng.protocol.Slice;
import throng.testkit.Machine;

class DamageTest {
  private final Rig rig = new Rig(3, 4);
  private final Machine<StorageService> server = rig.server(1);

  @BeforeEach
  void publishHistory() {
    rig.changeNodes(nodes -> nodes);
    rig.publish(SPAN + 3);
    rig.world.runFor(5000);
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
    Path file = Rig.files(server, kind).get(0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[rig.world.random().nextInt(bytes.length)] ^= 4;
    Files.write(file, bytes);
    if (restart) {
      server.restart();
    }

    rig.world.runFor(45_000);

    checkWholeOnItsOwn();
  }

  @Test
  void damageIsNeverServed() throws IOException {
    for (Path file : Rig.files(server, "")) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[rig.world.random().nextInt(bytes.length)] ^= 1;
      Files.write(file, bytes);
    }
    server.restart();

    for (int i = 0; i < 6; i++) {
      rig.checkReads();
    }
    rig.world.runFor(45_000);
    checkWholeOnItsOwn();
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FAILING_SYNC"})
  void aFailingDiskConfirmsNothingSaysWhyAndStillServes(FaultyDevice.Fault fault) {
    Anchored<List<Slice>> old =
        rig.anchored(Slice.covering(rig.placement(), Partitions.ALL, Rig.FIRST, rig.nextEpoch()));
    rig.device(server).set(fault);
    rig.publish(rig.releases.decide(rig.nextEpoch(), false));
    rig.skip(1);
    byte[] manifest = rig.releases.all().lastEntry().getValue().manifest().encode();
    rig.world.runFor(5000);

    assertThatThrownBy(() -> rig.asProxy(server, Publishing.MANIFEST, rig.releases.sign(manifest)))
        .hasMessageContaining("can't write to disk");
    assertThat(server.service().status().ready()).isFalse();
    assertThat(server.service().status().problems().get(0))
        .containsPattern("No space left|Input/output error");
    assertThat(rig.world.await(rig.ask(server.node(), Reading.BLOCKS, old)))
        .filteredOn(held -> !held.value().isEmpty())
        .hasSizeGreaterThan(Partitions.COUNT);

    rig.device(server).set(FaultyDevice.Fault.NONE);
    rig.world.runFor(30_000);
    checkWholeOnItsOwn();
  }

  @Test
  void aFileThatCantBeOpenedIsReportedAndNotTakenForDamaged() throws IOException {
    Path segment = Rig.files(server, ".segment").get(0);
    Path aside = Files.move(segment, segment.resolveSibling("aside"));
    Files.createDirectory(segment);

    rig.world.runFor(30_000);
    rig.checkReads();
    assertThat(server.service().status().problems())
        .singleElement()
        .asString()
        .contains("can't open");
    assertThat(Files.isDirectory(segment)).isTrue();

    Files.delete(segment);
    Files.move(aside, segment);
    rig.world.runFor(60_000);
    checkWholeOnItsOwn();
  }

  @Test
  void aDamagedFileIsKeptWhileThereIsNoBetterCopy() throws IOException {
    List<Path> segments =
        rig.servers().stream().flatMap(each -> Rig.files(each, ".5.segment").stream()).toList();
    byte[] unreadable = {1, 2, 3};
    for (Path segment : segments) {
      Files.write(segment, unreadable);
    }

    rig.world.runFor(90_000);

    assertThat(segments).hasSize(3);
    for (Path segment : segments) {
      assertThat(Files.readAllBytes(segment)).isEqualTo(unreadable);
    }
    assertThat(rig.servers())
        .filteredOn(each -> each.service().status().problems().toString().contains("lacks"))
        .hasSize(3);

    rig.releases.expireBefore(Rig.FIRST + SPAN);
    rig.publish(1);
    rig.world.runFor(10_000);
    assertThat(segments).noneMatch(Files::exists);
    rig.checkNoProblems();
  }

  @Test
  void theDataOfAnotherClusterIsRefused() throws IOException, GeneralSecurityException {
    PrivateKey other =
        KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair().getPrivate();
    byte[] manifest = rig.releases.draft(rig.nextEpoch(), true).manifest().encode();
    Path log = Rig.files(server, ".manifest-log").get(0);
    server.crash();
    Files.write(log, Link.of(Signed.sign(manifest, other)).toRecord());

    assertThatThrownBy(server::start).hasMessageContaining("data of another cluster");
  }

  @Test
  void aNewLogIsNotConfirmedUntilItsNameIsSynced() {
    rig.device(server).set(FaultyDevice.Fault.FAILING_FOLDER_SYNC);
    byte[] manifest = rig.releases.draft(rig.nextEpoch() + SPAN, true).manifest().encode();

    assertThatThrownBy(() -> rig.asProxy(server, Publishing.MANIFEST, rig.releases.sign(manifest)))
        .hasMessageContaining("can't write to disk");
  }

  @Test
  void aLogOfANewerReleaseStopsTheStartAndIsKept() throws IOException {
    Path log = Rig.files(server, ".block-log").get(0);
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
    Path segment = Rig.files(server, ".segment").get(0);
    byte[] head = new Format("segment", "THSG", 200).wrap(new byte[3]);
    Files.write(segment, Bytes.concat(Ints.toByteArray(head.length), head));

    assertThatThrownBy(() -> rig.world.runFor(45_000)).hasMessageContaining("has format 200");
    assertThat(Files.exists(segment)).isTrue();
  }

  /** After a restart, before any repair can begin, only what is on its disk is left. */
  private void checkWholeOnItsOwn() {
    rig.checkNoProblems();
    server.crash();
    rig.servers().forEach(peer -> rig.world.cut(server.name(), peer.name()));
    server.start();
    assertThat(server.service().status().catalog()).isEqualTo(2);
    Reading.Range all = new Reading.Range(Rig.FIRST, rig.nextEpoch());
    assertThat(rig.world.await(rig.ask(server.node(), Reading.SUMMARIES, rig.anchored(all))))
        .hasSameSizeAs(rig.releases.all().keySet());
    rig.checkCopies();
  }
}
