package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;
import throng.city.City;
import throng.cloak.Doubt;
import throng.gateway.answer.Estimate;
import throng.index.area.Area;
import throng.model.Box;
import throng.model.Grid;
import throng.model.PositionDoubt;

/** Each tile has 1,000 phones on a network, of which a fifth have been heard lately. */
class GatheringCrowdTest {
  private final Pipeline pipeline = new Pipeline(new Population(City.HALVERN, 1, 1));
  private final Grid grid = pipeline.frame.grid();

  @Test
  void theRangeHoldsACrowdThatGathersInOneTile() {
    assertHolds(3000, 0);
  }

  @Test
  void theRangeHoldsACrowdThatGathersOverSeveralTiles() {
    assertHolds(150, 1);
  }

  @Test
  void theRangeHoldsTheLastOfACrowdThatTheHoldbackHides() {
    Estimate estimate = estimate(4, (east, north) -> east == 0 && north == 0 ? -300 : 0, 800);
    assertThat(700L).isBetween(estimate.low(), estimate.high());
  }

  @Test
  void theRangeHoldsACrowdThatGreaterOnesKeepOffTheList() {
    assertThat(PositionDoubt.maxCrowds(grid)).isLessThan(29 * 29 - 9 * 9);
    Estimate estimate =
        estimate(
            14,
            (east, north) -> {
              int ring = Math.max(Math.abs(east), Math.abs(north));
              return ring == 0 ? 3000 : ring <= 4 ? 0 : (east + north) % 2 == 0 ? 20_000 : -1000;
            },
            800);
    assertThat(4000L).isBetween(estimate.low(), estimate.high());
  }

  private void assertHolds(int newcomers, int reach) {
    Estimate nineTiles =
        estimate(
            4,
            (east, north) -> Math.max(Math.abs(east), Math.abs(north)) <= reach ? newcomers : 0,
            2750);
    assertThat(9000L + newcomers * (reach == 0 ? 1L : 9L))
        .isBetween(nineTiles.low(), nineTiles.high());
  }

  /** So many more have just come to each tile around a circle. Only the recent fixes show it. */
  private Estimate estimate(int tiles, IntBinaryOperator newcomers, int radius) {
    LongArrayList keys = new LongArrayList();
    for (int east = -tiles; east <= tiles; east++) {
      for (int north = -tiles; north <= tiles; north++) {
        long cell = grid.cell(16 * (20 + east) + 8, 16 * (20 + north) + 8);
        for (int phone = 0; phone < 1000 + newcomers.applyAsInt(east, north) / 5; phone++) {
          keys.add(Doubt.key(grid, keys.size(), cell, cell, 400, phone < 800 ? 600_000 : 0));
        }
      }
    }
    Box middle = grid.box(grid.regionOfCell(grid.cell(16 * 20 + 8, 16 * 20 + 8), 0));
    Area circle =
        Area.circle(
            pipeline.frame,
            grid.longitude(middle.west()),
            grid.latitude(middle.south()),
            radius,
            "area");
    return Pipeline.people(
            StoredSpan.counts(pipeline.release(1, keys.toLongArray(), 0), List.of(circle)).get(0))
        .estimate();
  }
}
