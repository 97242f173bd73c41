package throng.index.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CalibrationTest {
  /** Its one match was twelve weeks ago, and the estimates put a third more inside the walls. */
  @Test
  void aRareCrowdIsInTheSample() {
    double[] rough = IntStream.range(0, 5000).mapToDouble(at -> at < 20 ? 9000 : 30).toArray();

    Calibration line = fit(rough, phones -> phones * 4 / 3);

    assertThat(line.isClose()).isTrue();
    assertThat(line.apply(9000)).isCloseTo(12_000, withinPercentage(1));
  }

  @Test
  void aSteadyAreaKeepsItsChanges() {
    SplittableRandom random = new SplittableRandom(1);
    double[] rough = random.doubles(5000, 1995, 2005).toArray();

    Calibration line = fit(rough, phones -> 2300 + 15 * random.nextGaussian());

    assertThat(line.slope()).isCloseTo(1, withinPercentage(10));
    assertThat(line.apply(2000)).isCloseTo(2300, withinPercentage(1));
  }

  /** A crowd beside the area fills their shared cell, and then the area fills too. */
  @Test
  void estimatesThatNoLineFollowsAreNotReplaced() {
    double[] rough = IntStream.range(0, 5000).mapToDouble(at -> at % 2000).toArray();

    assertThat(fit(rough, phones -> Math.max(0, 2 * phones - 2000)).isClose()).isFalse();
  }

  @Test
  void epochsThatTeachNothingStaySo() {
    double[] rough = {Double.NaN, 500, Double.NaN};

    assertThat(Calibration.sample(rough)).containsExactly(1);
    assertThat(fit(rough, phones -> phones).apply(Double.NaN)).isNaN();
    assertThat(fit(new double[] {Double.NaN}, phones -> phones).apply(Double.NaN)).isNaN();
  }

  private static Calibration fit(double[] rough, DoubleUnaryOperator estimate) {
    int[] sample = Calibration.sample(rough);
    return Calibration.fit(
        rough, sample, Arrays.stream(sample).mapToDouble(at -> rough[at]).map(estimate).toArray());
  }
}
