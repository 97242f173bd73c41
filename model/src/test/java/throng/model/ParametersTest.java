package throng.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParametersTest {
  private static final Bounds HALVERN = new Bounds(9.62, 44.73, 10.38, 45.27);

  @Test
  void everyProblemIsNamedAtOnce() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new Parameters(
                    HALVERN, 1, 100, 300, List.of(5.0, 1.0), 7000, -1, 0, ClockSource.WALL))
        .withMessageContainingAll(
            "k must", "max-cell must", "speeds must", "epoch must", "grace must", "retention must");
  }

  @ParameterizedTest
  @CsvSource({
    "179, 0, -179, 1, antimeridian",
    "0, 84, 1, 90, pole",
    "NaN, 0, 1, 1, west < east",
    "0, 0, 0.0001, 1, at least min-cell",
    "0, 0, 80, 80, raise max-cell",
    "-100, 0, 100, 1, degrees across"
  })
  void unusableServiceAreaIsRefused(
      double west, double south, double east, double north, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> Parameters.defaults(new Bounds(west, south, east, north), ClockSource.WALL))
        .withMessageContaining(cause);
  }

  @Test
  void everyInstantIsInOneEpochAndSlot() {
    Epochs epochs = Parameters.defaults(HALVERN, ClockSource.WALL).epochs();
    Seeds.check(
        1000,
        random -> {
          long instant = random.nextLong(-1L << 42, 1L << 42);
          long epoch = epochs.at(instant);
          assertThat(instant).isBetween(epochs.startMillis(epoch), epochs.endMillis(epoch) - 1);
          assertThat(epochs.slot(epoch)).isEqualTo(Math.floorDiv(instant, Epochs.SLOT_MILLIS));
        });
  }

  @Test
  void lengthsOfTimeRoundTrip() {
    assertThat(Durations.parse("0")).isZero();
    assertThat(Durations.parse("1h30m")).hasMinutes(90);
    assertThatIllegalArgumentException().isThrownBy(() -> Durations.parse("10"));
    assertThatIllegalArgumentException().isThrownBy(() -> Durations.parse("6M"));
    Seeds.check(
        1000,
        random -> {
          long millis = random.nextLong(1L << random.nextInt(40));
          assertThat(Durations.parse(Durations.text(millis))).hasMillis(millis);
        });
  }
}
