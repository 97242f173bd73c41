package throng.index.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.index.estimate.AreaEstimator.Evidence;
import throng.index.geometry.Figure;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.ManifestPart;
import throng.model.ManifestParts;
import throng.model.Parameters;

/** A square has 1,000 if its cells are spread evenly, and 3,000 if a crowd ends at its outline. */
class LeanTest {
  @Test
  void aNarrowStripGetsNoCrowdHoweverWellItFits() {
    EpochTotals.V2 totals =
        EpochTotals.V2.of(
            Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL).initialRules(),
            1,
            90,
            1,
            ManifestParts.NONE.with(ManifestPart.ESTIMATOR, 2));
    OutlineFit exact =
        new OutlineFit(20, new OutlineFit.Squares(100, 1e4, 1e6), OutlineFit.NONE.cells(), 1900);
    Evidence strip = new Evidence(100, 0, 0, 0, 0.01, 0.01, Spill.NONE, exact);
    AreaEstimator estimator = new AreaEstimator(totals, 1, 100);

    assertThat(estimator.estimate(strip, new Figure(640, 6000), 0, 5000).value()).isLessThan(110);
    assertThat(estimator.estimate(strip, new Figure(740, 21_000), 0, 5000).value())
        .isGreaterThan(1900);
  }

  @ParameterizedTest
  @CsvSource({
    "a venue, 1, 200, 100, 3000",
    "a lean that may be chance, 1, 200, 3000, 1000",
    "a part of one packed cell, 1, 90, 100, 1000",
    "an epoch of release 0.4.0, 0, 200, 100, 1000"
  })
  void theValueHasOnlyAClearLeanOfABroadArea(
      String name, int estimator, double side, double sd, double expected) {
    EpochTotals.V2 totals =
        EpochTotals.V2.of(
            Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL).initialRules(),
            1,
            90,
            1,
            estimator == 0
                ? ManifestParts.NONE
                : ManifestParts.NONE.with(ManifestPart.ESTIMATOR, estimator));
    Evidence square = new Evidence(1000, 0, sd * sd, 2000, 0.01, 0.01, Spill.NONE, OutlineFit.NONE);

    double value =
        new AreaEstimator(totals, 1, 100)
            .estimate(square, new Figure(4 * side, side * side), 0, 5000)
            .value();

    assertThat(value).as(name).isCloseTo(expected, within(30.0));
  }
}
