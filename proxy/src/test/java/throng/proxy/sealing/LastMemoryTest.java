package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.model.Bounds;
import throng.model.Grid;
import throng.model.Rules;

class LastMemoryTest {
  private static final int LATITUDE = 450_050_000;

  /** A tile ends here, 60 m short of the first service area's edge. */
  private static final int TILE_EDGE = 447 * 16 * 14_038;

  private static Grid grid(double east) {
    return Grid.of(Rules.CURRENT, new Bounds(10, 45, east, 45.01), 100, 1600);
  }

  @Test
  void aCrowdKeepsItsTileWhenTheAreaIsWidened() {
    assertFollowed(TILE_EDGE - 4000);
  }

  @Test
  @ExpectedToFail(
      value = "leak-13: a crowd in a joined strip is remembered in the tile beside it",
      withExceptions = AssertionError.class)
  void soDoesOneInAStripThatWasJoinedToTheTileBesideIt() {
    assertFollowed(TILE_EDGE + 4000);
  }

  private static void assertFollowed(int longitude) {
    Grid from = grid((TILE_EDGE + 7600) / Grid.UNITS_PER_DEGREE);
    Grid to = grid(10.1);
    SortedMap<Integer, Integer> crowds =
        ImmutableSortedMap.of(from.tileOfCell(from.cellAt(longitude, LATITUDE)), 600);

    assertThat(LastMemory.moved(crowds, from, to))
        .containsKey(to.tileOfCell(to.cellAt(longitude, LATITUDE)));
  }
}
