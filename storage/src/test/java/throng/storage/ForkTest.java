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
import throng.net.rpc.Empty;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.Slice;
import throng.protocol.SliceResult;
import throng.testkit.SimDisk;
import throng.testkit.SimMachine;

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
    StorageCluster cluster = new StorageCluster(seed, random.nextInt(4, 7));
    int lost = random.nextInt(1, 3 * StorageCluster.SPAN);
    SimMachine<StorageService> server = cluster.server(random.nextInt(cluster.servers().size()));
    SimDisk old = forkAfter(cluster, server, random.nextInt(1, 2 * StorageCluster.SPAN), lost);
    cluster.skip(random.nextBoolean() ? lost : 0);
    cluster.publish(random.nextInt(1, 3 * StorageCluster.SPAN));
    cluster.world.runFor(random.nextInt(15_000));
    List<SimMachine<StorageService>> down = seed % 3 == 0 ? cluster.servers() : List.of(server);

    down.forEach(SimMachine::crash);
    server.disk().restore(old);
    down.forEach(SimMachine::start);
    for (int i = 0; i < 6; i++) {
      cluster.checkReads();
      cluster.publish(random.nextInt(2));
      if (random.nextInt(6) == 0) {
        server.restart();
      }
    }
    cluster.world.runFor(HEAL_MILLIS);

    checkHealed(cluster);
    for (Path file : FaultyDevice.files(old.folder())) {
      if (file.toString().endsWith(".segment")) {
        assertThat(holdersOf(cluster, file)).as("%s", file).isPositive();
      }
    }
    assertThat(server.service().status().notes().get(0))
        .startsWith("keeps " + quarantined(server).size() + " files of another history");
    assertThat(cluster.servers()).filteredOn(each -> !quarantined(each).isEmpty()).hasSize(1);
  }

  @Test
  void aServerThatRanThroughARestoreSpreadsNeitherItsManifestsNorItsCatalog() {
    StorageCluster cluster = new StorageCluster(1, 5);
    cluster.changeNodes(nodes -> nodes);
    SimMachine<StorageService> server = cluster.server(0);
    cluster.publish(5);
    cluster.world.runFor(1000);
    List<SimDisk> backup = cluster.servers().stream().map(each -> each.disk().snapshot()).toList();
    Runnable rewind = cluster.checkpoint();
    cluster.changeNodes(nodes -> nodes);
    cluster.publish(2 * StorageCluster.SPAN);
    cluster.world.isolate(List.of(server.name()));
    for (int i = 1; i < backup.size(); i++) {
      restart(cluster.server(i), backup.get(i));
    }
    rewind.run();
    cluster.publish(3);

    cluster.world.heal();
    cluster.world.runFor(HEAL_MILLIS);

    checkHealed(cluster);
    assertThat(cluster.servers()).allMatch(each -> each.service().status().catalog() == 2);
  }

  @Test
  void halfTheServersCannotOverruleTheOtherHalf() {
    StorageCluster cluster = new StorageCluster(1, 4);
    SimDisk old = forkAfter(cluster, cluster.server(0), 3, 5);
    cluster.publish(5);
    cluster.servers().forEach(SimMachine::crash);
    cluster.server(0).disk().restore(old);
    cluster.server(1).disk().restore(old);
    cluster.servers().forEach(SimMachine::start);
    cluster.world.runFor(HEAL_MILLIS);

    for (SimMachine<StorageService> server : cluster.servers()) {
      assertThat(server.service().status().problems().get(0)).contains("another history than 2");
      assertThat(cluster.asProxy(server, PublishProtocol.TIP, Empty.VALUE).unconfirmed()).isTrue();
      assertThat(quarantined(server)).isEmpty();
    }
    restart(cluster.server(0), cluster.server(3).disk().snapshot());
    cluster.world.runFor(HEAL_MILLIS);
    checkHealed(cluster);
  }

  @ParameterizedTest
  @CsvSource({".segment,false", ".segment,true", ".manifests,false", ".manifests,true"})
  void anotherClustersFilesAreNotServedAndAreReplaced(String suffix, boolean restart)
      throws IOException {
    StorageCluster ours = compacted(1);
    SimMachine<StorageService> server = ours.server(0);
    ours.checkReads();
    List<Path> foreign = StorageCluster.files(compacted(2).server(0), suffix);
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

  /**
   * Where their hours end sooner than ours, no manifest contradicts another: there seems only to be
   * a hole. Losing a file of theirs takes away what would have shown the conflict.
   */
  @ParameterizedTest
  @CsvSource({"5,-1", "5,2", "5,1", "7,2", "7,1"})
  void nothingOfAnotherClustersHoursIsServedWhileTheyAreReplaced(int theirEpochs, int lostHour)
      throws IOException {
    StorageCluster ours = withQuietEnds(1, 8);
    SimMachine<StorageService> server = ours.server(0);
    SimMachine<StorageService> other = withQuietEnds(2, theirEpochs).server(0);
    List<Path> foreign = new ArrayList<>(StorageCluster.files(other, ".segment"));
    List<ByteBuffer> theirs = contents(foreign);
    foreign.addAll(StorageCluster.files(other, ".manifests"));
    server.crash();
    for (Path file : foreign) {
      Path own = server.disk().folder().resolve(file.getFileName().toString());
      Files.copy(file, own, REPLACE_EXISTING);
    }
    long first = ours.placement().span(StorageCluster.FIRST);
    ours.world.isolate(List.of(server.name(), "gateway"));
    server.start();
    Files.deleteIfExists(server.disk().folder().resolve(first + lostHour + ".manifests"));
    ours.world.runFor(HEAL_MILLIS);
    List<Slice> all =
        Slice.covering(
            ours.placement(),
            StorageCluster.PARTITIONS,
            ours.placement().firstEpoch(first),
            ours.placement().firstEpoch(first + 3));

    for (int i = 0; i < 20 || !server.service().status().problems().isEmpty(); i++) {
      var served = ours.ask(server.node(), ReadProtocol.SEGMENTS, ours.anchored(all));
      assertThat(ours.world.await(served.exceptionally(refused -> List.of())))
          .filteredOn(answer -> theirs.contains(ByteBuffer.wrap(answer.value())))
          .map(SliceResult::slice)
          .isEmpty();
      assertThat(i).as("reads until it has healed").isLessThan(20_000);
      ours.world.heal();
    }
    ours.world.runFor(HEAL_MILLIS);
    checkHealed(ours);
  }

  @Test
  void segmentsOfVersion1AreServedAndUpgradedOnlyIfTheyMatchTheirManifests() throws IOException {
    StorageCluster cluster = compacted(ofVersion1(1));
    StorageCluster other = compacted(ofVersion1(2));
    cluster.confirmsParameters = true;
    List<Path> files = StorageCluster.files(cluster.server(1), ".segment");
    List<ByteBuffer> current = contents(files);
    cluster.servers().forEach(SimMachine::crash);
    for (int i = 0; i < cluster.servers().size(); i++) {
      for (Path file : StorageCluster.files((i == 0 ? other : cluster).server(i), ".segment")) {
        Path ours = cluster.server(i).disk().folder().resolve(file.toString());
        Files.write(ours, SegmentsOfVersion1.from(Files.readAllBytes(file)));
      }
    }
    assertThat(contents(files)).doesNotContainAnyElementsOf(current);

    cluster.servers().forEach(SimMachine::start);
    for (int i = 0; i < 3; i++) {
      cluster.checkReads();
    }
    cluster.world.runFor(HEAL_MILLIS);

    checkHealed(cluster);
    assertThat(contents(files)).isEqualTo(current);
    assertThat(quarantined(cluster.server(0)))
        .hasSameSizeAs(StorageCluster.files(other.server(0), ".segment"));
    assertThat(quarantined(cluster.server(1))).isEmpty();
  }

  /** Publishes, backs up, publishes more and restores. It gives the disk that a server had. */
  private static SimDisk forkAfter(
      StorageCluster cluster, SimMachine<?> server, int shared, int lost) {
    cluster.publish(shared);
    cluster.world.runFor(10_000);
    List<SimDisk> backup = cluster.servers().stream().map(each -> each.disk().snapshot()).toList();
    Runnable rewind = cluster.checkpoint();
    cluster.publish(cluster.releases.decide(cluster.nextEpoch(), false));
    cluster.skip(1);
    cluster.publish(lost - 1);
    cluster.world.runFor(10_000);
    SimDisk old = server.disk().snapshot();
    cluster.servers().forEach(SimMachine::crash);
    for (int i = 0; i < backup.size(); i++) {
      cluster.server(i).disk().restore(backup.get(i));
    }
    cluster.servers().forEach(SimMachine::start);
    rewind.run();
    return old;
  }

  private static StorageCluster ofVersion1(int seed) {
    StorageCluster cluster = new StorageCluster(seed, 4);
    cluster.releases.changeRules(Long.MIN_VALUE, StorageCluster.PARAMETERS.versionOneRules());
    return cluster;
  }

  private static StorageCluster compacted(int seed) {
    return compacted(new StorageCluster(seed, 4));
  }

  private static StorageCluster compacted(StorageCluster cluster) {
    cluster.publish(3 * StorageCluster.SPAN + 2);
    cluster.world.runFor(10_000);
    return cluster;
  }

  /** Three finished hours and an open one, each with releases only in its first epochs. */
  private static StorageCluster withQuietEnds(int seed, int epochs) {
    StorageCluster cluster = new StorageCluster(seed, 4);
    for (int hour = 0; hour < 4; hour++) {
      cluster.publish(epochs);
      cluster.skip((int) Math.floorMod(-cluster.nextEpoch(), (long) StorageCluster.SPAN));
    }
    cluster.world.runFor(10_000);
    return cluster;
  }

  private static void restart(SimMachine<?> server, SimDisk disk) {
    server.crash();
    server.disk().restore(disk);
    server.start();
  }

  private static void checkHealed(StorageCluster cluster) {
    cluster.checkNoProblems();
    cluster.checkCopies();
    cluster.checkReads();
  }

  private static int holdersOf(StorageCluster cluster, Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    int holders = 0;
    for (SimMachine<?> server : cluster.servers()) {
      holders += contents(server.disk().folder()).contains(bytes) ? 1 : 0;
    }
    return holders;
  }

  private static List<Path> quarantined(SimMachine<?> server) {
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
