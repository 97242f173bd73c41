package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.testkit.SimMachine;

/** Blocks of flows are kept like any others, though only one epoch in a span may have them. */
class FlowBlocksTest {
  private final StorageCluster cluster = new StorageCluster(1, 5);

  @Test
  void theyAreReadCompactedAndRepaired() throws IOException {
    cluster.releases.carryFlows();
    cluster.publish(3 * StorageCluster.SPAN + 8);
    cluster.checkReads();
    cluster.world.runFor(60_000);
    cluster.checkCopies();
    cluster.checkReads();

    SimMachine<StorageService> keeper =
        cluster.servers().stream()
            .filter(each -> !segments(each).isEmpty())
            .findAny()
            .orElseThrow();
    List<Path> lost = segments(keeper);
    keeper.crash();
    for (Path file : lost) {
      Files.delete(file);
    }
    keeper.start();
    cluster.world.runFor(60_000);

    assertThat(segments(keeper)).containsExactlyInAnyOrderElementsOf(lost);
    cluster.checkCopies();
    cluster.checkReads();
    cluster.checkNoProblems();
  }

  private static List<Path> segments(SimMachine<?> server) {
    return StorageCluster.files(server, ".515.segment");
  }
}
