package throng.index.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import throng.index.counts.Approximation;
import throng.index.counts.RestShare;
import throng.index.estimate.AreaEstimator.Evidence;
import throng.index.geometry.Figure;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.ManifestPart;
import throng.model.ManifestParts;
import throng.model.Parameters;

/** Six tiles of 2,000 phones leave 90 each to the rest object, beside 4,000 on excluded ground. */
class ExcludedRestTest {
  private static final Figure FIGURE = new Figure(12_800, 1e7);
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL);
  private static final EpochTotals.V2 TOTALS = totals(4000, 0);

  private static EpochTotals.V2 totals(int excluded, int inBlankTiles) {
    return EpochTotals.V2.of(
        PARAMETERS.initialRules(),
        1,
        540 + excluded + inBlankTiles,
        6,
        ManifestParts.NONE
            .with(ManifestPart.IN_BLANK_TILES, inBlankTiles)
            .with(ManifestPart.ESTIMATOR, 1));
  }

  @Test
  void theyAreInNoEstimateButTheWholeServiceAreas() {
    AreaEstimator town = new AreaEstimator(TOTALS, 6, 100);

    assertThat(
            town.estimate(
                    new Evidence(3820, 0, 0, 0, 2, 2, Spill.NONE, OutlineFit.NONE),
                    FIGURE,
                    3820,
                    4178)
                .value())
        .isCloseTo(4000, within(5.0));
    assertThat(
            town.estimate(
                    new Evidence(11_460, 0, 0, 0, 6, 6, Spill.NONE, OutlineFit.NONE),
                    FIGURE,
                    11_460,
                    16_000)
                .value())
        .isCloseTo(16_000, within(0.1));
  }

  @Test
  void aTownAmongEmptyTilesReadsTheSameWithAndWithoutThem() {
    assertThat(outskirts(TOTALS)).isEqualTo(outskirts(totals(0, 0)));
    assertThat(outskirts(TOTALS).value()).isCloseTo(2000, within(5.0));
  }

  @Test
  void phonesThatAreInTheBlankTilesStillCount() {
    assertThat(outskirts(totals(4000, 940)).value()).isCloseTo(2400, within(5.0));
  }

  @Test
  void noExactNumberOfAnAreaShowsThem() {
    ReferenceFrame frame = new ReferenceFrame(PARAMETERS, PARAMETERS.initialRules());
    RestShare.Tiles tiles = new RestShare.Tiles(41, 40, Share.WHOLE);

    assertThat(RestShare.of(frame, TOTALS, box -> Share.WHOLE / 2, tiles))
        .isEqualTo(RestShare.of(frame, totals(0, 0), box -> Share.WHOLE / 2, tiles));
  }

  private static Approximation outskirts(EpochTotals.V2 totals) {
    return new AreaEstimator(totals, 100, 100)
        .estimate(
            new Evidence(1910, 0, 0, 0, 41, 1, Spill.NONE, OutlineFit.NONE), FIGURE, 1910, 6450);
  }
}
