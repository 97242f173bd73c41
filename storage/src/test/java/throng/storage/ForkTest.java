package throng.storage;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import throng.net.Empty;
import throng.protocol.Publishing;
import throng.testkit.Disk;
import throng.testkit.Machine;

/** Disks and files of another history, or of another cluster, among those of the live one. */
class ForkTest {
  private static final long HEAL_MILLIS = 60_000;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  /** The new history may skip the old one's epochs or use them again, and may end before it. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aServerOnItsOldDiskIsNeverReadHealsAndKeepsWhatOnlyItHad(int seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    Rig rig = new Rig(seed, random.nextInt(4, 7));
    int lost = random.nextInt(1, 3 * Rig.SPAN);
    Machine<StorageService> server = rig.server(random.nextInt(rig.servers().size()));
    Disk old = forkAfter(rig, server, random.nextInt(1, 2 * Rig.SPAN), lost);
    rig.skip(random.nextBoolean() ? lost : 0);
    rig.publish(random.nextInt(1, 3 * Rig.SPAN));
    rig.world.runFor(random.nextInt(15_000));
    List<Machine<StorageService>> down = seed % 3 == 0 ? rig.servers() : List.of(server);

    down.forEach(Machine::crash);
    server.disk().restore(old);
    down.forEach(Machine::start);
    for (int i = 0; i < 6; i++) {
      rig.checkReads();
      rig.publish(random.nextInt(2));
      if (random.nextInt(6) == 0) {
        server.restart();
      }
    }
    rig.world.runFor(HEAL_MILLIS);

    checkHealed(rig);
    for (Path file : FaultyDevice.files(old.folder())) {
      if (file.toString().endsWith(".segment")) {
        assertThat(holdersOf(rig, file)).as("%s", file).isPositive();
      }
    }
    assertThat(server.service().status().notes().get(0))
        .startsWith("keeps " + quarantined(server).size() + " files of another history");
    assertThat(rig.servers()).filteredOn(each -> !quarantined(each).isEmpty()).hasSize(1);
  }

  @Test
  void aServerThatRanThroughARestoreSpreadsNeitherItsManifestsNorItsCatalog() {
    Rig rig = new Rig(1, 5);
    rig.changeNodes(nodes -> nodes);
    Machine<StorageService> server = rig.server(0);
    rig.publish(5);
    rig.world.runFor(1000);
    List<Disk> backup = rig.servers().stream().map(each -> each.disk().snapshot()).toList();
    Runnable rewind = rig.checkpoint();
    rig.changeNodes(nodes -> nodes);
    rig.publish(2 * Rig.SPAN);
    rig.world.isolate(List.of(server.name()));
    for (int i = 1; i < backup.size(); i++) {
      restart(rig.server(i), backup.get(i));
    }
    rewind.run();
    rig.publish(3);

    rig.world.heal();
    rig.world.runFor(HEAL_MILLIS);

    checkHealed(rig);
    assertThat(rig.servers()).allMatch(each -> each.service().status().catalog() == 2);
  }

  @Test
  void halfTheServersCannotOverruleTheOtherHalf() {
    Rig rig = new Rig(1, 4);
    Disk old = forkAfter(rig, rig.server(0), 3, 5);
    rig.publish(5);
    rig.servers().forEach(Machine::crash);
    rig.server(0).disk().restore(old);
    rig.server(1).disk().restore(old);
    rig.servers().forEach(Machine::start);
    rig.world.runFor(HEAL_MILLIS);

    for (Machine<StorageService> server : rig.servers()) {
      assertThat(server.service().status().problems().get(0)).contains("another history than 2");
      assertThat(rig.asProxy(server, Publishing.TIP, Empty.VALUE).unconfirmed()).isTrue();
      assertThat(quarantined(server)).isEmpty();
    }
    restart(rig.server(0), rig.server(3).disk().snapshot());
    rig.world.runFor(HEAL_MILLIS);
    checkHealed(rig);
  }

  @ParameterizedTest
  @CsvSource({".segment,false", ".segment,true", ".manifests,false", ".manifests,true"})
  void anotherClustersFilesAreNotServedAndAreReplaced(String suffix, boolean restart)
      throws IOException {
    Rig ours = compacted(1);
    Machine<StorageService> server = ours.server(0);
    ours.checkReads();
    List<Path> foreign = Rig.files(compacted(2).server(0), suffix);
    for (Path file : foreign) {
      Files.copy(file, server.disk().folder().resolve(file.toString()), REPLACE_EXISTING);
    }
    if (restart) {
      server.restart();
    }

    for (int i = 0; i < 6; i++) {
      ours.checkReads();
    }
    ours.world.runFor(HEAL_MILLIS);

    checkHealed(ours);
    assertThat(contents(server.disk().folder().resolve("quarantine")))
        .containsAll(contents(foreign));
    ours.releases.expireBefore(ours.nextEpoch());
    ours.publish(1);
    ours.world.runFor(5000);
    assertThat(quarantined(server)).isEmpty();
  }

  @Test
  void segmentsOfVersion1AreServedAndUpgradedOnlyIfTheyMatchTheirManifests() throws IOException {
    Rig rig = compacted(1);
    Rig other = compacted(2);
    List<Path> files = Rig.files(rig.server(1), ".segment");
    List<ByteBuffer> current = contents(files);
    rig.servers().forEach(Machine::crash);
    for (int i = 0; i < rig.servers().size(); i++) {
      for (Path file : Rig.files((i == 0 ? other : rig).server(i), ".segment")) {
        Path ours = rig.server(i).disk().folder().resolve(file.toString());
        Files.write(ours, SegmentsOfVersion1.from(Files.readAllBytes(file)));
      }
    }
    assertThat(contents(files)).doesNotContainAnyElementsOf(current);

    rig.servers().forEach(Machine::start);
    for (int i = 0; i < 3; i++) {
      rig.checkReads();
    }
    rig.world.runFor(HEAL_MILLIS);

    checkHealed(rig);
    assertThat(contents(files)).isEqualTo(current);
    assertThat(quarantined(rig.server(0))).hasSameSizeAs(Rig.files(other.server(0), ".segment"));
    assertThat(quarantined(rig.server(1))).isEmpty();
  }

  /** Publishes, backs up, publishes more and restores. It gives the disk that a server had. */
  private static Disk forkAfter(Rig rig, Machine<?> server, int shared, int lost) {
    rig.publish(shared);
    rig.world.runFor(10_000);
    List<Disk> backup = rig.servers().stream().map(each -> each.disk().snapshot()).toList();
    Runnable rewind = rig.checkpoint();
    rig.publish(rig.releases.decide(rig.nextEpoch(), false));
    rig.skip(1);
    rig.publish(lost - 1);
    rig.world.runFor(10_000);
    Disk old = server.disk().snapshot();
    rig.servers().forEach(Machine::crash);
    for (int i = 0; i < backup.size(); i++) {
      rig.server(i).disk().restore(backup.get(i));
    }
    rig.servers().forEach(Machine::start);
    rewind.run();
    return old;
  }

