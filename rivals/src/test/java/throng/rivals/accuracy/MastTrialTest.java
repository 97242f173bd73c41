package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import throng.city.City;
import throng.model.EpochTotals;
import throng.rivals.accuracy.MastTrial.Town;

class MastTrialTest {
  /** Evenly spaced masts are the worst, since their positions beat against the regions. */
  @Test
  void theRangeHoldsBetweenMastsUnderACarryOfFiveMinutes() {
    Samples<AccuracyMeasure> samples = new Samples<>();
    MastTrial trial = new MastTrial(new Population(City.HALVERN, 10_000, 11), 300_000);
    for (int town = 0; town < 5; town++) {
      trial.run(new Town(1000, 0, 1500, 0), samples);
    }

    for (int across : MastTrial.METRES_ACROSS) {
      String group = MastTrial.group(EpochTotals.CURRENT_ESTIMATOR, across);
      assertThat(AccuracyMeasure.ratio(samples, group)).isOne();
      assertThat(AccuracyMeasure.inRange(samples, group)).as(group).isGreaterThanOrEqualTo(90);
    }
    assertThat(medianError(samples, EpochTotals.CURRENT_ESTIMATOR))
        .isLessThan(medianError(samples, 2));
  }

  private static double medianError(Samples<AccuracyMeasure> samples, int estimator) {
    return samples.size(MastTrial.group(estimator, 1000), AccuracyMeasure.ERROR, 50);
  }
}
