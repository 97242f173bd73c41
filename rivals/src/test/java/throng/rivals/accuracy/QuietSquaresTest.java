package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import throng.city.City;
import throng.cloak.CellTally;
import throng.gateway.answer.Estimate;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.model.Box;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Motions;

class QuietSquaresTest {
  private static final int NOW = EpochTotals.CURRENT_ESTIMATOR;
  private static final int PHONES = 256;

  /** Median widths in percent of the truth, by a square's width and its fewest people. */
  private static final Map<String, Integer> WIDEST =
      Map.of(
          "250 m, 1",
          880,
          "250 m, 100",
          235,
          "500 m, 1",
          860,
          "500 m, 100",
          88,
          "1000 m, 1",
          900,
          "1000 m, 100",
          78);

  private final Pipeline pipeline = new Pipeline(new Population(City.HALVERN, 1, 1));
  private final Grid grid = pipeline.frame.grid();
  private final Box tile = grid.tileBox(grid.tileOfCell(grid.cell(320, 320)));

  @Test
  void theRangeHoldsOnADenseCitysQuietGroundAndIsNoWiderOnItsBusyGround() {
    Samples<AccuracyMeasure> samples = new Samples<>();
    SquareTrial.run(new Population(City.HALVERN, 4_000_000, 21), samples);

    for (int across : List.of(250, 500, 1000)) {
      for (int people : List.of(1, 100)) {
        String group = SquareTrial.group(NOW, across, people);
        assertThat(AccuracyMeasure.inRange(samples, group)).as(group).isGreaterThanOrEqualTo(90);
        assertThat(samples.median(group, AccuracyMeasure.WIDTH))
            .as(group)
            .isLessThan(WIDEST.get(across + " m, " + people));
      }
    }
    assertThat(samples.median(SquareTrial.group(NOW, 1000, 3000), AccuracyMeasure.WIDTH))
        .isLessThan(1.05 * samples.median(SquareTrial.group(2, 1000, 3000), AccuracyMeasure.WIDTH));
  }

  /** So a range as narrow as estimator 1's must miss one of them. */
  @Test
  void aSuburbAndALoneCrowdCanStoreTheSameSoTheRangeHoldsBoth() {
    // Each phone is in the same quarter of the tile in both. The square has 10 of its 16 cells a
    // side.
    EpochSnapshot suburb = release(cell -> cell);
    EpochSnapshot crowd = release(cell -> 3 + cell * 10 / 16);
    SpanCounts square = StoredSpan.counts(crowd, List.of(middleOfTheTile())).get(0);

    assertThat(bytes(crowd)).containsExactlyElementsOf(bytes(suburb));
    assertThat(crowd.summary()).isEqualTo(suburb.summary());
    assertThat(estimate(NOW, square).low()).isLessThanOrEqualTo(10 * 10);
    assertThat(estimate(NOW, square).high()).isGreaterThanOrEqualTo(PHONES);
    assertThat(estimate(1, square).high()).isLessThan(PHONES);
  }

  /** One phone for each cell of a tile, moved along both axes. */
  private EpochSnapshot release(IntUnaryOperator moved) {
    long[] keys =
        IntStream.range(0, PHONES)
            .mapToLong(
                phone ->
                    grid.nearestCell(
                        x(moved.applyAsInt(phone % 16)), y(moved.applyAsInt(phone / 16))))
            .map(cell -> CellTally.key(cell, Motions.STILL))
            .toArray();
    return pipeline.release(PastTrial.START, keys, 0);
  }

  private Area middleOfTheTile() {
    Envelope degrees =
        new Envelope(
            grid.longitude(x(3)), grid.longitude(x(13)), grid.latitude(y(3)), grid.latitude(y(13)));
    return Area.of(pipeline.frame, new GeometryFactory().toGeometry(degrees), "area");
  }

  private int x(int cells) {
    return tile.west() + cells * (tile.east() - tile.west()) / 16;
  }

  private int y(int cells) {
    return tile.south() + cells * (tile.north() - tile.south()) / 16;
  }

  private static List<byte[]> bytes(EpochSnapshot release) {
    return release.blocks().stream().map(block -> block.encode(release.frame().k())).toList();
  }

  private static Estimate estimate(int estimator, SpanCounts stored) {
    return requireNonNull(Pipeline.people(Pipeline.under(estimator, stored)).estimate());
  }
}
