package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.city.City;
import throng.cloak.Doubt;
import throng.gateway.answer.Estimate;
import throng.index.area.Area;
import throng.model.Box;
import throng.model.Grid;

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

  /** So many more have just come to each tile within some reach. Only the recent fixes show it. */
  private void assertHolds(int newcomers, int reach) {
    LongArrayList keys = new LongArrayList();
    for (int east = -4; east <= 4; east++) {
      for (int north = -4; north <= 4; north++) {
        long cell = grid.cell(16 * (20 + east) + 8, 16 * (20 + north) + 8);
        int heard = Math.max(Math.abs(east), Math.abs(north)) <= reach ? newcomers / 5 : 0;
        for (int phone = 0; phone < 1000 + heard; phone++) {
          keys.add(Doubt.key(grid, keys.size(), cell, cell, 400, phone < 800 ? 600_000 : 0));
        }
      }
    }
    Box middle = grid.box(grid.regionOfCell(grid.cell(16 * 20 + 8, 16 * 20 + 8), 0));
    Area nineTiles =
        Area.circle(
            pipeline.frame,
            grid.longitude(middle.west()),
            grid.latitude(middle.south()),
            2750,
            "area");
    Estimate estimate =
        Pipeline.people(
                StoredSpan.counts(pipeline.release(1, keys.toLongArray(), 0), List.of(nineTiles))
                    .get(0))
            .estimate();

    assertThat(9000L + newcomers * (reach == 0 ? 1L : 9L))
        .isBetween(estimate.low(), estimate.high());
  }
}
