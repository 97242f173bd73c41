package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.city.City;

class CrowdTrialTest {
  private static final Samples<AccuracyMeasure> SAMPLES = new Samples<>();

  @BeforeAll
  static void run() {
    new CrowdTrial(new Population(City.PORT_ANSEL, 2_000_000, 3), SAMPLES).run();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A platform, standing",
        "A platform, walking",
        "A platform, riding",
        "A venue, standing",
        "A venue, walking",
        "A venue, riding",
        "Around a venue, standing",
        "Around a venue, walking",
        "Beside a venue, standing",
        "Beside a venue, walking",
        "A road's corridor",
        "A small crowd among 0 phones a km², standing",
        "A small crowd among 0 phones a km², walking",
        "A small crowd among 100 phones a km², standing",
        "A small crowd among 100 phones a km², walking",
        "A small crowd among 500 phones a km², standing",
        "A small crowd among 500 phones a km², walking"
      })
  void theRangeHoldsNineTimesInTen(String area) {
    assertNineInTen(area);
  }

  @Test
  @ExpectedToFail("est-67: the range misses the ground around thousands who drive every way")
  void soItDoesAroundRiders() {
    assertNineInTen("Around a venue, riding");
  }

  @Test
  @ExpectedToFail("est-67: the range of a 1 km square misses beside a motorway")
  void soItDoesBesideAMotorway() {
    assertNineInTen(
        new CrowdTrial(new Population(City.PORT_ANSEL, 20_000, 3), SAMPLES).runBesideMotorways());
  }

  /** It allows for two deviations of a sample of that size. */
  private static void assertNineInTen(String area) {
    double answers = SAMPLES.count(area, AccuracyMeasure.IN_RANGE);
    assertThat(answers).isGreaterThan(30);
    assertThat(AccuracyMeasure.inRange(SAMPLES, area)).isGreaterThan(90 - 60 / Math.sqrt(answers));
  }
}
