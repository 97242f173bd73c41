package throng.index.prediction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/** The newest epoch is 0. Five minutes are 30 epochs, and a day is 8,640. */
class ForecastTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final int DAY = 8640;

  @Test
  void withoutTheStartOfTheTrendACrowdStaysAsItIs() {
    Forecast forecast = forecast(epoch -> Double.NaN, epoch -> 1000);

    assertThat(forecast.hasTrend()).isFalse();
    assertThat(forecast.estimate(90).value()).isEqualTo(1000);
  }

  @Test
  void theErrorGrowsWithTimeAndWithTheChangeForeseen() {
    Forecast steady = forecast(evenly(5000, 5000), epoch -> 5000);
    Forecast growing = forecast(evenly(4000, 5000), epoch -> 5000);

    assertThat(steady.estimate(1).above())
        .isGreaterThan(20 * Approximation.REACH)
        .isLessThan(steady.estimate(90).above());
    assertThat(growing.estimate(90).above()).isGreaterThan(2 * steady.estimate(90).above());
  }

  @Test
  void aChangeThatCouldBeChanceIsNotCarriedOn() {
    Forecast forecast = forecast(evenly(970, 1000), epoch -> 1000);

    assertThat(forecast.estimate(90).value()).isCloseTo(1000, within(1.0));
    assertThat(forecast.earlierDays()).isZero();
  }

  @Test
  void aGrowingCrowdKeepsGrowingForAQuarterOfAnHour() {
    Forecast forecast = forecast(evenly(4000, 5000), epoch -> 5000);

    assertThat(forecast.estimate(1).value()).isBetween(5000.0, 5100.0);
    assertThat(forecast.estimate(30).value()).isBetween(5900.0, 6100.0);
    assertThat(forecast.estimate(90).value())
        .isBetween(7500.0, 8000.0)
        .isEqualTo(forecast.estimate(360).value());
  }

  @Test
  void aShrinkingCrowdStopsAtNobody() {
    Forecast forecast = forecast(evenly(9000, 1000), epoch -> 1000);

    assertThat(forecast.estimate(90).value()).isZero();
  }

  @Test
  void aCrowdOnItsWayOutIsBelievedBeforeTheCountFalls() {
    Forecast forecast = forecast(evenly(5000, 5000), epoch -> epoch < 90 ? 5000 : 2000);

    assertThat(forecast.estimate(90).value()).isBetween(2500.0, 3000.0);
  }

  @Test
  void anEarlierDayThatLookedLikeTodayForetellsWhatNoTrendShows() {
    Forecast forecast = forecast(yesterday(1000, 8000), epoch -> 1000);

    assertThat(forecast.earlierDays()).isOne();
    assertThat(forecast.estimate(60).value()).isCloseTo(8000, within(10.0));
  }

  @Test
  void anEarlierDayThatLookedDifferentHasNoSay() {
    assertThat(forecast(yesterday(3000, 8000), epoch -> 1000).estimate(60).value())
        .isCloseTo(1000, within(1.0));
  }

  @Test
  void aGapOnTheEarlierDayLeavesTheTrend() {
    assertThat(forecast(yesterday(1000, Double.NaN), epoch -> 1000).estimate(60).value())
        .isEqualTo(1000);
  }

  @Test
  void twoLikeDaysAreAveraged() {
    LongToDoubleFunction stored =
        epoch ->
            epoch > -2 * DAY
                ? yesterday(1000, 5000).applyAsDouble(epoch)
                : yesterday(1000, 9000).applyAsDouble(epoch + 6 * DAY);

    assertThat(forecast(stored, epoch -> 1000).estimate(60).value()).isCloseTo(7000, within(10.0));
  }

  @Test
  void anEmptyAreaStaysEmpty() {
    assertThat(forecast(epoch -> 0, epoch -> 0).estimate(90).value()).isZero();
  }

  @Test
  void aStepIsNoTrendAndMayBeUndone() {
    for (int step = -29; step <= 0; step++) {
      int from = step;
      Forecast forecast =
          forecast(epoch -> epoch < -30 ? Double.NaN : epoch < from ? 300 : 1300, epoch -> 1300);

      assertThat(forecast.estimate(90).value()).isCloseTo(1300, within(1.0));
      assertThat(forecast.estimate(90).low()).isLessThan(310);
    }
  }

  @Test
  void aStepOnAnEarlierDayOnlyWidensTheRange() {
    Approximation later =
        forecast(
                epoch -> epoch > 20 - DAY && epoch < -30 ? 0 : epoch > -2 * DAY ? 3000 : Double.NaN,
                epoch -> 3000)
            .estimate(60);

    assertThat(later.value()).isCloseTo(3000, within(1.0));
    assertThat(later.low()).isLessThan(10);
  }

  @Test
  void aCrowdThatStraightLinesTakeThroughMayStay() {
    Approximation later =
        forecast(evenly(600, 600), epoch -> epoch == 30 ? 8600 : 600).estimate(60);

    assertThat(later.value()).isCloseTo(600, within(1.0));
    assertThat(later.high()).isGreaterThan(8600);
  }

  /** Five minutes after the whistle, one fan in twenty is about to be out, and half will be. */
  @Test
  void theFirstToLeaveMayBeFollowedByMany() {
    Forecast forecast = forecast(evenly(6250, 6210), epoch -> 6210 - Math.min(450, 10.5 * epoch));

    assertThat(forecast.estimate(90).low()).isLessThan(3100);
  }

  /** The last five minutes, and nothing before them. */
  private static LongToDoubleFunction evenly(double before, double now) {
    return epoch -> epoch < -30 ? Double.NaN : now + (now - before) * epoch / 30;
  }

  /** Today has been steady at 1,000. Yesterday's change took ten minutes, ever faster. */
  private static LongToDoubleFunction yesterday(double untilNow, double later) {
    return epoch ->
        epoch >= -30
            ? 1000
            : epoch > -DAY
                ? untilNow * Math.pow(later / untilNow, Math.min(1, (epoch + DAY) / 60.0))
                : epoch > -2 * DAY ? untilNow : Double.NaN;
  }

  private static Forecast forecast(LongToDoubleFunction stored, LongToDoubleFunction straight) {
    double now = straight.applyAsDouble(0);
    return new Forecast(
        Approximation.normal(now, 20),
        stored,
        now,
        0,
        new StraightLines(EPOCHS, 0, now, 1e6, straight),
        361);
  }
}
