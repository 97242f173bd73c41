package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import throng.city.City;
import throng.cloak.Doubt;
import throng.gateway.answer.Estimate;
import throng.index.area.Area;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.PositionDoubt;

/** Each tile has 1,000 phones on a network, of which a fifth have been heard lately. */
class GatheringCrowdTest {
  private final Pipeline pipeline =
      new Pipeline(new Population(City.HALVERN, 1, 1), Parameters.MAX_CARRY_MILLIS);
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
    Estimate estimate = estimate(4, (east, north) -> east == 0 && north == 0 ? -200 : 0, 0);
    assertThat(800L).isBetween(estimate.low(), estimate.high());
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
            0);
    assertThat(4000L).isBetween(estimate.low(), estimate.high());
  }

  @Test
  void quartersThatLackWitnessesKeepTheirPhonesFromOneThatHasThem() {
    LongArrayList keys = new LongArrayList();
    for (int phone = 0; phone < 8192; phone++) {
      int east = phone % 16;
      int north = phone / 16 % 16;
      long cell = grid.cell(320 + east, 320 + north);
      keys.add(Doubt.key(grid, phone, cell, cell, east < 8 && north < 8 ? 200 : 1000, 0));
    }

    assertThat(estimate(keys, 320, 328).value()).isBetween(1900L, 2400L);
  }

  private void assertHolds(int newcomers, int reach) {
    Estimate nineTiles =
        estimate(
            4,
            (east, north) -> Math.max(Math.abs(east), Math.abs(north)) <= reach ? newcomers : 0,
            1);
    assertThat(9000L + newcomers * (reach == 0 ? 1L : 9L))
        .isBetween(nineTiles.low(), nineTiles.high());
  }

  /**
   * So many more have just come to each tile. Only the recent fixes show it. The area is the middle
   * tile, and those within some reach.
   */
  private Estimate estimate(int tiles, IntBinaryOperator newcomers, int reach) {
    LongArrayList keys = new LongArrayList();
    for (int east = -tiles; east <= tiles; east++) {
      for (int north = -tiles; north <= tiles; north++) {
        for (int phone = 0; phone < 1000 + newcomers.applyAsInt(east, north) / 5; phone++) {
          long cell = grid.cell(16 * (20 + east) + phone % 16, 16 * (20 + north) + phone / 16 % 16);
          keys.add(Doubt.key(grid, keys.size(), cell, cell, 400, phone < 800 ? 600_000 : 0));
        }
      }
    }
    return estimate(keys, 16 * (20 - reach), 16 * (21 + reach));
  }

  /** Of the cells from one column and row up to another. */
  private Estimate estimate(LongArrayList keys, int from, int to) {
    Box first = grid.box(grid.regionOfCell(grid.cell(from, from), 0));
    Box past = grid.box(grid.regionOfCell(grid.cell(to, to), 0));
    Envelope square =
        new Envelope(
            grid.longitude(first.west()),
            grid.longitude(past.west()),
            grid.latitude(first.south()),
            grid.latitude(past.south()));
    Area area = Area.of(pipeline.frame, new GeometryFactory().toGeometry(square), "area");
    return Pipeline.people(
            StoredSpan.counts(pipeline.release(1, keys.toLongArray(), 0), List.of(area)).get(0))
        .estimate();
  }
}
