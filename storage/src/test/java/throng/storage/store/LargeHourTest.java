package throng.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.storage.StorageCluster.FIRST;
import static throng.storage.StorageCluster.SPAN;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.model.Completeness;
import throng.storage.StorageCluster;
import throng.storage.StorageService;
import throng.storage.disk.StorageFiles;
import throng.testkit.SimMachine;

/** An hour whose manifests are more than one call can carry, as in a large area's outage. */
class LargeHourTest {
  private static final int DISTRICTS = 180_000;
  private static final int ONE_CALL_BYTES = 16 << 20;

  private final StorageCluster cluster = new StorageCluster(1, 3);
  private final SimMachine<StorageService> server = cluster.server(0);
  private final long span = cluster.placement().span(FIRST) + 1;
  private final StorageFiles folder = new StorageFiles(server.disk().folder());

  @BeforeEach
  void publishTheHour() throws IOException {
    cluster.skip((int) (cluster.placement().firstEpoch(span) - FIRST));
    cluster.releases.setCoverage(
        new Completeness(
            Completeness.WHOLE,
            Completeness.WHOLE,
            Completeness.COMPLETE.whole(),
            IntStream.range(0, DISTRICTS)
                .mapToObj(
                    district ->
                        new Completeness.Patch(district, 50_000, 50_000, Completeness.State.SHORT))
                .toList(),
            List.of(),
            List.of()));
    cluster.publish(SPAN);
    cluster.releases.setCoverage(Completeness.COMPLETE);
    cluster.publish(2);
    cluster.world.runFor(20_000);
    assertThat(Files.size(folder.manifests(span))).isGreaterThan(ONE_CALL_BYTES);
  }

  /** A copy for each of up to 256 partitions would fill any heap. */
  @Test
  void allWhoReadItShareOneCopy() throws IOException {
    ManifestFiles files = new ManifestFiles(folder, null, cluster.placement(), null, null, null);
    files.recover(folder.list().stream().filter(file -> file.span() == span).toList());

    assertThat(files.of(span).size()).isEqualTo(SPAN);
    assertThat(files.of(span) == files.of(span)).isTrue();
  }

  @Test
  void anEmptiedServerGetsItBack() throws IOException {
    byte[] whole = Files.readAllBytes(folder.manifests(span));
    server.crash();
    server.disk().wipe();
    server.start();
    cluster.world.runFor(45_000);

    cluster.checkNoProblems();
    assertThat(Files.readAllBytes(folder.manifests(span))).isEqualTo(whole);
  }
}
