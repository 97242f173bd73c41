package throng.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import throng.model.Epochs;

/** Surveys generated recordings. {@code -Dseeds=N} tries more, and {@code -Dseed=N} others. */
class SurveyTest extends Recordings {
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 8);
  private static final double[] ERRORS = {3, 8, 15, 45, 120, 600, 3600, 86_400, 3.2e7, 6.2e8};

  /** The mean seconds between a phone's reports, and for which it keeps its name. */
  enum Habit {
    EAGER(2, 1e9),
    STEADY(10, 1e9),
    MINUTELY(60, 1e9),
    SELDOM(240, 1e9),
    EVENTS(90, 1e9),
    TRIPS(10, 120),
    NAMELESS(30, 0);

    final double step;
    final double stay;

    Habit(double step, double stay) {
      this.step = step;
      this.stay = stay;
    }

    double gap(SplittableRandom random) {
      return step * (this == EVENTS ? random.nextExponential() : random.nextDouble(0.8, 1.2));
    }
  }

  private Survey survey = newSurvey();

  @ParameterizedTest
  @EnumSource
  void twoWrongClocksInAHundredChangeNeitherEnd(Habit habit) {
    List<String> wrong = new ArrayList<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int phones = (int) habit.step * random.nextInt(30, 500);
      int epochs = random.nextInt(6, 120);
      int oneIn = seed % 2 == 0 ? 50 : random.nextInt(50, 1000);
      List<DoubleUnaryOperator> clocks = new ArrayList<>();
      for (int kinds = random.nextInt(1, 5); kinds > 0; kinds--) {
        clocks.add(wrongClock(random, 10.0 * epochs));
      }
      survey = newSurvey();
      record(
          random,
          habit,
          phones,
          0,
          10 * epochs,
          phone -> (phone + 1) % oneIn == 0 ? clocks.get(phone / oneIn % clocks.size()) : at -> at);
      try {
        Span span = survey.span(seed % 3 == 0 ? NOW : Epochs.NONE);
        if (!span.equals(new Span(NOW, NOW + epochs - 1))) {
          wrong.add(
              "seed %d: %d to %d of %d"
                  .formatted(seed, span.first() - NOW, span.last() - NOW + 1, epochs));
        }
      } catch (TimeInDoubt e) {
        wrong.add("seed " + seed + ": " + e.getMessage());
      }
    }
    assertThat(wrong).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"STEADY, 3600", "STEADY, -3600", "TRIPS, 180", "TRIPS, -180", "MINUTELY, 600"})
  void aFifthOfTheClocksPutTimeInDoubtAndTheAdviceHasTheTrueEnds(Habit habit, int error) {
    record(
        new SplittableRandom(1),
        habit,
        2000,
        0,
        600,
        phone -> at -> at + (phone % 5 == 0 ? error : 0));

    TimeInDoubt doubt = catchThrowableOfType(TimeInDoubt.class, () -> survey.span(Epochs.NONE));

    assertThat(doubt.advice(List.of("feed", "my day.csv"), new FeedOptions(), PARAMETERS.epochs()))
        .contains(error > 0 ? "fast clocks" : "slow clocks")
        .contains(
            "wrong, run: throng feed 'my day.csv' --from 2027-01-05T17:00:00Z --to 2027-01-05T17:10:00Z");
  }

  @Test
  void aStadiumDoesNotMakeStraysOfItsFewNeighbours() throws TimeInDoubt {
    SplittableRandom random = new SplittableRandom(1);
    IntFunction<DoubleUnaryOperator> clocks = phone -> at -> at + (phone % 50 == 0 ? 3600 : 0);
    record(random, Habit.STEADY, 200, 0, 1800, clocks);
    record(random, Habit.STEADY, 20_000, 600, 900, clocks);

    assertThat(survey.span(Epochs.NONE)).isEqualTo(new Span(NOW, NOW + 179));
  }

  private static DoubleUnaryOperator wrongClock(SplittableRandom random, double seconds) {
    double error = ERRORS[random.nextInt(ERRORS.length)] * (random.nextBoolean() ? 1 : -1);
    double jump = random.nextDouble(seconds);
    return switch (random.nextInt(6)) {
      case 0 -> at -> error;
      case 1 -> at -> at + (at > jump ? error : 0);
      case 2 -> at -> at + (at < jump ? error : 0);
      default -> at -> at + error;
    };
  }

  private void record(
      SplittableRandom random,
      Habit habit,
      int phones,
      int from,
      int to,
      IntFunction<DoubleUnaryOperator> clocks) {
    for (int phone = 0; phone < phones; phone++) {
      long name = random.nextLong();
      DoubleUnaryOperator clock = clocks.apply(phone);
      double at = from - random.nextDouble(3, 6) * habit.step;
      while (at < from) {
        at += habit.gap(random);
      }
      for (; at < to; at += habit.gap(random)) {
        name = random.nextDouble() * habit.stay < habit.step ? random.nextLong() : name;
        long millis = NOW * 10_000 + (long) (1000 * clock.applyAsDouble(at));
        survey.add(new Row(0, name, millis, true, 45, 10, 0, 0));
      }
    }
  }

  private static Survey newSurvey() {
    return new Survey(
        PARAMETERS, PARAMETERS.initialRules(), new Survey.Stated(false, false), NOW * 10_000);
  }
}
