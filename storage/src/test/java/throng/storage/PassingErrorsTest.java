package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.Rig.SPAN;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.testkit.Machine;

/** What goes wrong with the files of running servers, and comes right, needs no restart. */
class PassingErrorsTest {
  private final Rig rig = new Rig(5, 4);

  @BeforeEach
  void publishHistory() {
    rig.changeNodes(nodes -> nodes);
    rig.publish(2 * SPAN + 3);
    rig.world.runFor(5000);
    // Nothing is then in memory that a server could answer from.
    rig.servers().forEach(Machine::restart);
    rig.awaitNoProblems();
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
        rig.servers().stream().flatMap(server -> Rig.files(server, kind).stream()).toList();
    for (Path file : files) {
      Files.move(file, aside(file));
      if (unopenable) {
        Files.createDirectory(file);
      }
    }
    assertThatThrownBy(rig::checkReads).hasMessageContaining("no storage server");
    rig.world.runFor(3000);
    assertThat(rig.servers()).allMatch(server -> !server.service().status().problems().isEmpty());

    for (Path file : files) {
      Files.deleteIfExists(file);
      Files.move(aside(file), file);
    }
    rig.world.runFor(5000);

    rig.checkReads();
    rig.checkNoProblems();
    rig.checkCopies();
  }

  @Test
  void aDeletedFolderIsMadeAgainAndRefilled() throws IOException {
    Machine<StorageService> server = rig.server(2);
    List<Path> before = Rig.files(server, "");
    server.disk().wipe();
    Files.delete(server.disk().folder());
    rig.publish(1);

    rig.awaitNoProblems();

    assertThat(Rig.files(server, "")).containsAll(before);
    rig.checkReads();
    server.restart();
    assertThat(server.service().status().catalog()).isEqualTo(2);
    assertThat(server.service().status().newest()).isEqualTo(rig.releases.all().lastKey());
    rig.checkCopies();
  }

  private static Path aside(Path file) {
    return file.resolveSibling("aside-" + file.getFileName());
  }
}
