package throng.index.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.index.counts.Approximation;
import throng.index.estimate.AreaEstimator.Evidence;
import throng.index.geometry.Figure;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.ManifestPart;
import throng.model.ManifestParts;
import throng.model.Parameters;
import throng.model.Rules;
import throng.model.VaguePhones;

class UnplacedPhonesTest {
  /** A tile has 1,000 phones in its streets, and all the city's 1,500 with no fix underground. */
  @Test
  @ExpectedToFail("est-67: the range stops at twice an area's share of the phones with no position")
  void theRangeHoldsThemAllBeingInOneArea() {
    Rules rules = Parameters.defaults(new Bounds(10, 45, 11, 46), ClockSource.WALL).initialRules();
    ManifestParts parts =
        ManifestParts.NONE
            .with(ManifestPart.ESTIMATOR, 2)
            .with(ManifestPart.VAGUE_PHONES, new VaguePhones(100_000, 1500, 0));
    EpochTotals.V2 totals = EpochTotals.V2.of(rules, 1, 1500 + 20 * 90, 20, parts);
    Evidence tile = new Evidence(910, 0, 0, 0, 1, 1, Spill.NONE, OutlineFit.NONE);

    Approximation people =
        new AreaEstimator(totals, 20, 100).estimate(tile, new Figure(6400, 2.56e6), 910, 4210);

    assertThat(people.high()).isGreaterThanOrEqualTo(2500);
  }
}
