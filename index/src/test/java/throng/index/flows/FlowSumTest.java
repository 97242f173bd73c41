package throng.index.flows;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.model.flows.DurationBins.NONE;

import java.util.Random;
import org.junit.jupiter.api.Test;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;
import throng.model.flows.LegKind;

class FlowSumTest {
  private static final FlowRules RULES = new FlowRules(20, 1);

  @Test
  void blanksGiveNoEstimateAndNoTime() {
    FlowSum sum = new FlowSum(LegKind.VISIT);
    sum.addBlanks(RULES, 2);

    assertThat(sum.estimate()).isEmpty();
    assertThat(sum.medianSeconds()).isEmpty();
    assertThat(sum.max()).isEqualTo(2 * 369);
  }

  @Test
  void theBusiestPeriodsGiveTheMedian() {
    FlowSum sum = new FlowSum(LegKind.TRIP);
    sum.add(RULES, row(100, 30));
    sum.add(RULES, row(900, 10));
    sum.add(RULES, row(100, 20));
    sum.add(RULES, row(50, NONE));

    assertThat(sum.medianSeconds()).hasValue(DurationBins.seconds(10));
    assertThat(sum.estimate()).hasValue(new FlowSum.Estimate(1590, 1510, 1718));
  }

  @Test
  void theBoundsAlwaysHoldAndTheRangeNineteenTimesInTwenty() {
    int held = 0;
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      FlowSum sum = new FlowSum(LegKind.TRIP);
      long truth = 0;
      for (int day = 0; day <= seed % 7; day++) {
        int legs = random.nextInt(day == 0 ? 300 : 0, 600);
        int stored = legs - RULES.heldBack(LegKind.TRIP).at(random.nextGaussian());
        truth += legs;
        if (stored >= RULES.leastStored()) {
          sum.add(RULES, row(stored, NONE));
        } else {
          sum.addBlanks(RULES, 1);
        }
      }
      assertThat(truth).as("seed %d", seed).isBetween(sum.count(), sum.max());
      FlowSum.Estimate estimate = sum.estimate().orElseThrow();
      held += estimate.low() <= truth && truth <= estimate.high() ? 1 : 0;
    }

    assertThat(held).isBetween(950, 999);
  }

  private static FlowRow row(int stored, int median) {
    return new FlowRow(FlowLevel.ZONE, 1, stored, median, NONE);
  }
}
