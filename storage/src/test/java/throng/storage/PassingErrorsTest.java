package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.StorageCluster.SPAN;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.testkit.SimMachine;

/** What goes wrong with the files of running servers, and comes right, needs no restart. */
class PassingErrorsTest {
  private final StorageCluster cluster = new StorageCluster(5, 4);

  @BeforeEach
  void publishHistory() {
    cluster.changeNodes(nodes -> nodes);
    cluster.publish(2 * SPAN + 3);
    cluster.world.runFor(5000);
    // Nothing is then in memory that a server could answer from.
    cluster.servers().forEach(SimMachine::restart);
    cluster.awaitNoProblems();
  }

  /** A folder under a file's name fails to open as a file does for want of descriptors. */
  @ParameterizedTest
  @CsvSource({
    ".manifests,true", ".manifests,false",
    ".segment,true", ".segment,false",
    ".block-log,true", ".block-log,false"
  })
  void anErrorOnEveryServerAtOnceIsForgottenWhenItPasses(String kind, boolean unopenable)
      throws IOException {
    List<Path> files =
        cluster.servers().stream()
            .flatMap(server -> StorageCluster.files(server, kind).stream())
            .toList();
    for (Path file : files) {
      Files.move(file, aside(file));
      if (unopenable) {
        Files.createDirectory(file);
      }
    }
    assertThatThrownBy(cluster::checkReads).hasMessageContaining("no storage server");
    cluster.world.runFor(3000);
    assertThat(cluster.servers())
        .allMatch(server -> !server.service().status().problems().isEmpty());

    for (Path file : files) {
      Files.deleteIfExists(file);
      Files.move(aside(file), file);
    }
    cluster.world.runFor(5000);

    cluster.checkReads();
    cluster.checkNoProblems();
    cluster.checkCopies();
  }

  @Test
  void aDeletedFolderIsMadeAgainAndRefilled() throws IOException {
    SimMachine<StorageService> server = cluster.server(2);
    List<Path> before = StorageCluster.files(server, "");
    server.disk().wipe();
    Files.delete(server.disk().folder());
    cluster.publish(1);

    cluster.awaitNoProblems();

    assertThat(StorageCluster.files(server, "")).containsAll(before);
    cluster.checkReads();
    server.restart();
    assertThat(server.service().status().catalog()).isEqualTo(2);
    assertThat(server.service().status().newest()).isEqualTo(cluster.releases.all().lastKey());
    cluster.checkCopies();
    cluster.checkReads();
  }

  private static Path aside(Path file) {
    return file.resolveSibling("aside-" + file.getFileName());
  }
}
