package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static throng.storage.StorageCluster.FIRST;
import static throng.storage.StorageCluster.SPAN;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.testkit.SimMachine;

class FullDiskTest {
  private final StorageCluster cluster = new StorageCluster(8, 4);
  private final SimMachine<StorageService> server = cluster.server(1);

  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aServerThatCanWriteNothingStillExpiresItsHistory(boolean restart) {
    cluster.publish(2 * SPAN + 3);
    cluster.world.runFor(10_000);
    cluster.device(server).set(FaultyDevice.Fault.FULL);
    cluster.publish(3 * SPAN);
    if (restart) {
      server.restart();
    }
    long span = cluster.placement().span(FIRST);
    assertThat(StorageCluster.files(server, span + ".manifests")).hasSize(1);

    long mark = cluster.placement().firstEpoch(span + 4);
    cluster.releases.expireBefore(mark);
    cluster.publish(1);
    cluster.world.runFor(10_000);

    assertThat(StorageCluster.files(server, ".segment")).isEmpty();
    assertThat(StorageCluster.files(server, ".manifests")).isEmpty();

    cluster.device(server).set(FaultyDevice.Fault.NONE);
    cluster.awaitNoProblems();
    cluster.world.runFor(10_000);
    cluster.checkNoProblems();
    cluster.checkReads(mark, cluster.nextEpoch());
  }

  @Test
  @ExpectedToFail(
      value = "core-8: the expiry mark comes only with a published epoch, which needs room",
      withExceptions = AssertionError.class)
  void soDoServersThatAreAllFull() {
    cluster.publish(2 * SPAN + 3);
    cluster.world.runFor(10_000);
    for (int each = 0; each < 4; each++) {
      cluster.device(cluster.server(each)).set(FaultyDevice.Fault.FULL);
    }

    cluster.releases.expireBefore(cluster.nextEpoch());
    catchThrowable(() -> cluster.publish(1));
    cluster.world.runFor(60_000);

    assertThat(StorageCluster.files(server, cluster.placement().span(FIRST) + ".manifests"))
        .isEmpty();
  }

  @Test
  void aFullServerGoesByANewCatalogThoughItCannotStoreIt() {
    StorageCluster cluster = new StorageCluster(1, 5);
    cluster.device(cluster.server(0)).set(FaultyDevice.Fault.FULL);
    cluster.publish(1);

    cluster.changeNodes(nodes -> nodes);

    assertThat(cluster.server(0).service().status().catalog()).isEqualTo(2);
  }
}
