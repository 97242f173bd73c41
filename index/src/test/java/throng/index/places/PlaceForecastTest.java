package throng.index.places;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Maps;
import com.google.common.collect.RangeSet;
import com.google.common.primitives.ImmutableIntArray;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;
import throng.index.counts.Approximation;
import throng.index.geometry.Figure;
import throng.index.prediction.StraightLines;
import throng.model.Epochs;
import throng.model.PlaceBlock;

/** Epochs are counted from the newest, which is at noon. */
class PlaceForecastTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final int DAY = 8640;
  private static final long NEWEST = 20_000L * DAY + DAY / 2;

  @Test
  void aCrowdThatHasBegunToLeaveGoesOnLeaving() {
    PlaceForecast forecast = after(200, at -> 6000 - 50 * Math.max(0, at + 6));

    assertThat(present(forecast, 30)).isCloseTo(4200, withinPercentage(3));
    assertThat(present(forecast, 90)).isCloseTo(1200, withinPercentage(20));
  }

  @Test
  void aCrowdThatHasStoppedGrowingStays() {
    PlaceForecast forecast = after(200, at -> 20_000 + 50 * Math.min(0, at + 6));

    assertThat(present(forecast, 90)).isCloseTo(20_000, withinPercentage(1));
  }

  @Test
  void aTrainIsNoTrend() {
    PlaceForecast forecast = after(200, at -> 3000 + 150 * Math.sin(at * Math.PI / 15));

    assertThat(present(forecast, 90)).isCloseTo(3000, withinPercentage(3));
  }

  @Test
  void aRushHourUnderTheTrainsMayGoOnBuilding() {
    LongToDoubleFunction rush = at -> 1800 + 5 * at + 60 * Math.cos(at * Math.PI / 15 + 1.5);

    assertThat(after(150, rush).estimate(NEWEST + 90).high()).isGreaterThan(rush.applyAsDouble(90));
  }

  @Test
  void yesterdayCountsOnlyIfItWasLikeToday() {
    LongToDoubleFunction yesterday = at -> Math.max(1000, 5000 - 200 * Math.max(0, at + DAY));

    assertThat(present(after(2 * DAY, at -> at < -500 ? yesterday.applyAsDouble(at) : 5000), 30))
        .isCloseTo(1000, withinPercentage(10));
    assertThat(present(after(2 * DAY, at -> at < -500 ? yesterday.applyAsDouble(at) : 2500), 30))
        .isCloseTo(2500, withinPercentage(2));
  }

  @Test
  void oneEpochIsEnough() {
    assertThat(present(after(0, at -> 800), 90)).isCloseTo(800, withinPercentage(2));
  }

  @Test
  void visitorsArriveAsTheyLatelyHave() {
    assertThat(after(200, at -> 800).arrivals(90).value()).isCloseTo(90 * 10, withinPercentage(2));
  }

  private static double present(PlaceForecast forecast, int ahead) {
    return forecast.estimate(NEWEST + ahead).value();
  }

  /** With ten visits an epoch, and only the epochs that the forecast says it reads. */
  private static PlaceForecast after(int epochs, LongToDoubleFunction present) {
    SplittableRandom random = new SplittableRandom(1);
    NavigableMap<Long, PlaceSample> samples = new TreeMap<>();
    for (long epoch = NEWEST - epochs; epoch <= NEWEST; epoch++) {
      int left = (int) (present.applyAsDouble(epoch - NEWEST) - 66 + 5 * random.nextGaussian());
      PlaceBlock.Entry entry =
          new PlaceBlock.Entry(
              1, 1, left < 20 ? 0 : left, (int) (epoch % DAY * 10), ImmutableIntArray.of());
      samples.put(epoch, new PlaceSample(epoch, 0, entry, 20, 1, 1));
    }
    RangeSet<Long> reads = PlaceForecast.reads(EPOCHS, 0, NEWEST, NEWEST + 91);
    PlaceAnswers stored =
        new PlaceAnswers(
            EPOCHS,
            PlaceHistory.of(new TreeMap<>(Maps.filterKeys(samples, reads::contains))),
            new PlaceErrors(new Figure(1000, 60_000), 0));
    PlaceSample newest = requireNonNull(samples.get(NEWEST));
    Approximation now = stored.present(newest).estimate();
    return new PlaceForecast(
        new SettledHistory(stored, epoch -> 1, NEWEST, NEWEST + 91),
        newest,
        now,
        new StraightLines(EPOCHS, NEWEST, now.value(), 1e6, epoch -> 0),
        NEWEST + 91);
  }
}
