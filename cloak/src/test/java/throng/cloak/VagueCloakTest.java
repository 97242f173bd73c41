package throng.cloak;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.NoVelocityPatches;
import throng.model.Parameters;
import throng.model.legacy.EpochCoverage;

class VagueCloakTest {
  private final Parameters parameters =
      Parameters.defaults(new Bounds(10, 45, 12, 47), ClockSource.FEED);
  private final Grid grid = parameters.grid(parameters.initialRules());

  @Test
  void tilesWithTooFewArePooledInTheirSquare() {
    int square = grid.quarterPatch(grid.nearestTileTo(110_000_000, 460_000_000));

    NoVelocityPatches stated =
        stated(IntStream.range(0, grid.tiles()).filter(t -> grid.quarterPatch(t) == square), 50);

    assertThat(stated.surplus()).containsOnlyKeys(square);
    assertThat(stated.mostIn(patch -> true)).isBetween(700L, 900L);
  }

  @Test
  void aFewAreNotListed() {
    assertThat(stated(IntStream.of(7), 50)).isEqualTo(NoVelocityPatches.NONE);
  }

  @Test
  void thoseThatThereIsNoRoomToListMayBeAnywhere() {
    NoVelocityPatches stated = stated(IntStream.range(0, 10_000), 300);

    assertThat(stated.surplus()).hasSize(2 * NoVelocityPatches.MAX_OF_A_SIZE);
    assertThat(stated.mostIn(patch -> true)).isBetween(2_990_000L, 3_010_000L);
  }

  /** Each tile has so many phones, and none has a velocity. */
  private NoVelocityPatches stated(IntStream tiles, int each) {
    Map<Integer, Integer> phones = tiles.boxed().collect(toMap(tile -> tile, tile -> each));
    EpochTotals.V2 totals =
        new EpochTotals.V2(parameters.initialRules(), 0, 100, 0, EpochCoverage.FULL);
    return NoVelocityPatches.of(
        VagueCloak.statePatches(
            totals, phones, tile -> each, grid, new Holdback(new byte[] {1}, 1), 0));
  }
}
