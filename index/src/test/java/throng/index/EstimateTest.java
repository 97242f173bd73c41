package throng.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.estimate.AreaEstimator;
import throng.index.geometry.Figure;
import throng.index.geometry.Polygons;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.History;
import throng.index.history.LiveHistory;
import throng.index.history.Segment;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.HeatMap;
import throng.index.prediction.Raster;
import throng.model.Block;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.legacy.EpochCoverage;

class EstimateTest {
  private static final long SPAN = 499_000;
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.2, 45.1), ClockSource.FEED);
  private static final ReferenceFrame FRAME =
      new ReferenceFrame(PARAMETERS, PARAMETERS.initialRules());
  private static final Figure SQUARE = new Figure(400, 10_000);
  private static final Grid GRID = FRAME.grid();
  private static final int TILE = GRID.nearestTile(GRID.x(10.1), GRID.y(45.05));

  @Test
  void anEpochHasOneEstimateInEveryIndexAndWindow() {
    int[] shifted = {0};
    afterVersionOne(
        samples -> {
          long first = SPAN * samples.frame.epochsPerSpan();
          List<List<Block>> epochs = new ArrayList<>();
          for (int i = 0; i < 12; i++) {
            epochs.add(samples.epoch(first + i));
          }
          List<Block> arrivals = new ArrayList<>(epochs.stream().flatMap(List::stream).toList());
          Collections.shuffle(arrivals, samples.random);
          List<LiveHistory> live = new ArrayList<>();
          List<Segment> segments = new ArrayList<>();
          for (int partition : Partitions.cells(samples.grid)) {
            LiveHistory history = new LiveHistory(samples.frame, partition, SPAN);
            arrivals.stream().filter(block -> block.partition() == partition).forEach(history::add);
            live.add(history);
            segments.add(
                Segment.of(samples.frame, history.compact(new Segment.Origin(Digest.NONE, 2))));
          }
          for (int i = 0; i < 8; i++) {
            Area area = samples.area();
            int at = samples.random.nextInt(epochs.size());
            AreaEstimator.Evidence alone = evidence(area, epochs.get(at));
            for (List<? extends History> histories : List.of(live, segments)) {
              int from = samples.random.nextInt(at + 1);
              Counts counts = new Counts(first + from, at - from + samples.random.nextInt(1, 9));
              histories.forEach(history -> history.count(area, counts));
              assertThat(area.evidence(counts, first + at)).isEqualTo(alone);
            }
            shifted[0] += alone.variance() > 0 ? 1 : 0;
          }
        });
    assertThat(shifted[0]).isGreaterThan(50);
  }

  @Test
  void aHeatMapsCellsAreQuestionsAboutThemAndAddUpToTheTotal() {
    afterVersionOne(
        samples -> {
          List<Block> blocks = samples.epoch(1);
          Bounds bounds = samples.frame.rules().bounds();
          int level = samples.random.nextInt(1, 7);
          Raster raster = Raster.cells(samples.frame, bounds, level);
          HeatMap map = new HeatMap(raster);
          new DualSpaceIndex(samples.frame, 1, blocks).heat(1, map);
          double users = 0;
          for (int row = 0; row < raster.rows(); row++) {
            for (int column = 0; column < raster.columns(); column++) {
              users += map.evidence(column, row).users();
            }
          }
          int column = samples.random.nextInt(raster.columns());
          int row = samples.random.nextInt(raster.rows());
          Area cell =
              area(
                  samples.frame,
                  new Envelope(
                      raster.longitude(column),
                      raster.longitude(column + 1),
                      raster.latitude(row),
                      raster.latitude(row + 1)));

          assertThat(map.evidence(column, row)).isEqualTo(evidence(cell, blocks));
          double weight =
              blocks.stream().flatMapToInt(block -> block.objects().weights().stream()).sum();
          // Larger cells may be followed to different depths.
          if (level <= 3) {
            assertThat(users).isCloseTo(weight, within(1 + weight / 1e4));
          }
        });
  }

  @Test
  void whatACrowdPassedUpIsGivenBackToItsCell() {
    Area cell = area(GRID.box(GRID.region(TILE, 0, 0)));

    Approximation estimate =
        estimator(90, EpochCoverage.FULL)
            .estimate(evidence(cell, crowd()), SQUARE, 0, Integer.MAX_VALUE);

    assertThat(estimate.value()).isBetween(1070.0, 1090.0);
    assertThat(estimate.above() / Approximation.REACH).isBetween(15.0, 100.0);
    assertThat(
            estimator(0, EpochCoverage.FULL).estimate(evidence(cell, crowd()), SQUARE, 1000, 1000))
        .isEqualTo(Approximation.normal(1000, 3));
  }

  @Test
  void theWholeServiceAreaHasTheTotalAndShedPhonesAreMadeUpFor() {
    Area all = area(GRID.extent());
    EpochCoverage half = new EpochCoverage(EpochCoverage.WHOLE / 2, EpochCoverage.WHOLE, List.of());

    for (int rest : new int[] {20, 90, 700, 1_000_000}) {
      assertThat(
              estimator(rest, EpochCoverage.FULL)
                  .estimate(evidence(all, crowd()), SQUARE, 0, Integer.MAX_VALUE)
                  .value())
          .isCloseTo(1000 + rest, within(1e-6));
    }
    assertThat(
            estimator(700, half)
                .estimate(evidence(all, crowd()), SQUARE, 0, Integer.MAX_VALUE)
                .value())
        .isCloseTo(3400, within(1e-6));
  }

  @Test
  void blankTilesAloneSayNothingUnlessTheyAreAllThereIs() {
    List<Block> nothing = Partitions.split(GRID, 1, CloakedObjects.NONE);
    AreaEstimator fifty =
        new AreaEstimator(
            new EpochTotals.V2(FRAME.rules(), 0, 50, 0, EpochCoverage.FULL),
            GRID.tiles(),
            FRAME.minCell());

    assertThat(
            estimator(700, EpochCoverage.FULL)
                .isBlank(evidence(area(GRID.tileBox(TILE + 1)), crowd())))
        .isTrue();
    assertThat(fifty.isBlank(evidence(area(GRID.tileBox(TILE)), nothing))).isTrue();
    assertThat(fifty.isBlank(evidence(area(GRID.extent()), nothing))).isFalse();
    assertThat(
            fifty
                .estimate(evidence(area(GRID.extent()), nothing), SQUARE, 0, Integer.MAX_VALUE)
                .value())
        .isEqualTo(50);
  }

  private static void afterVersionOne(Consumer<IndexSamples> check) {
    IndexSamples.forSeeds(
        45,
        samples -> {
          if (samples.grid.version() > 1) {
            check.accept(samples);
          }
        });
  }

  private static List<Block> crowd() {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    objects.add(CloakedObjects.key(GRID.region(TILE, 0, 0), Motions.STILL), 1000);
    return Partitions.split(GRID, 1, objects.build());
  }

  private static AreaEstimator estimator(int rest, EpochCoverage coverage) {
    return new AreaEstimator(
        new EpochTotals.V2(FRAME.rules(), 0, rest, 1, coverage), GRID.tiles(), FRAME.minCell());
  }

  private static Area area(Box box) {
    return area(
        FRAME,
        new Envelope(
            GRID.longitude(box.west()),
            GRID.longitude(box.east()),
            GRID.latitude(box.south()),
            GRID.latitude(box.north())));
  }

  private static Area area(ReferenceFrame frame, Envelope degrees) {
    return Area.of(frame, Polygons.FACTORY.toGeometry(degrees), "area");
  }

  private static AreaEstimator.Evidence evidence(Area area, List<Block> blocks) {
    long epoch = blocks.get(0).epoch();
    Counts counts = new Counts(epoch, 1);
    new DualSpaceIndex(area.frame(), epoch, blocks).count(area, counts);
    return area.evidence(counts, epoch);
  }
}
