package throng.cloak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.model.Grid;

/** Each tile has 1,000 phones, of which a fifth have been heard lately. */
class RecentFixesTest {
  private static final Grid GRID = WitnessesTest.GRID;

  @Test
  void aChangeThatMayBeChanceInOneTileCountsIfItsNeighboursShareIt() {
    assertThat(change(200)).isZero();
    assertThat(change(245)).isGreaterThan(500);
  }

  private static int change(int recentAround) {
    List<Integer> around =
        IntStream.range(0, 9)
            .mapToObj(at -> GRID.tileOfCell(GRID.cell(16 * (1 + at % 3), 16 * (1 + at / 3))))
            .toList();
    return new RecentFixes(
            GRID,
            IntStream.range(0, GRID.tiles())
                .mapToObj(tile -> tile(tile, around.contains(tile) ? recentAround : 200))
                .toList(),
            1)
        .change(tile(around.get(4), 245));
  }

  private static DoubtedRegion tile(int tile, int recent) {
    return new DoubtedRegion(GRID.region(tile, GRID.topLevel(), 0), 1000, 1000, recent, 0, false);
  }
}
