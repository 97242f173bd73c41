package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.city.City;
import throng.city.NetworkPlan;

class NetworkStudyTest {
  @Test
  void theRangeHoldsASmallTownsStadium() {
    assertThat(
            NetworkStudy.atTheStadium(new Population(City.HALVERN, 50_000, 5), NetworkPlan.SPARSE))
        .isGreaterThan(80);
  }
}
