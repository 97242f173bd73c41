package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  private static final long CARRY = Parameters.MAX_CARRY_MILLIS;

  private static final Population CITY = new Population(City.HALVERN, 1, 1);

  private Pipeline pipeline = new Pipeline(CITY, CARRY);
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
    int tile = grid.tileOfCell(grid.cell(320, 320));
    for (int phone = 0; phone < 8192; phone++) {
      long cell = 256L * tile + phone % 256;
      keys.add(Doubt.key(grid, phone, cell, cell, phone % 256 < 64 ? 200 : 1000, 0, CARRY));
    }
    Box quarter = grid.box(grid.region(tile, grid.topLevel() - 1, 0));

    assertThat(estimate(keys, quarter, quarter).value()).isBetween(1900L, 2400L);
  }

  /** Under an hour's carry every such fix is recent, so the range must allow for any change. */
  @ParameterizedTest
  @ValueSource(longs = {300_000, CARRY})
  void theRangeHoldsThatACrowdHasLeftIfPhonesReportEveryFiveMinutes(long carry) {
    pipeline = new Pipeline(CITY, carry);
    LongArrayList keys = new LongArrayList();
    int tile = grid.tileOfCell(grid.cell(320, 320));
    for (int phone = 0; phone < 50_000; phone++) {
      long cell = 256L * (tile + phone / 5000) + phone % 256;
      int age = phone % 5 < (phone < 5000 ? 1 : 2) ? 60_000 : 200_000;
      keys.add(Doubt.key(grid, phone, cell, cell, 400, age, carry));
    }
    Box left = grid.tileBox(tile);

    assertThat(estimate(keys, left, left).low()).isLessThan(2500);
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
          keys.add(Doubt.key(grid, keys.size(), cell, cell, 400, phone < 800 ? 600_000 : 0, CARRY));
        }
      }
    }
    return estimate(keys, diagonal(16 * (20 - reach)), diagonal(16 * (21 + reach) - 1));
  }

  private Box diagonal(int cells) {
    return grid.box(grid.regionOfCell(grid.cell(cells, cells), 0));
  }

  /** Of the square with these corners. */
  private Estimate estimate(LongArrayList keys, Box first, Box last) {
    Envelope square =
        new Envelope(
            grid.longitude(first.west()),
            grid.longitude(last.east()),
            grid.latitude(first.south()),
            grid.latitude(last.north()));
    Area area = Area.of(pipeline.frame, new GeometryFactory().toGeometry(square), "area");
    return Pipeline.people(
            StoredSpan.counts(pipeline.release(1, keys.toLongArray(), 0), List.of(area)).get(0))
        .estimate();
  }
}
