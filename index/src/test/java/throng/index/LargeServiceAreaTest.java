package throng.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import throng.index.area.Area;
import throng.index.area.PlainScan;
import throng.index.counts.Counts;
import throng.index.geometry.Polygons;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.index.history.LiveHistory;
import throng.index.history.Segment;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.HeatMap;
import throng.index.prediction.Raster;
import throng.model.Block;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Partitions;

/** The indexes on service areas of hundreds and thousands of kilometres. */
class LargeServiceAreaTest {
  /** About 5,000 km square, with six bands and both sides of the prime meridian. */
  private static final Bounds CONTINENT = new Bounds(-24.3, 27.1, 44.2, 72.1);

  private static final long NOW = 360;
  private static final int K = Parameters.DEFAULT_K;

  /** Across a band's edge; the equator and the prime meridian; and several bands of the south. */
  @ParameterizedTest
  @CsvSource({"8, 49, 12, 51.5", "-4.6, -4.4, 4.4, 4.6", "160, -67, 180, -58"})
  void everyIndexEqualsAPlainScan(double west, double south, double east, double north) {
    Bounds bounds = new Bounds(west, south, east, north);
    ReferenceFrame frame = frame(bounds);
    for (int seed = 0; seed < 9; seed++) {
      Random random = new Random(seed * 0x9e3779b97f4a7c15L);
      Area area = area(frame, bounds, seed, random);
      List<Block> blocks = around(area, random);

      Counts stored = new Counts(NOW, 1);
      blocks.forEach(block -> PlainScan.stored(area, block, stored));
      assertThat(stored.max(NOW)).isPositive();
      assertHistoriesGive(area, blocks, stored);

      Counts scanned = new Counts(NOW + 1, 40);
      for (long epoch = NOW + 1; scanned.covers(epoch); epoch++) {
        for (Block block : blocks) {
          PlainScan.moved(area, block, epoch, scanned);
        }
      }
      List<Integer> reach = DualSpaceIndex.reach(frame, area.shape().envelope(), 41);
      DualSpaceIndex index =
          new DualSpaceIndex(
              frame,
              NOW,
              blocks.stream().filter(each -> reach.contains(each.partition())).toList());
      Counts moved = new Counts(NOW + 1, 40);
      index.count(area, moved);
      assertThat(IndexSamples.rows(moved))
          .as("seed %d", seed)
          .isEqualTo(IndexSamples.rows(scanned));
      assertThat(index.people(area, NOW + 1, 40))
          .as("seed %d", seed)
          .isEqualTo(PlainScan.people(area, blocks, 0.5, 40.5));
    }
  }

  @Test
  void aContinentHoldsAllItsUsersThoughRegionsStickOut() {
    ReferenceFrame frame = frame(CONTINENT);
    Grid grid = frame.grid();
    Area all = rectangle(frame, CONTINENT);
    List<Block> blocks = around(all, new Random(1));
    CloakedObjects objects = Partitions.join(blocks);
    long users = objects.weights().stream().asLongStream().sum();
    int[] occupied =
        IntStream.range(0, objects.size())
            .map(i -> grid.tile(objects.region(i)))
            .distinct()
            .toArray();
    assertThat(IntStream.of(occupied))
        .anyMatch(tile -> !grid.tileBox(tile).equals(grid.servedTileBox(tile)));
    assertThat(all.tiles()).isEqualTo(grid.tiles()).isGreaterThan(8_000_000);

    Counts counts = new Counts(NOW, 1);
    DualSpaceIndex index = new DualSpaceIndex(frame, NOW, blocks);
    index.count(all, counts);
    assertThat(counts.min(NOW)).isEqualTo(users);
    assertThat(counts.fixedCount(NOW)).isEqualTo(users * Share.WHOLE);
    assertThat(counts.blankTiles(NOW)).isEqualTo(grid.tiles() - occupied.length);
    assertHistoriesGive(all, blocks, counts);

    Raster raster = Raster.cells(frame, CONTINENT, 10);
    HeatMap map = new HeatMap(raster);
    index.heat(NOW, map);
    double sum = 0;
    for (int cell = 0; cell < raster.columns() * raster.rows(); cell++) {
      sum += map.count(cell % raster.columns(), cell / raster.columns());
    }
    assertThat(sum).isCloseTo(users, within(0.01));
  }

  @ParameterizedTest
  @ValueSource(doubles = {28.2, 36.97, 50, 71.3})
  void aDriverGoesItsOwnDistanceAtEveryLatitude(double latitude) {
    ReferenceFrame frame = frame(CONTINENT);
    Grid grid = frame.grid();
    long cell = grid.cellAt(0, (int) (latitude * Grid.UNITS_PER_DEGREE));
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    int eastAt24 = frame.motions().classify(2400, 9000);
    objects.add(CloakedObjects.key(grid.regionOfCell(cell, 0), eastAt24), K);
    GeodesicData end = Geodesic.WGS84.Direct(latitude, 0, 90, 24 * 900);

    Counts counts = new Counts(NOW + 90, 1);
    new DualSpaceIndex(frame, NOW, Partitions.split(grid, NOW, objects.build()))
        .count(Area.circle(frame, end.lon2, end.lat2, 400, "area"), counts);

    assertThat(counts.min(NOW + 90)).isEqualTo(K);
  }