  private static Rig compacted(int seed) {
    Rig rig = new Rig(seed, 4);
    rig.publish(3 * Rig.SPAN + 2);
    rig.world.runFor(10_000);
    return rig;
  }

  private static void restart(Machine<?> server, Disk disk) {
    server.crash();
    server.disk().restore(disk);
    server.start();
  }

  private static void checkHealed(Rig rig) {
    rig.checkNoProblems();
    rig.checkCopies();
    rig.checkReads();
  }

  private static int holdersOf(Rig rig, Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    int holders = 0;
    for (Machine<?> server : rig.servers()) {
      holders += contents(server.disk().folder()).contains(bytes) ? 1 : 0;
    }
    return holders;
  }

  private static List<Path> quarantined(Machine<?> server) {
    return filesUnder(server.disk().folder().resolve("quarantine"));
  }

  private static List<Path> filesUnder(Path folder) {
    List<Path> files = new ArrayList<>();
    MoreFiles.fileTraverser().breadthFirst(folder).forEach(files::add);
    files.removeIf(file -> !Files.isRegularFile(file));
    return files;
  }

  private static List<ByteBuffer> contents(Path folder) throws IOException {
    return contents(filesUnder(folder));
  }

  private static List<ByteBuffer> contents(List<Path> files) throws IOException {
    List<ByteBuffer> contents = new ArrayList<>();
    for (Path file : files) {
      contents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
    }
    return contents;
  }
}
