package throng.index.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import throng.index.counts.Approximation;
import throng.index.estimate.AreaEstimator.Evidence;
import throng.index.geometry.Figure;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.ManifestPart;
import throng.model.ManifestParts;
import throng.model.Parameters;

/** Six tiles of 2,000 phones leave 90 each to the rest object, beside 4,000 on excluded ground. */
class ExcludedRestTest {
  private static final Figure FIGURE = new Figure(12_800, 1e7);
  private static final EpochTotals.V2 TOTALS =
      EpochTotals.V2.of(
          Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL).initialRules(),
          1,
          4540,
          6,
          ManifestParts.NONE.with(ManifestPart.EXCLUDES_GROUND, true));

  @Test
  void theyAreInNoEstimateButTheWholeServiceAreas() {
    AreaEstimator town = new AreaEstimator(TOTALS, 6);

    assertThat(town.estimate(new Evidence(3820, 0, 0, 2, 2), FIGURE, 3820, 4178).value())
        .isCloseTo(4000, within(5.0));
    assertThat(town.estimate(new Evidence(11_460, 0, 0, 6, 6), FIGURE, 11_460, 16_000).value())
        .isCloseTo(16_000, within(0.1));
  }

  @Test
  void theRangeAllowsForBlankTilesBeingEmpty() {
    Approximation outskirts =
        new AreaEstimator(TOTALS, 100)
            .estimate(new Evidence(1910, 0, 0, 41, 1), FIGURE, 1910, 6450);

    assertThat(2000.0).isBetween(outskirts.low(), outskirts.high());
  }
}