  @Test
  void aDistrictsShareIsThePartOfItInTheArea() {
    IndexSamples.forSeeds(
        100,
        samples -> {
          Area area = samples.area();
          Grid grid = samples.grid;
          for (int district = 0; district < grid.districts(); district++) {
            long share = area.shape().share(grid.districtBox(district));
            assertThat(area.cover().shareOfDistrict(district) * Share.WHOLE)
                .isEqualTo((double) Math.max(Share.count(share), Share.max(share)));
          }
        });
  }

  private static void assertHistoriesGive(Area area, List<Block> blocks, Counts expected) {
    Counts live = new Counts(NOW, 1);
    Counts compacted = new Counts(NOW, 1);
    for (Block block : blocks) {
      if (area.partitions().contains(block.partition())) {
        LiveHistory history = new LiveHistory(area.frame(), block.partition(), 1);
        history.add(Block.decode(block.encode(K)));
        history.count(area, live);
        Segment segment =
            Segment.of(area.frame(), history.compact(new Segment.Origin(Digest.NONE, 2)));
        segment.count(area, compacted);
        assertThat(segment.encodedBlocks())
            .toIterable()
            .singleElement()
            .satisfies(held -> assertThat(Block.decode(held.bytes())).isEqualTo(block));
      }
    }
    assertThat(IndexSamples.rows(live)).isEqualTo(IndexSamples.rows(expected));
    assertThat(IndexSamples.rows(compacted)).isEqualTo(IndexSamples.rows(expected));
  }

  private static ReferenceFrame frame(Bounds bounds) {
    Parameters parameters = Parameters.defaults(bounds, ClockSource.FEED);
    return new ReferenceFrame(parameters, parameters.initialRules());
  }

  /** A circle, a rectangle or a star, of a few kilometres, tens of them, or hundreds. */
  private static Area area(ReferenceFrame frame, Bounds bounds, int seed, Random random) {
    double x = random.nextDouble(bounds.west(), bounds.east());
    double y = random.nextDouble(bounds.south(), bounds.north());
    double degrees = 0.03 * Math.pow(10, Math.floorDiv(seed, 3)) * random.nextDouble(0.5, 1);
    if (seed % 3 == 0) {
      return Area.circle(frame, x, y, degrees * 111_000, "area");
    }
    if (seed % 3 == 1) {
      return rectangle(frame, new Bounds(x - degrees, y - degrees, x + degrees, y + degrees));
    }
    Coordinate[] ring = new Coordinate[13];
    for (int i = 0; i < ring.length; i++) {
      double angle = 2 * Math.PI * (i % 12) / 12;
      double reach = i % 2 == 0 ? degrees : degrees / 2;
      ring[i] = new Coordinate(x + reach * Math.cos(angle), y + reach * Math.sin(angle));
    }
    return Area.of(frame, Polygons.FACTORY.createPolygon(ring), "area");
  }

  private static Area rectangle(ReferenceFrame frame, Bounds box) {
    Envelope degrees = new Envelope(box.west(), box.east(), box.south(), box.north());
    return Area.of(frame, Polygons.FACTORY.toGeometry(degrees), "area");
  }

  /** Objects on an area's outline, near it, and far from it. */
  private static List<Block> around(Area area, Random random) {
    Grid grid = area.frame().grid();
    List<Coordinate> ring = List.of(area.geometry().getCoordinates());
    Map<Long, Integer> weights = new TreeMap<>();
    while (weights.size() < 2000) {
      int edge = random.nextInt(ring.size() - 1);
      Coordinate a = ring.get(edge);
      Coordinate b = ring.get(edge + 1);
      double along = random.nextDouble();
      double spread = grid.cellHeight() * Math.exp(random.nextDouble(8));
      long cell =
          grid.nearestCell(
              (int) (grid.x(a.x + along * (b.x - a.x)) + spread * random.nextGaussian()),
              (int) (grid.y(a.y + along * (b.y - a.y)) + spread * random.nextGaussian()));
      long region = grid.regionOfCell(cell, random.nextInt(grid.topLevel() + 1));
      int motion = random.nextInt(4) == 0 ? 0 : random.nextInt(area.frame().motions().size());
      weights.put(CloakedObjects.key(region, motion), K * random.nextInt(1, 9));
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    weights.forEach(objects::add);
    return Partitions.split(grid, NOW, objects.build());
  }
}
