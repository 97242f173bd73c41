package throng.index.prediction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static throng.index.IndexSamples.HALVERN;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import throng.index.IndexSamples;
import throng.index.area.Area;
import throng.index.area.PlainScan;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.geometry.Polygons;
import throng.index.geometry.ShareTest;
import throng.model.Block;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Partitions;
import throng.model.Rest;
import throng.model.legacy.EpochCoverage;

class DualSpaceIndexTest {
  private static final long NOW = 179_900_000;

  @Test
  void movedCountsEqualAPlainScan() {
    IndexSamples.forSeeds(
        100,
        samples -> {
          List<Block> blocks = samples.epoch(NOW);
          int split = samples.random.nextInt(Partitions.COUNT);
          List<DualSpaceIndex> halves =
              List.of(
                  new DualSpaceIndex(samples.frame, NOW, blocks.subList(0, split)),
                  new DualSpaceIndex(samples.frame, NOW, blocks.subList(split, blocks.size())));
          for (int i = 0; i < 5; i++) {
            Area area = samples.area();
            Counts counts = window(samples);
            halves.forEach(index -> index.count(area, counts));
            assertThat(IndexSamples.rows(counts)).isEqualTo(scanned(area, blocks, counts));
          }
        });
  }

  @Test
  void aCircleThatGrazesTheServiceAreaIsCountedAsAPlainScanDoes() {
    Grid grid = HALVERN.grid();
    int northAt5 = HALVERN.motions().classify(500, 0);
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    IntStream.range(0, grid.rows())
        .mapToLong(row -> grid.regionAt(0, 0, row))
        .sorted()
        .forEach(region -> objects.add(CloakedObjects.key(region, northAt5), 20));
    List<Block> blocks = Partitions.split(grid, NOW, objects.build());
    for (double radius : new double[] {300, 5000, 100_000, 900_000}) {
      double longitude = grid.longitude(-0.999 * radius * grid.unitsPerMetreEast(0));
      Area area = Area.circle(HALVERN, longitude, 45, radius, "area");
      Counts counts = new Counts(NOW + 1, 90);

      new DualSpaceIndex(HALVERN, NOW, blocks).count(area, counts);

      assertThat(counts.max(NOW + 1)).isPositive();
      assertThat(IndexSamples.rows(counts)).isEqualTo(scanned(area, blocks, counts));
    }
  }

  @Test
  void peopleEqualAPlainScanAndAreNoFewerThanThePeak() {
    IndexSamples.forSeeds(
        100,
        samples -> {
          List<Block> blocks = samples.epoch(NOW);
          DualSpaceIndex index = new DualSpaceIndex(samples.frame, NOW, blocks);
          Area area = samples.area();
          int skip = samples.random.nextInt(1, 10);
          Counts counts = new Counts(NOW + skip, samples.random.nextInt(2, 100));
          Total people = index.people(area, counts.first(), counts.length());
          assertThat(people)
              .isEqualTo(PlainScan.people(area, blocks, skip - 0.5, skip + counts.length() - 0.5));
          index.count(area, counts);
          for (int step = 0; step < counts.length(); step++) {
            assertThat(counts.count(counts.first() + step))
                .isLessThanOrEqualTo(people.count() + 1e-6);
          }
        });
  }

  @Test
  void theAnswersOfASplitIndexAddUp() {
    Grid grid = HALVERN.grid();
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    for (int cell = 0; cell < grid.regionsPerTile(0); cell++) {
      for (int motion = 0; motion < HALVERN.motions().size(); motion++) {
        objects.add(
            CloakedObjects.key(grid.region(grid.tileOfCell(grid.cell(300, 300)), 0, cell), motion),
            20);
      }
    }
    DualSpaceIndex index =
        new DualSpaceIndex(HALVERN, NOW, Partitions.split(grid, NOW, objects.build()));
    double longitude = grid.longitude(300 * grid.cellWidth(0));
    Area area =
        Area.circle(HALVERN, longitude, grid.latitude(300 * grid.cellHeight()), 1500, "area");
    Counts whole = new Counts(NOW + 1, 90);
    index.count(area, whole);

    List<DualSpaceIndex> parts = index.split(area, NOW + 1, 90, 3);
    Counts sum = new Counts(NOW + 1, 90);
    parts.forEach(part -> part.count(area, sum));

    assertThat(parts).hasSize(2);
    assertThat(IndexSamples.rows(sum)).isEqualTo(IndexSamples.rows(whole));
    assertThat(parts.stream().map(part -> part.people(area, NOW + 1, 90)).reduce(Total::plus))
        .contains(index.people(area, NOW + 1, 90));
  }

