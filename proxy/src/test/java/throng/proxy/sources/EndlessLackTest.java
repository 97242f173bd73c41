package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.sources.TileWorld.GRID;
import static throng.proxy.sources.TileWorld.tile;

import com.google.common.collect.Iterables;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Coverage;
import throng.proxy.sources.TileWorld.Run;

/** A killed run's successor lacks 8% of a town for good, and the cluster has seen that. */
class EndlessLackTest {
  private static final int TOWN = tile(4, 4);

  private final TileWorld world = new TileWorld(1);
  private Run successor;

  @BeforeEach
  void deploy() {
    Run old = world.start("city").with(tile(0, 0), 100_000).with(TOWN, 9000);
    world.live(4);
    successor = world.deploy(old, false, TOWN, 720);
  }

  @Test
  void itIsDoubted() {
    assertThat(said()).isEqualTo(Coverage.FALLEN);
  }

  @Test
  void andStillIsTenMinutesLater() {
    world.live(60);

    assertThat(said()).isNotEqualTo(Coverage.COMPLETE);
  }

  @Test
  void orOnceMostOfItsOtherPhonesHaveLeft() {
    successor.standing.remove(TOWN, 7000);
    successor.with(tile(0, 0), 7000);
    world.live(3);

    assertThat(said()).isNotEqualTo(Coverage.COMPLETE);
  }

  @Test
  @ExpectedToFail(
      value = "cover-131: a town's lack is forgotten when all its other phones leave",
      withExceptions = AssertionError.class)
  void orAllOfThem() {
    successor.standing.remove(TOWN, 8280);
    successor.with(tile(0, 0), 8280);
    world.live(3);

    assertThat(said()).isNotEqualTo(Coverage.COMPLETE);
  }

  private Coverage said() {
    return Iterables.getLast(world.readings(GRID.tileBox(TOWN), 0));
  }
}
