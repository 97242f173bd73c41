package throng.index.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SmallMedianTest {
  @Test
  void itIsTheMedianThatASortGives() {
    SplittableRandom random = new SplittableRandom(1);
    SmallMedian medians = new SmallMedian();
    for (int trial = 0; trial < 2000; trial++) {
      double[] values = random.ints(20, -30, 30).mapToDouble(eighths -> eighths / 8.0).toArray();
      int count = 1 + random.nextInt(values.length);

      assertThat(medians.of(values, count)).isEqualTo(Rows.median(values.clone(), count));
    }
    assertThat(medians.of(new double[0], 0)).isNaN();
  }
}
