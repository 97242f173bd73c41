package throng.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GridTest {
  private record Sample(Bounds bounds, int minCell, Grid grid) {
    /** Anywhere on earth, with every fourth across the equator and the prime meridian. */
    static Sample of(RandomGenerator random) {
      double width = random.nextDouble(0.2, 1);
      double height = random.nextDouble(0.05, 0.6);
      boolean astride = random.nextInt(4) == 0;
      double west = astride ? -width / 3 : random.nextDouble(-180, 180 - width);
      double south = astride ? -height / 3 : random.nextDouble(-85, 85 - height);
      Bounds bounds = new Bounds(west, south, west + width, south + height);
      int minCell = random.nextInt(50, 1000);
      int maxCell = minCell << random.nextInt(7);
      assertThat(GridLayout.problem(bounds, minCell, maxCell)).isEmpty();
      return new Sample(
          bounds, minCell, Grid.of(random.nextInt(1, Rules.CURRENT + 1), bounds, minCell, maxCell));
    }
  }

  /** A value up to a limit, which is often one of the two ends. */
  private static int upTo(RandomGenerator random, int last) {
    return switch (random.nextInt(4)) {
      case 0 -> 0;
      case 1 -> last;
      default -> random.nextInt(last + 1);
    };
  }

  private static int units(double degrees) {
    return (int) Math.round(degrees * Grid.UNITS_PER_DEGREE);
  }

  @Test
  void degreesHaveTheirPublishedLengths() {
    assertThat(Wgs84.metresPerDegreeOfLatitude(0)).isCloseTo(110_574, within(1.0));
    assertThat(Wgs84.metresPerDegreeOfLatitude(-45)).isCloseTo(111_132, within(1.0));
    assertThat(Wgs84.metresPerDegreeOfLongitude(0)).isCloseTo(111_320, within(1.0));
    assertThat(Wgs84.metresPerDegreeOfLongitude(60)).isCloseTo(55_800, within(1.0));
  }

  @Test
  void noCellIsUnderTheMinimumAlongAnyEdge() {
    Seeds.check(
        500,
        random -> {
          Sample sample = Sample.of(random);
          Grid grid = sample.grid;
          for (int i = 0; i < 50; i++) {
            int column = upTo(random, grid.columns() - 1);
            Box box = grid.box(grid.regionAt(0, column, upTo(random, grid.rows() - 1)));
            double width = (box.east() - box.west()) / Grid.UNITS_PER_DEGREE;
            double height = (box.north() - box.south()) / Grid.UNITS_PER_DEGREE;
            for (double latitude :
                List.of(grid.latitude(box.south()), grid.latitude(box.north()))) {
              assertThat(width * Wgs84.metresPerDegreeOfLongitude(latitude))
                  .isGreaterThanOrEqualTo(sample.minCell);
              assertThat(height * Wgs84.metresPerDegreeOfLatitude(latitude))
                  .isGreaterThanOrEqualTo(sample.minCell);
            }
          }
        });
  }

  @Test
  void everyPositionsCellAndTileHaveTheMinimumOfServedGround() {
    Seeds.check(
        2000,
        random -> {
          // From just one cell across, which may hold no whole one of the globe's, to a few tiles.
          double west = random.nextDouble(-170, 170);
          double south = random.nextDouble(-80, 80);
          double across = 101 * Math.pow(60, random.nextDouble());
          double along = 101 * Math.pow(60, random.nextDouble());
          Bounds bounds =
              new Bounds(
                  west,
                  south,
                  west + across / Wgs84.metresPerDegreeOfLongitude(Math.abs(south) + 0.1),
                  south + along / Wgs84.metresPerDegreeOfLatitude(0));
          Grid grid = Grid.of(Rules.CURRENT, bounds, 100, 100 << random.nextInt(5));
          Box extent = grid.extent();
          for (int i = 0; i < 20; i++) {
            int x = upTo(random, extent.east() - 1);
            int y = upTo(random, extent.north() - 1);
            Box cell = grid.servedBox(grid.regionOfCell(grid.nearestCell(x, y), 0));

            assertThat(x).isBetween(cell.west(), cell.east() - 1);
            assertThat(y).isBetween(cell.south(), cell.north() - 1);
            assertThat(shorterSide(grid, cell)).isBetween(100.0, 3 * 130.0);
          }
          for (int tile = 0; tile < grid.tiles(); tile++) {
            assertThat(shorterSide(grid, grid.servedTileBox(tile))).isGreaterThanOrEqualTo(100);
          }
        });
  }

  private static double shorterSide(Grid grid, Box box) {
    double latitude = grid.latitude((box.south() + box.north()) / 2.0);
    return Math.min(
            (box.east() - box.west()) * Wgs84.metresPerDegreeOfLongitude(latitude),
            (box.north() - box.south()) * Wgs84.metresPerDegreeOfLatitude(latitude))
        / Grid.UNITS_PER_DEGREE;
  }

  @Test
  void regionNumbersRoundTripAndNest() {
    Seeds.check(
        500,
        random -> {
          Grid grid = Sample.of(random).grid;
          int column = upTo(random, grid.columns() - 1);
          int row = upTo(random, grid.rows() - 1);
          Box child = grid.box(grid.regionAt(0, column, row));
          for (int level = 0; level <= grid.topLevel(); level++) {
            long region = grid.regionAt(level, column, row);
            assertThat(grid.level(region)).isEqualTo(level);
            assertThat(grid.tile(region)).isEqualTo(grid.tileOfCell(grid.cell(column, row)));
            assertThat(grid.region(grid.tile(region), level, grid.index(region))).isEqualTo(region);
            assertThat(grid.box(region).union(child)).isEqualTo(grid.box(region));
            child = grid.box(region);
          }
          assertThat(child).isEqualTo(grid.tileBox(grid.tileOfCell(grid.cell(column, row))));
        });
  }

  @Test
  void everyPositionIsInsideItsCell() {
    Seeds.check(
        500,
        random -> {
          Sample sample = Sample.of(random);
          Grid grid = sample.grid;
          Box extent = grid.extent();
          for (int i = 0; i < 50; i++) {
            int y = upTo(random, extent.north());
            Box near =
                grid.servedBox(
                    grid.regionOfCell(grid.nearestCell(upTo(random, extent.east()), y), 0));
            int x = Math.max(0, near.east() - upTo(random, 999));
            long cell =
                grid.cellAt(units(sample.bounds.west()) + x, units(sample.bounds.south()) + y);

            Box box = grid.box(grid.regionOfCell(cell, 0));
            // Only the service area's own east and north edges belong to the cells before them.
            assertThat(Math.min(x, extent.east() - 1)).isBetween(box.west(), box.east() - 1);
            assertThat(Math.min(y, extent.north() - 1)).isBetween(box.south(), box.north() - 1);
            assertThat(grid.x(grid.longitude(x))).isEqualTo(x);
            assertThat(grid.y(grid.latitude(y))).isEqualTo(y);
          }
        });
  }

  @Test
  void positionsOutsideHaveNoCell() {
    Seeds.check(
        200,
        random -> {
          Sample sample = Sample.of(random);
          Grid grid = sample.grid;
          Bounds bounds = sample.bounds;
          assertThat(
                  List.of(
                      grid.cellAt(units(bounds.west()) - 1, units(bounds.south())),
                      grid.cellAt(units(bounds.west()), units(bounds.south()) - 1),
                      grid.cellAt(units(bounds.east()) + 1, units(bounds.north())),
                      grid.cellAt(units(bounds.east()), units(bounds.north()) + 1),
                      grid.cellAt(Integer.MIN_VALUE, Integer.MAX_VALUE)))
              .containsOnly(-1L);
        });
  }

  @Test
  void tilesAddUpToTheServiceArea() {
    Seeds.check(
        100,
        random -> {
          Grid grid = Sample.of(random).grid;
          assertThat(
                  IntStream.range(0, grid.tiles())
                      .mapToLong(t -> area(grid.servedTileBox(t)))
                      .sum())
              .isEqualTo(area(grid.extent()));
        });
  }

  private static long area(Box box) {
    return (long) (box.east() - box.west()) * (box.north() - box.south());
  }
}
