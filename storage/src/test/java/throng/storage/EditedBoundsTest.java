package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.Rules;
import throng.testkit.SimMachine;

/** A server starts on the epochs of release 0.3.0, which recorded no parameters. */
class EditedBoundsTest {
  private static final Rules UNEDITED = StorageCluster.PARAMETERS.versionOneRules();

  private final StorageCluster cluster = new StorageCluster(1, 4);
  private final SimMachine<StorageService> server = cluster.server(0);

  @ParameterizedTest
  @CsvSource({"9.621, 44.73", "9.619, 44.73", "9.62, 44.731"})
  void itDoesNotIfTheyWereMadeInAnAreaOfAnotherSize(double west, double south) {
    Bounds then = new Bounds(west, south, UNEDITED.bounds().east(), UNEDITED.bounds().north());
    publishUnder(new Rules(1, then, UNEDITED.k(), UNEDITED.holdback(), UNEDITED.carryMillis()));

    assertThatThrownBy(server::restart).hasMessageContaining("other bounds");
  }

  @Test
  void itDoesIfNothingWasEdited() {
    publishUnder(UNEDITED);

    server.restart();
    cluster.world.runFor(10_000);

    assertThat(server.service().status().ready()).isTrue();
  }

  private void publishUnder(Rules rules) {
    cluster.releases.changeRules(StorageCluster.FIRST, rules);
    cluster.publish(5);
  }
}
