package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.Grid;
import throng.model.Rules;
import throng.testkit.SimMachine;

/** A server starts on the epochs of release 0.3.0, which recorded no parameters. */
class EditedBoundsTest {
  private static final Rules UNEDITED = StorageCluster.PARAMETERS.versionOneRules();
  private static final Bounds WAS = UNEDITED.bounds();
  private static final Bounds MOVED =
      new Bounds(WAS.west() - 0.125, WAS.south(), WAS.east() - 0.125, WAS.north());

  private final StorageCluster cluster = new StorageCluster(1, 4);
  private final SimMachine<StorageService> server = cluster.server(0);

  @ParameterizedTest
  @CsvSource({"9.621, 44.73", "9.619, 44.73", "9.62, 44.731"})
  void itDoesNotIfTheyWereMadeInAnAreaOfAnotherSize(double west, double south) {
    publishIn(new Bounds(west, south, UNEDITED.bounds().east(), UNEDITED.bounds().north()));

    assertThatThrownBy(server::restart).hasMessageContaining("other bounds");
  }

  @Test
  void norIfOnlyAnEarlierHourShowsThat() {
    publishIn(new Bounds(9.621, 44.73, UNEDITED.bounds().east(), UNEDITED.bounds().north()));
    long twoHoursOn =
        cluster.placement().firstEpoch(cluster.placement().span(StorageCluster.FIRST) + 2);
    cluster.publish(cluster.releases.decide(twoHoursOn, true));
    cluster.world.runFor(20_000);

    assertThatThrownBy(server::restart).hasMessageContaining("other bounds");
  }

  @Test
  void norIfTheAreaWasMovedAndKeptItsSize() {
    publishIn(MOVED);

    assertThatThrownBy(server::restart).hasMessageContaining("--bbox");
  }

  /** Nothing that the release stored can show a move. */
  @Test
  void anAreaThatWasMovedAndKeptItsSizeHasTheSameTiles() {
    Grid here = StorageCluster.PARAMETERS.grid(UNEDITED);
    Grid there = StorageCluster.PARAMETERS.grid(in(MOVED));

    assertThat(IntStream.range(0, there.tiles()).mapToObj(there::tileBox))
        .containsExactlyElementsOf(
            IntStream.range(0, here.tiles()).mapToObj(here::tileBox).toList());
  }

  @Test
  void itDoesOnceTheOperatorConfirmsThatNothingWasEdited() {
    publishIn(UNEDITED.bounds());
    cluster.confirmsParameters = true;

    server.restart();
    cluster.world.runFor(10_000);

    assertThat(server.service().status().ready()).isTrue();
  }

  private static Rules in(Bounds bounds) {
    return new Rules(1, bounds, UNEDITED.k(), UNEDITED.holdback(), UNEDITED.carryMillis());
  }

  private void publishIn(Bounds bounds) {
    cluster.releases.changeRules(StorageCluster.FIRST, in(bounds));
    cluster.publish(5);
  }
}
