package throng.index.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TileSeriesTest {
  private static final int SLOT = 30;

  /** Node 0 flickers, node 1 has a train, and node 2 grows by one in each slot. */
  private final TileSeries tile =
      new TileSeries(
          0,
          new int[] {0, 1, 2},
          12 * SLOT,
          SLOT,
          (node, at) ->
              switch (node) {
                case 0 -> 10 + 2 * (at % 2);
                case 1 -> at >= 88 && at < 92 ? 60 : 10;
                default -> at / SLOT;
              });

  @Test
  void onlyATermThatCanMoveTheSumWithinFiveMinutesIsFollowed() {
    assertThat(sum(0, 1, 3)).containsOnly(11);
    assertThat(sum(0, 1, 0)).containsOnly(10, 12);
    assertThat(sum(0, -2, 3)).containsOnly(-20, -24);
    assertThat(sum(1, 1, 50)).containsOnly(10, 60);
    assertThat(sum(2, 1, 3)).containsOnly(6);
  }

  private double[] sum(int node, long factor, long negligible) {
    RoughSum sum = new RoughSum(12 * SLOT, negligible);
    tile.addTo(sum, terms -> terms.add(node, factor, 0, 0));
    return sum.times(1);
  }
}