  @Test
  void aPasserByIsThereForAWhileAndIsOnePerson() {
    Grid grid = HALVERN.grid();
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    int eastAt12 = HALVERN.motions().classify(1200, 9000);
    objects.add(CloakedObjects.key(grid.regionAt(0, 300, 300), eastAt12), 40);
    DualSpaceIndex index =
        new DualSpaceIndex(HALVERN, NOW, Partitions.split(grid, NOW, objects.build()));
    double ahead = 300 * grid.cellWidth(0) + 6000 * grid.unitsPerMetreEast(0);
    Area area =
        Area.circle(
            HALVERN, grid.longitude(ahead), grid.latitude(300 * grid.cellHeight()), 400, "area");

    Counts counts = new Counts(NOW + 1, 90);
    index.count(area, counts);
    assertThat(counts.max(NOW + 45)).isZero();
    assertThat(counts.min(NOW + 50)).isEqualTo(40);
    assertThat(counts.max(NOW + 54)).isZero();
    assertThat(index.people(area, NOW + 1, 90).count()).isEqualTo(40);
    assertThat(index.people(area, NOW + 1, 40).max()).isZero();
  }

  @Test
  void eachCellOfAHeatMapIsTheCountOfItsRectangle() {
    IndexSamples.forSeeds(
        60,
        samples -> {
          DualSpaceIndex index = new DualSpaceIndex(samples.frame, NOW, samples.epoch(NOW));
          Raster raster = raster(samples);
          Rest rest =
              new Rest(samples.grid.servedBox(samples.region()), samples.random.nextInt(30, 200));
          EpochTotals totals =
              samples.grid.version() == 1
                  ? new EpochTotals.V1(rest, 1, 1, List.of())
                  : new EpochTotals.V2(
                      samples.frame.rules(),
                      0,
                      rest.weight(),
                      samples.grid.tiles(),
                      EpochCoverage.FULL);
          long epoch = NOW + samples.random.nextInt(10);
          HeatMap map = new HeatMap(raster);
          index.heat(epoch, map);
          map.addRest(samples.frame, totals);
          Geometry served = ShareTest.polygon(samples.grid.extent());
          for (int i = 0; i < 30; i++) {
            int column = samples.random.nextInt(raster.columns());
            int row = samples.random.nextInt(raster.rows());
            Geometry cell =
                Polygons.FACTORY.toGeometry(
                    new Envelope(
                        raster.longitude(column),
                        raster.longitude(column + 1),
                        raster.latitude(row),
                        raster.latitude(row + 1)));
            Counts counts = new Counts(epoch, 1);
            Total total = Total.ZERO;
            if (Polygons.map(cell, samples.grid::x, samples.grid::y).intersects(served)) {
              Area area = Area.of(samples.frame, cell, "area");
              index.count(area, counts);
              total = counts.total(epoch).plus(area.rest(totals, counts, epoch).total());
            }
            assertThat(map.count(column, row)).isCloseTo(total.count(), within(0.0));
            assertThat(map.min(column, row)).isEqualTo(total.min());
            assertThat(map.max(column, row)).isEqualTo(total.max());
            assertThat(map.blankTiles(column, row)).isEqualTo(counts.blankTiles(epoch));
          }
        });
  }

  private static List<String> scanned(Area area, List<Block> blocks, Counts window) {
    Counts scanned = new Counts(window.first(), window.length());
    for (int step = 0; step < window.length(); step++) {
      for (Block block : blocks) {
        PlainScan.moved(area, block, window.first() + step, scanned);
      }
    }
    return IndexSamples.rows(scanned);
  }

  private static Raster raster(IndexSamples samples) {
    double west = samples.grid.longitude(0) - 0.01;
    double south = samples.grid.latitude(0) - 0.01;
    if (samples.random.nextBoolean()) {
      Bounds view = new Bounds(west, south, west + 0.1, south + 0.1);
      return Raster.cells(samples.frame, view, samples.random.nextInt(8));
    }
    return new Raster(
        samples.grid,
        DoubleStream.iterate(west, x -> x + 0.0071)
            .limit(20)
            .map(samples.grid::x)
            .map(Polygons::snap)
            .toArray(),
        DoubleStream.iterate(south, y -> y + 0.0043)
            .limit(20)
            .map(samples.grid::y)
            .map(Polygons::snap)
            .toArray());
  }

  private static Counts window(IndexSamples samples) {
    int length = samples.random.nextInt(4) == 0 ? 1 : samples.random.nextInt(2, 120);
    return new Counts(NOW + samples.random.nextInt(3) * samples.random.nextInt(10), length);
  }
}
