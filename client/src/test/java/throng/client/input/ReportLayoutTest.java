package throng.client.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.ReportLayout.Doubt;

class ReportLayoutTest {
  @ParameterizedTest
  @CsvSource({
    "Speed (km/h), SPEED, 36, 10",
    "speedKmh, SPEED, 36, 10",
    "SPEED_MPH, SPEED, 10, 4.4704",
    "velocity [m/s], SPEED, 3, 3",
    "speed_kn, SPEED, 36, 18.52",
    "course, HEADING, 90, 90",
    "Bearing (°), HEADING, 90, 90",
    "heading_rad, HEADING, 3.14159265, 180",
    "heading_rad, HEADING, -1, -1",
    "horizontalAccuracy, ACCURACY, 5, 5",
    "accuracy (ft), ACCURACY, 100, 30.48",
    "Latitude (deg), LAT, 45, 45"
  })
  void aUsualNameIsReadWithItsUnit(String name, ReportField field, double given, double meant) {
    ReportLayout layout = new ReportLayout(List.of("battery", name), Choices.NONE);
    assertThat(layout.doubts()).isEmpty();
    assertThat(layout.index(field)).isOne();
    assertThat(layout.convert(field, given)).isCloseTo(meant, within(1e-6));
    assertThat(layout.unused()).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({
    "verticalAccuracy",
    "speed_accuracy",
    "altitude error",
    "error_code",
    "account",
    "acc_x",
    "vAcc"
  })
  void anotherQuantitysAccuracyIsOnlyUnused(String name) {
    ReportLayout layout = new ReportLayout(List.of(name, "speed"), Choices.NONE);
    assertThat(layout.doubts()).isEmpty();
    assertThat(layout.unused()).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({
    "vel, SPEED",
    "SOG, SPEED",
    "vx, SPEED",
    "direction, HEADING",
    "trueHeading, HEADING",
    "locationHorizontalAccuracy(m), ACCURACY",
    "fix_uncertainty, ACCURACY",
    "acc, ACCURACY",
    "posacc, ACCURACY",
    "accuracy_at_fix_time, ACCURACY",
    "realtime_accuracy, ACCURACY",
    "converted_accuracy, ACCURACY",
    "error_radius, ACCURACY",
    "HPE, ACCURACY"
  })
  void aNameThatOnlySuggestsAFieldIsDoubtedUnlessTheFieldIsSettled(String name, ReportField field) {
    assertThat(new ReportLayout(List.of(name), Choices.NONE).doubts())
        .singleElement()
        .matches(doubt -> doubt.field() == field && doubt.cause().contains(name));
    assertThat(new ReportLayout(List.of(name, field.toString()), Choices.NONE).doubts()).isEmpty();
    for (String chosen : List.of(name, "")) {
      ReportLayout layout =
          new ReportLayout(List.of(name), new Choices(Map.of(field, chosen), null));
      assertThat(layout.doubts()).isEmpty();
      assertThat(layout.has(field)).isEqualTo(!chosen.isEmpty());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "speed (ft/s), SPEED",
    "speed_cms, SPEED",
    "speed (0.1 km/h), SPEED",
    "speedkmh, SPEED",
    "SPEEDKPH, SPEED",
    "speed_kmh_avg, SPEED",
    "heading_mrad, HEADING",
    "headingrad, HEADING",
    "accuracyft, ACCURACY",
    "radiusft, ACCURACY",
    "uncertaintymiles, ACCURACY",
    "azimuthrad, HEADING",
    "speedkts, SPEED",
    "accuracy (yd), ACCURACY"
  })
  void aUnitThatIsNotKnownIsDoubtedEvenInAColumnThatIsChosen(String name, ReportField field) {
    for (Choices choices : List.of(Choices.NONE, new Choices(Map.of(field, name), null))) {
      assertThat(new ReportLayout(List.of(name), choices).doubts())
          .singleElement()
          .matches(doubt -> doubt.field() == field && doubt.cause().contains(name));
    }
    Choices none = new Choices(Map.of(field, ""), null);
    assertThat(new ReportLayout(List.of(name), none).doubts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"drift, ACCURACY", "aircraft_accuracy, ACCURACY", "kursgrad, HEADING"})
  void aWordThatOnlyEndsLikeAUnitIsNone(String name, ReportField field) {
    assertThat(new ReportLayout(List.of(name), new Choices(Map.of(field, name), null)).doubts())
        .isEmpty();
  }

  @Test
  void twoNamesForOneFieldAreDoubtedUntilOneIsChosen() {
    List<String> names = List.of("latitude", "lat");
    assertThat(new ReportLayout(names, Choices.NONE).doubts())
        .map(Doubt::cause)
        .containsExactly("'latitude' and 'lat' could each be the lat");
    ReportLayout chosen =
        new ReportLayout(names, new Choices(Map.of(ReportField.LAT, "LAT"), null));
    assertThat(chosen.doubts()).isEmpty();
    assertThat(chosen.unused()).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"speed, 0", "speed_kmh, 0", "speed_mph, 1", "battery, 1"})
  void aSpeedUnitMustFitTheNames(String name, int doubts) {
    assertThat(new ReportLayout(List.of(name), new Choices(Map.of(), SpeedUnit.KMH)).doubts())
        .hasSize(doubts);
  }
}
