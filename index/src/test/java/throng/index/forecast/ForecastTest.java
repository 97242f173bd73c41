package throng.index.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.base.Preconditions;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/** Epochs count from the newest, which is at noon. Five minutes are 30, and a day is 8,640. */
class ForecastTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final int DAY = 8640;
  private static final long NEWEST = 20_000L * DAY + DAY / 2;

  @Test
  void oneEpochIsEnough() {
    assertThat(later(90, at -> at < 0 ? Double.NaN : 1000).value()).isCloseTo(1000, within(0.1));
  }

  /** It grew by 80 in the first third of five minutes, and by 520 in the rest. */
  @Test
  void moreArrivalsDoNotLowerTheForecast() {
    LongToDoubleFunction growing = at -> Math.max(1000, Math.max(1240 + 8 * at, 1600 + 26 * at));

    assertThat(later(90, at -> at == 0 ? 1900 : growing.applyAsDouble(at)).value())
        .isGreaterThanOrEqualTo(later(90, growing).value());
  }

  /** Yesterday it had 110 now, and 750 a quarter of an hour later. */
  @ParameterizedTest
  @ValueSource(ints = {110, 150, 190, 220})
  void aCrowdThatIsALittleAheadOfYesterdaysIsStillExpected(int now) {
    LongToDoubleFunction filling = at -> Math.max(43, Math.min(750, 110 + at * 640 / 90.0));

    assertThat(
            later(
                    90,
                    at ->
                        at == 0
                            ? now
                            : at < -DAY - 720
                                ? Double.NaN
                                : filling.applyAsDouble(at < -DAY / 2 ? at + DAY : at))
                .value())
        .isGreaterThan(700);
  }

  /** Yesterday's crowd left alike, but its counts end so many epochs after this time of day. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60})
  void aCrowdGoesOnLeavingWhereItsEarlierDayHasNoCounts(int end) {
    LongToDoubleFunction leaving = at -> Math.min(9000, Math.max(0, 5000 - 40 * at));
    LongToDoubleFunction people =
        at ->
            at < -DAY - 720 || (at > -DAY + end && at < -720)
                ? Double.NaN
                : leaving.applyAsDouble(at < -DAY / 2 ? at + DAY : at);

    for (int newest : new int[] {0, 1, 15, 29}) {
      Forecast forecast = forecast(newest, people, at -> 0);
      for (int at = newest + 30; at <= newest + 90; at += 30) {
        Approximation later = forecast.estimate(NEWEST + at);
        assertThat(leaving.applyAsDouble(at))
            .as("at %d, from %d", at, newest)
            .isBetween(later.low(), later.high())
            .isCloseTo(later.value(), within(700.0));
      }
    }
  }

  /** Only yesterday shows the crowd that is to come. Its counts end ten minutes after noon. */
  @Test
  void anEarlierDaysLastCountServesUntilItsTime() {
    LongToDoubleFunction filling = at -> at > 45 ? 3000 : Math.abs(at) < 15 ? 300 : 1000;
    LongToDoubleFunction people =
        at ->
            at < -DAY - 720 || (at < -720 && (at > -DAY + 60 || at % 30 != 0))
                ? Double.NaN
                : filling.applyAsDouble(at < -DAY / 2 ? at + DAY : at);

    assertThat(forecast(1, people, at -> 0).estimate(NEWEST + 60).value())
        .isCloseTo(3000, withinPercentage(10));
  }

  /**
   * After yesterday's match it was blank now, and had 570 when its counts ended, ten minutes later.
   */
  @ParameterizedTest
  @ValueSource(ints = {46, 110})
  void aBlankThatFlickersDoesNotLoseTheCrowdToCome(int now) {
    LongToDoubleFunction filling = at -> Math.max(46, 46 + at * 524 / 60.0);
    LongToDoubleFunction people =
        at ->
            at == 1
                ? now
                : at < -DAY - 720 || (at < -720 && (at > -DAY + 60 || at % 30 != 0))
                    ? Double.NaN
                    : filling.applyAsDouble(at < -DAY / 2 ? at + DAY : at);

    List<Event> matches =
        LongStream.of(NEWEST - DAY, NEWEST)
            .mapToObj(noon -> new Event(EPOCHS.start(noon - 720), EPOCHS.start(noon - 60)))
            .toList();
    Precedents match = Precedents.events(EPOCHS.start(NEWEST), matches).orElseThrow();

    assertThat(forecast(1, match, people, at -> 0).estimate(NEWEST + 60).value())
        .isGreaterThan(500);
  }

  @Test
  @ExpectedToFail("api-19: a count that shows early lowers the forecast of the crowd to come")
  void norDoesOneThatShowsALittleMore() {
    aBlankThatFlickersDoesNotLoseTheCrowdToCome(140);
  }

  @Test
  void anEmptyAreaStaysEmpty() {
    assertThat(later(90, at -> 0).value()).isZero();
  }

  @Test
  void theErrorGrowsWithTimeAndWithTheChangeForeseen() {
    Approximation steady = later(90, evenly(5000, 5000));

    assertThat(later(1, evenly(5000, 5000)).above()).isGreaterThan(32).isLessThan(steady.above());
    assertThat(later(90, evenly(4000, 5000)).above()).isGreaterThan(2 * steady.above());
  }

  @Test
  void aChangeThatCouldBeChanceIsNotCarriedOn() {
    assertThat(later(90, evenly(970, 1000)).value()).isCloseTo(1000, within(1.0));
  }

  @Test
  void aGrowingCrowdKeepsGrowingForAQuarterOfAnHour() {
    LongToDoubleFunction growing = evenly(4000, 5000);

    assertThat(later(1, growing).value()).isBetween(5000.0, 5100.0);
    assertThat(later(30, growing).value()).isBetween(5900.0, 6100.0);
    assertThat(later(90, growing).value())
        .isBetween(7500.0, 8000.0)
        .isCloseTo(later(360, growing).value(), within(0.1));
  }

  @Test
  void aShrinkingCrowdStopsAtNobody() {
    assertThat(later(90, evenly(9000, 1000)).value()).isZero();
  }

  /** It sat still for an hour, and loses 50 an epoch. */
  @ParameterizedTest
  @ValueSource(ints = {6, 12, 18, 24, 30, 60})
  void aCrowdThatHasBegunToLeaveGoesOnAtThatPace(int epochsAgo) {
    LongToDoubleFunction leaving =
        at -> at < -360 ? Double.NaN : 6000 - 50 * Math.max(0, at + epochsAgo);

    assertThat(later(30, leaving).value()).isCloseTo(leaving.applyAsDouble(30), within(150.0));
  }

  /** A train unloaded two minutes ago, and its riders are walking out. */
  @Test
  void aFallThatOnlyUndoesARiseIsNotCarriedOn() {
    LongToDoubleFunction hall = at -> at < -360 ? Double.NaN : at < -12 ? 3000 : 3100 - 100 * at;

    assertThat(later(90, hall).value()).isBetween(2900.0, 3200.0);
  }

  /**
   * The cells' estimate of a crowd that grows by 250 in five minutes is off by 40 in each epoch.
   */
  @Test
  void theRangeHoldsGrowthThatChanceMakesUneven() {
    long held =
        IntStream.range(0, 100)
            .mapToObj(seed -> new SplittableRandom(seed))
            .map(random -> DoubleStream.generate(random::nextGaussian).limit(31).toArray())
            .map(
                error ->
                    later(
                        90,
                        at ->
                            at < -30 ? Double.NaN : 900 + at * 250 / 30.0 + 40 * error[(int) -at]))
            .filter(later -> later.high() >= 900 + 3 * 250)
            .count();

    assertThat(held).isGreaterThanOrEqualTo(85);
  }

  @Test
  void aCrowdThatGrowsSteadilyIsNotExpectedToShrinkAsFast() {
    LongToDoubleFunction filling = at -> at < -360 ? Double.NaN : Math.pow(100 + at / 4.0, 2);

    assertThat(later(30, filling).low()).isBetween(9000.0, 10_000.0);
  }

  @Test
  void aCrowdOnItsWayOutIsBelievedBeforeTheCountFalls() {
    Forecast forecast = forecast(evenly(5000, 5000), at -> at < 90 ? 5000 : 2000);

    assertThat(forecast.estimate(NEWEST + 90).value()).isBetween(2500.0, 3000.0);
  }

  @Test
  void aCrowdThatHasStoppedGrowingStays() {
    assertThat(later(90, at -> at < -200 ? Double.NaN : 20_000 + 50 * Math.min(0, at + 6)).value())
        .isCloseTo(20_000, withinPercentage(1));
  }

  @Test
  void aStepIsNoTrendAndMayBeUndone() {
    for (int step = -29; step <= 0; step++) {
      int from = step;
      Approximation later = later(90, at -> at < -30 ? Double.NaN : at < from ? 300 : 1300);

      assertThat(later.value()).isCloseTo(1300, within(1.0));
      assertThat(later.low()).isLessThan(310);
    }
  }

  @Test
  void aRushHourUnderTheTrainsMayGoOnBuilding() {
    LongToDoubleFunction rush = at -> 1800 + 5 * at + 60 * Math.cos(at * Math.PI / 15 + 1.5);

    assertThat(later(90, at -> at < -150 ? Double.NaN : rush.applyAsDouble(at)).high())
        .isGreaterThan(rush.applyAsDouble(90));
  }

  /** It has gone up and down by 600 every five minutes, for two hours. */
  @Test
  void aRiseThatIsUsualForARoughAreaIsNoTrend() {
    LongToDoubleFunction zigzag = at -> at < -720 ? Double.NaN : 1000 + 20 * Math.abs(30 + at % 60);

    assertThat(later(90, zigzag).value()).isCloseTo(1600, withinPercentage(1));
  }

  @Test
  void aCrowdThatStraightLinesTakeThroughMayStay() {
    Approximation later =
        forecast(evenly(600, 600), at -> at == 30 ? 8600 : 600).estimate(NEWEST + 60);

    assertThat(later.value()).isCloseTo(600, within(1.0));
    assertThat(later.high()).isGreaterThan(8600);
  }

  @Test
  void anEarlierDayThatLookedLikeTodayForetellsWhatNoTrendShows() {
    Approximation later = later(90, yesterday(1000, 8000));

    assertThat(later.value()).isCloseTo(8000, within(10.0));
    assertThat(later.low()).as("one day may be a one-off").isLessThanOrEqualTo(1000.1);
  }

  @Test
  void oneEarlierDayDoesNotShowHowLargeTheCrowdCanBe() {
    assertThat(later(90, yesterday(1000, 8000)).high()).isGreaterThan(1.3 * 8000);
  }

  @Test
  void anEarlierDayThatLookedDifferentHasNoSay() {
    assertThat(later(60, yesterday(3000, 8000)).value()).isCloseTo(1000, withinPercentage(3));
  }

  @Test
  void aGapOnTheEarlierDayLeavesTheSameAsNow() {
    assertThat(later(60, yesterday(1000, Double.NaN)).value()).isCloseTo(1000, within(0.1));
  }

  /** Every seventh day, 4,000 come between noon and half past. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aWeeklyMarketIsExpectedOnItsOwnDay(int daysSinceMarket) {
    LongToDoubleFunction market =
        at -> {
          long sinceNoon = Math.floorMod(at + (long) daysSinceMarket * DAY, 7 * DAY);
          return 1000 + (sinceNoon < 1000 ? 4000 * Math.min(1, sinceNoon / 180.0) : 0);
        };

    assertThat(later(360, noisy(market, 20, 1)).value())
        .isCloseTo(market.applyAsDouble(360), withinPercentage(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 300})
  void theRangeIsAsWideAsTheAreasOwnErrors(int sd) {
    List<Approximation> errors =
        IntStream.range(0, 100)
            .mapToObj(seed -> noisy(at -> 3000, sd, seed))
            .map(people -> later(90, people).plusAlike(miss(people.applyAsDouble(90))))
            .toList();

    assertThat(errors.stream().filter(error -> error.low() <= 0 && 0 <= error.high()).count())
        .isBetween(84L, 97L);
    assertThat(errors.stream().mapToDouble(error -> error.high() - error.low()).average().orElse(0))
        .isCloseTo(2 * Approximation.REACH * sd, withinPercentage(25));
  }

  @Test
  void aCrowdThatNoEarlierDayHadFollowsItsOwnTrend() {
    LongToDoubleFunction quiet = noisy(at -> 500, 15, 1);

    assertThat(later(90, at -> quiet.applyAsDouble(at) + 50 * Math.max(0, at + 120)).value())
        .isCloseTo(11_000, withinPercentage(10));
  }

  /** It had 150 half an hour ago, has 300, and grows ever faster. */
  @Test
  void theRangeHoldsAFirstFillGoingOnForAnHour() {
    LongToDoubleFunction filling =
        at -> at < -720 ? Double.NaN : Math.max(150, 300 * Math.pow(2, at / 180.0));

    assertThat(later(360, filling).high()).isBetween(1200.0, 2400.0);
  }

  @Test
  void aStepIsNoFill() {
    assertThat(later(360, at -> at < -720 ? Double.NaN : at < -45 ? 300 : 1200).high())
        .isLessThan(3500);
  }

  /** Two of 84 days had a match, both on this weekday. Nobody has declared them. */
  @Test
  void theRangeHoldsACrowdThatFollowedAFewLikeMoments() {
    LongToDoubleFunction fortnightly =
        at -> {
          long day = Math.floorDiv(at, DAY);
          long since = Math.floorMod(at, DAY);
          return 300 + ((day == -14 || day == -28) && since > 300 && since < 1000 ? 3000 : 0);
        };

    Approximation then = later(360, fortnightly);

    assertThat(then.value()).isLessThan(600);
    assertThat(then.high()).isGreaterThan(3200);
  }

  /** A blank place's estimate is 43, and so it has been an hour from now on every day. */
  @Test
  void aPlaceThatWillBeBlankMayBeEmpty() {
    assertThat(later(360, at -> Math.floorMod(at - 180, DAY) > DAY / 2 ? 500 : 43).low()).isZero();
  }

  private static Approximation miss(double truth) {
    return new Approximation(-truth, 0, 0);
  }

  /** The last five minutes, and nothing before them. */
  private static LongToDoubleFunction evenly(double before, double now) {
    return at -> at < -30 ? Double.NaN : now + (now - before) * at / 30;
  }

  /** Today has been steady at 1,000. Yesterday's change took ten minutes, ever faster. */
  private static LongToDoubleFunction yesterday(double untilNow, double later) {
    return at ->
        at >= -30
            ? 1000
            : at > -DAY / 2 || at < -3 * DAY / 2
                ? Double.NaN
                : at > -DAY
                    ? untilNow * Math.pow(later / untilNow, Math.min(1, (at + DAY) / 60.0))
                    : untilNow;
  }

  /** Each slot's start has an error of its own, and the count runs straight between them. */
  private static LongToDoubleFunction noisy(LongToDoubleFunction usual, double sd, long seed) {
    LongToDoubleFunction error =
        slot -> new SplittableRandom(new SplittableRandom(slot).nextLong() + seed).nextGaussian();
    return at -> {
      long slot = Math.floorDiv(at, 30);
      double share = Math.floorMod(at, 30) / 30.0;
      return usual.applyAsDouble(at)
          + sd * Rows.between(error.applyAsDouble(slot), error.applyAsDouble(slot + 1), share);
    };
  }

  private static Approximation later(int ahead, LongToDoubleFunction people) {
    return forecast(people, at -> 0).estimate(NEWEST + ahead);
  }

  private static Forecast forecast(LongToDoubleFunction people, LongToDoubleFunction straight) {
    return forecast(0, people, straight);
  }

  private static Forecast forecast(
      int newest, LongToDoubleFunction people, LongToDoubleFunction straight) {
    Precedents days = Precedents.days(EPOCHS.start(NEWEST), ZoneOffset.UTC, Precedents.ALL_DAYS);
    return forecast(newest, days, people, straight);
  }

  private static Forecast forecast(
      int newest, Precedents days, LongToDoubleFunction people, LongToDoubleFunction straight) {
    double now = people.applyAsDouble(newest);
    LongToDoubleFunction stored =
        epoch -> {
          Preconditions.checkArgument(epoch < NEWEST + newest, "only the past is read");
          return people.applyAsDouble(epoch - NEWEST);
        };
    return new Forecast(
        new Today(EPOCHS, NEWEST + newest, Approximation.normal(now, 20), stored),
        Experience.learn(EPOCHS, EPOCHS.start(NEWEST), days, stored, 115),
        new Vectors(
            EPOCHS,
            NEWEST + newest,
            now,
            epoch -> straight.applyAsDouble(epoch - NEWEST),
            Vectors.Counted.BY_CELLS),
        LeavingCrowds.NONE,
        1e6);
  }
}
