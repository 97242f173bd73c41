package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.city.City;
import throng.city.NetworkPlan;

class NetworkStudyTest {
  @Test
  @ExpectedToFail("est-70: the range misses a crowd whose cell is far wider than the stated blur")
  void theRangeHoldsASmallTownsStadium() {
    assertThat(
            NetworkStudy.atTheStadium(new Population(City.HALVERN, 50_000, 5), NetworkPlan.SPARSE))
        .isGreaterThan(80);
  }
}
