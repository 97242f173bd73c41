package throng.index.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import throng.model.Epochs;

class UsualLevelTest {
  private static final Epochs EPOCHS = new Epochs(10_000);
  private static final ZoneId ROME = ZoneId.of("Europe/Rome");
  private static final int HOUR = 360;
  private static final int WEEK = 7 * 24 * HOUR;
  private static final long NOON = epoch("2027-02-02T11:00:00Z");

  /** Rome's clocks change on 28 March and 31 October. */
  @CartesianTest
  void itIsThatOfTheSameLocalWeekdayAndTime(
      @Values(strings = {"2027-02-02T11:02:10Z", "2027-03-30T07:58:00Z", "2027-11-09T17:00:00Z"})
          String time,
      @Values(booleans = {false, true}) boolean byMarks) {
    long epoch = epoch(time);

    assertThat(mean(byMarks, epoch, epoch + 1, UsualLevelTest::weekly))
        .isCloseTo(weekly(epoch), within(0.5));
    assertThat(mean(byMarks, epoch, epoch + HOUR, UsualLevelTest::weekly))
        .isCloseTo(weekly(epoch + HOUR / 2), within(0.5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneMatchDoesNotMoveIt(boolean byMarks) {
    assertThat(mean(byMarks, NOON, NOON + HOUR, epoch -> epoch >= NOON - WEEK ? 40_000 : 900))
        .isCloseTo(900, within(0.01));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWeekIsEnoughButOnlyIfItHasTheWholeStep(boolean byMarks) {
    LongToDoubleFunction young = epoch -> epoch >= NOON - WEEK ? 900 : Double.NaN;

    assertThat(mean(byMarks, NOON, NOON + HOUR, young)).isCloseTo(900, within(0.01));
    assertThat(mean(byMarks, NOON - HOUR, NOON + HOUR, young)).isNaN();
  }

  /** From only the epochs that it says it reads. */
  private static double mean(boolean byMarks, long first, long end, LongToDoubleFunction people) {
    UsualLevel usual = new UsualLevel(EPOCHS, ROME, byMarks);
    return usual.mean(
        first,
        end,
        epoch ->
            usual.slotsSampled(first, end).stream()
                    .anyMatch(slots -> slots.contains(EPOCHS.slot(epoch)))
                ? people.applyAsDouble(epoch)
                : Double.NaN);
  }

  /** The minutes since the local week began. */
  private static double weekly(long epoch) {
    ZonedDateTime local = EPOCHS.start(epoch).atZone(ROME);
    return 1440 * (local.getDayOfWeek().getValue() - 1)
        + local.toLocalTime().toSecondOfDay() / 60.0;
  }

  private static long epoch(String time) {
    return EPOCHS.at(Instant.parse(time).toEpochMilli());
  }
}
