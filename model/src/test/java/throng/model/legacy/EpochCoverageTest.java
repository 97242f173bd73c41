package throng.model.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.legacy.EpochCoverage.District;
import throng.model.legacy.EpochCoverage.Patch;

/** A dead district with a crowd in patch 1, beside a live one with a crowd in patch 2. */
class EpochCoverageTest {
  private final EpochCoverage coverage =
      new EpochCoverage(
          EpochCoverage.WHOLE,
          EpochCoverage.WHOLE,
          List.of(
              new District(0, 1_000, 9_000, List.of(new Patch(1, 10_000))),
              new District(1, 20_000, 0, List.of(new Patch(2, 19_000)))));

  @Test
  void anAreaAcrossBothIsWeighedByTheCrowdsInIt() {
    assertThat(coverage.of(1, district -> 0.01, patch -> patch == 1 ? 1 : 0))
        .isCloseTo(1_010 / 10_010.0, within(1e-5));
    assertThat(coverage.of(1, district -> 0.01, patch -> patch == 2 ? 1 : 0))
        .isCloseTo(1, within(1e-5));
  }

  @Test
  void wholeDistrictsWeighAllTheirPhones() {
    assertThat(coverage.of(1, district -> 1, patch -> 1)).isCloseTo(0.7, within(1e-9));
  }

  @Test
  void anEmptyPartOfADeadDistrictStillShowsItsLoss() {
    assertThat(coverage.of(1, district -> district == 0 ? 0.01 : 0, patch -> 0))
        .isCloseTo(0.1, within(1e-9));
  }
}
