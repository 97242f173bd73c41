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
    assertThat(forecast.count(90)).isEqualTo(1000);
  }

  @Test
  void theErrorGrowsWithTimeAndWithTheChangeForeseen() {
    Forecast steady = forecast(epoch -> epoch == -30 ? 5000 : Double.NaN, epoch -> 5000);
    Forecast growing = forecast(epoch -> epoch == -30 ? 4000 : Double.NaN, epoch -> 5000);

    assertThat(steady.estimate(1).sd()).isGreaterThan(20).isLessThan(steady.estimate(90).sd());
    assertThat(growing.estimate(90).sd()).isGreaterThan(2 * steady.estimate(90).sd());
  }

  @Test
  void aChangeThatCouldBeChanceIsNotCarriedOn() {
    Forecast forecast = forecast(epoch -> epoch == -30 ? 970 : Double.NaN, epoch -> 1000);

    assertThat(forecast.count(90)).isCloseTo(1000, within(1.0));
    assertThat(forecast.earlierDays()).isZero();
  }

  @Test
  void aGrowingCrowdKeepsGrowingForAQuarterOfAnHour() {
    Forecast forecast = forecast(epoch -> epoch == -30 ? 4000 : Double.NaN, epoch -> 5000);

    assertThat(forecast.count(1)).isBetween(5000.0, 5100.0);
    assertThat(forecast.count(30)).isBetween(5900.0, 6200.0);
    assertThat(forecast.count(90)).isBetween(7500.0, 8100.0).isEqualTo(forecast.count(360));
  }

  @Test
  void aShrinkingCrowdStopsAtNobody() {
    Forecast forecast = forecast(epoch -> epoch == -30 ? 9000 : Double.NaN, epoch -> 1000);

    assertThat(forecast.count(90)).isZero();
  }

  @Test
  void aCrowdOnItsWayOutIsBelievedBeforeTheCountFalls() {
    Forecast forecast =
        forecast(epoch -> epoch == -30 ? 5000 : Double.NaN, epoch -> epoch < 90 ? 5000 : 2000);

    assertThat(forecast.count(90)).isBetween(2000.0, 2500.0);
  }

  @Test
  void anEarlierDayThatLookedLikeTodayForetellsWhatNoTrendShows() {
    Forecast forecast = forecast(yesterday(1000, 8000), epoch -> 1000);

    assertThat(forecast.earlierDays()).isOne();
    assertThat(forecast.count(60)).isCloseTo(8000, within(10.0));
  }

  @Test
  void anEarlierDayThatLookedDifferentHasNoSay() {
    assertThat(forecast(yesterday(3000, 8000), epoch -> 1000).count(60))
        .isCloseTo(1000, within(1.0));
  }

  @Test
  void aGapOnTheEarlierDayLeavesTheTrend() {
    assertThat(forecast(yesterday(1000, Double.NaN), epoch -> 1000).count(60)).isEqualTo(1000);
  }

  @Test
  void twoLikeDaysAreAveraged() {
    LongToDoubleFunction stored =
        epoch -> epoch == 60 - DAY ? 5000 : epoch == 60 - 7 * DAY ? 9000 : 1000;

    assertThat(forecast(stored, epoch -> 1000).count(60)).isCloseTo(7000, within(10.0));
  }

  @Test
  void anEmptyAreaStaysEmpty() {
    assertThat(forecast(epoch -> 0, epoch -> 0).count(90)).isZero();
  }

  /** Today has been steady at 1,000. */
  private static LongToDoubleFunction yesterday(double untilNow, double later) {
    return epoch ->
        epoch >= -30 ? 1000 : epoch > -DAY ? later : epoch > -2 * DAY ? untilNow : Double.NaN;
  }

  private static Forecast forecast(LongToDoubleFunction stored, LongToDoubleFunction straight) {
    double now = straight.applyAsDouble(0);
    return new Forecast(
        EPOCHS,
        0,
        new Approximation(now, 20),
        stored,
        epoch -> straight.applyAsDouble(epoch) - now);
  }
}
