package throng.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BandedGridTest {
  private static final int MIN_CELL = 100;
  private static final int HEIGHT = 9044;

  /** From a town to a continent, anywhere. */
  private static Bounds bounds(RandomGenerator random, double mostDegrees) {
    double across = 0.05 * Math.pow(mostDegrees / 0.05, random.nextDouble());
    boolean astride = random.nextInt(4) == 0;
    double west = astride ? -across / 3 : random.nextDouble(-180, 180 - across);
    double south = astride ? -across / 3 : random.nextDouble(-85, 85 - across);
    return new Bounds(west, south, west + across, south + across);
  }

  private static Grid grid(Bounds bounds) {
    assertThat(GridLayout.problem(bounds, MIN_CELL, 1600)).isEmpty();
    return Grid.of(2, bounds, MIN_CELL, 1600);
  }

  private static int between(RandomGenerator random, double from, double to) {
    return random.nextInt((int) (from * 1e7) + 1, (int) (to * 1e7) - 1);
  }

  private static List<Long> onGlobe(Grid grid, Box box) {
    return List.of(
        Math.round(grid.longitude(box.west()) * 1e7),
        Math.round(grid.latitude(box.south()) * 1e7),
        Math.round(grid.longitude(box.east()) * 1e7),
        Math.round(grid.latitude(box.north()) * 1e7));
  }

  @Test
  void cellsAreWhereTheManualSaysAndFrom100To130Metres() {
    Seeds.check(
        300,
        random -> {
          Bounds bounds = bounds(random, 45);
          Grid grid = grid(bounds);
          for (int i = 0; i < 100; i++) {
            int latitude = between(random, bounds.south(), bounds.north());
            int longitude = between(random, bounds.west(), bounds.east());
            long row = Math.floorDiv(latitude, 16 * HEIGHT);
            double poleward = Math.min(85, Math.max(row + 1, -row) * 16 * HEIGHT / 1e7);
            long width = 8984;
            while (width / 1e7 * Wgs84.metresPerDegreeOfLongitude(poleward) < MIN_CELL) {
              width = (long) Math.ceil(1.25 * width);
            }
            long west = Math.floorDiv(longitude, width) * width;
            long south = (long) Math.floorDiv(latitude, HEIGHT) * HEIGHT;

            long cell = grid.cellAt(longitude, latitude);

            assertThat(onGlobe(grid, grid.box(grid.regionOfCell(cell, 0))))
                .containsExactly(west, south, west + width, south + HEIGHT);
            assertThat(width / 1e7 * Wgs84.metresPerDegreeOfLongitude(latitude / 1e7))
                .isBetween(100.0, 130.0);
            assertThat(HEIGHT / 1e7 * Wgs84.metresPerDegreeOfLatitude(latitude / 1e7))
                .isBetween(100.0, 130.0);
          }
        });
  }

  @Test
  void multiplyingDividesExactlyAtEveryEdge() {
    Seeds.check(
        2000,
        random -> {
          int length = random.nextInt(80, 1 << random.nextInt(7, 24));
          CellSpacing cells = CellSpacing.fitted(Axis.of(0, 90), length, 0);
          int cell = random.nextInt(1, 900_000_000 / length);
          assertThat(cells.cellAt(cell * length)).isEqualTo(cell);
          assertThat(cells.cellAt(cell * length - 1)).isEqualTo(cell - 1);
        });
  }

  @Test
  void wideningTheAreaMovesNoTile() {
    Seeds.check(
        300,
        random -> {
          Bounds small = bounds(random, 10);
          Grid before = grid(small);
          Grid after =
              grid(
                  new Bounds(
                      Math.max(-180, small.west() - random.nextDouble(15)),
                      Math.max(-85, small.south() - random.nextDouble(15)),
                      Math.min(180, small.east() + random.nextDouble(15)),
                      Math.min(85, small.north() + random.nextDouble(15))));
          int latitude = between(random, small.south(), small.north());
          int longitude = between(random, small.west(), small.east());
          int old = before.tileOfCell(before.cellAt(longitude, latitude));
          int tile = after.tileOfCell(after.cellAt(longitude, latitude));

          assertThat(after.globalTile(tile)).isEqualTo(before.globalTile(old));
          assertThat(onGlobe(after, after.tileBox(tile)))
              .isEqualTo(onGlobe(before, before.tileBox(old)));
          assertThat(after.unitsPerMetreEast(tile)).isEqualTo(before.unitsPerMetreEast(old));
        });
  }

  @Test
  void districtsShareOutTheTiles() {
    Seeds.check(
        100,
        random -> {
          Grid grid = grid(bounds(random, 4));
          Map<Integer, Box> boxes = new HashMap<>();
          int[] tiles = new int[grid.districts()];
          for (int tile = 0; tile < grid.tiles(); tile++) {
            boxes.merge(grid.district(tile), grid.servedTileBox(tile), Box::union);
            tiles[grid.district(tile)]++;
          }
          for (int district = 0; district < tiles.length; district++) {
            assertThat(grid.districtBox(district)).isEqualTo(boxes.get(district));
            assertThat(tiles[district])
                .isEqualTo(grid.tilesIn(grid.districtBox(district)))
                .isBetween(1, 256);
          }
          assertThat(grid.tilesIn(grid.extent())).isEqualTo(grid.tiles());
        });
  }

  @Test
  void theDistrictsAroundABoxAreThoseThatItTouches() {
    Seeds.check(
        300,
        random -> {
          Grid grid = grid(bounds(random, 4));
          Box box =
              grid.servedTileBox(random.nextInt(grid.tiles()))
                  .union(grid.servedTileBox(random.nextInt(grid.tiles())));
          assertThat(grid.districtsAround(box).toArray())
              .isEqualTo(
                  IntStream.range(0, grid.districts())
                      .filter(district -> touch(grid.districtBox(district), box))
                      .toArray());
        });
  }

  private static boolean touch(Box one, Box other) {
    return one.west() <= other.east()
        && other.west() <= one.east()
        && one.south() <= other.north()
        && other.south() <= one.north();
  }

  @Test
  void quartersShareOutEachDistrictsTiles() {
    Seeds.check(
        100,
        random -> {
          Grid grid = grid(bounds(random, 2));
          Map<Integer, Box> boxes = new HashMap<>();
          for (int tile = 0; tile < grid.tiles(); tile++) {
            int quarter = grid.quarterPatch(tile);
            boxes.merge(quarter, grid.servedTileBox(tile), Box::union);
            assertThat(grid.district(Grid.tileOfPatch(quarter))).isEqualTo(grid.district(tile));
            assertThat(grid.patchBox(Grid.tilePatch(tile))).isEqualTo(grid.servedTileBox(tile));
          }
          boxes.forEach(
              (quarter, box) -> {
                assertThat(grid.patchBox(quarter)).isEqualTo(box);
                assertThat(grid.tilesIn(box)).isBetween(1, 16);
              });
        });
  }

  @Test
  void aRunOfTilesIsDealtOutAsEachTileIs() {
    Seeds.check(
        500,
        random -> {
          Grid grid = Grid.of(2, bounds(random, 20), MIN_CELL, MIN_CELL << random.nextInt(3, 7));
          int row = random.nextInt(grid.tileRows());
          int west = random.nextInt(grid.extent().east());
          int from = grid.tileInRow(row, west);
          int to = grid.tileInRow(row, random.nextInt(west, grid.extent().east())) + 1;
          Map<Integer, Integer> each = new HashMap<>();
          IntStream.range(from, to)
              .forEach(tile -> each.merge(Partitions.ofTile(grid, tile), 1, Integer::sum));

          Map<Integer, Integer> dealt = new HashMap<>();
          Partitions.count(grid, from, to, dealt::put);

          assertThat(dealt).isEqualTo(each);
          assertThat(Partitions.cells(grid)).containsAll(each.keySet());
        });
  }

  @Test
  void partitionsGrowWithTheArea() {
    assertThat(Partitions.cells(grid(new Bounds(9.6, 44.7, 10.4, 45.3))))
        .hasSize(16)
        .startsWith(16);
    assertThat(Partitions.cells(grid(new Bounds(8, 44, 12, 47)))).hasSize(64).startsWith(16);
    assertThat(Partitions.cells(grid(new Bounds(4, 44, 17, 53)))).hasSize(256).endsWith(271);
  }

  @Test
  void aContinentsLastRegionFitsInABlock() {
    Grid grid = grid(new Bounds(-22.5, -22.5, 22.5, 22.5));
    int tile = grid.tiles() - 1;
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    objects.add(CloakedObjects.key(grid.region(tile, grid.topLevel(), 0), 32), 40);
    Block block = new Block(7, Partitions.ofTile(grid, tile), objects.build());

    assertThat(block.objects().region(0)).isGreaterThan(Integer.MAX_VALUE);
    assertThat(Format.versionOf(block.encode(20))).isEqualTo(2);
    assertThat(Block.decode(block.encode(20))).isEqualTo(block);
  }
}
