package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.city.City;
import throng.rivals.accuracy.CrowdTrial.Line;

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
  void soItDoesAroundRiders() {
    assertNineInTen("Around a venue, riding");
  }

  @ParameterizedTest
  @EnumSource(Line.class)
  void soItDoesAlongALineOfPeople(Line line) {
    List<String> areas =
        new CrowdTrial(new Population(City.PORT_ANSEL, 20_000, 3), SAMPLES).runAlong(line, 1500);

    assertThat(areas).hasSize(3).allSatisfy(CrowdTrialTest::assertNineInTen);
  }

  @Test
  void anOutlineAroundAPlatformReadsNearlyAllItsWalkers() {
    Samples<AccuracyMeasure> samples = new Samples<>();
    String area =
        new CrowdTrial(new Population(City.PORT_ANSEL, 400_000, 3), samples).runPlatforms();

    assertThat(samples.size(area, AccuracyMeasure.ERROR, 50)).isLessThan(20);
  }

  /** It allows for two deviations of a sample of that size. */
  private static void assertNineInTen(String area) {
    double answers = SAMPLES.count(area, AccuracyMeasure.IN_RANGE);
    assertThat(answers).isGreaterThan(30);
    assertThat(AccuracyMeasure.inRange(SAMPLES, area)).isGreaterThan(90 - 60 / Math.sqrt(answers));
  }
}
