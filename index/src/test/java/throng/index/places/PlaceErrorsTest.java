package throng.index.places;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.index.counts.Approximation;
import throng.index.geometry.Figure;

/** The cases follow squares in the simulated cities. */
class PlaceErrorsTest {
  @ParameterizedTest
  @CsvSource({
    "a road far outside, 110, 572, 12, 0.93, 17",
    "only its poor fixes, 110, 150, 12, 0.35, 69",
    "a road just outside, 300, 565, 1, 0.76, 130",
    "a road on the outline, 220, 1178, 1, 0.82, 1908"
  })
  void theRangeHoldsTrafficAlongTheOutline(
      String name, double side, int counted, double hours, double atEdge, double truth) {
    Approximation visitors = visitors(side, counted, hours, atEdge);

    assertThat(truth).as(name).isBetween(visitors.low(), visitors.high());
  }

  @Test
  void mostWhoWalkAlongTheOutlineNeverProveTheirStay() {
    PlaceErrors errors = new PlaceErrors(new Figure(600, 22_500), 60_000);

    assertThat(
            errors
                .visitors(Approximation.normal(149, 20), 0.9, OptionalDouble.of(0.54), 13, 1)
                .high())
        .isGreaterThan(448);
  }

  @Test
  void aSquareWithNoSuchTrafficHasANarrowRange() {
    Approximation visitors = visitors(300, 1044, 1, 0.02);

    assertThat(visitors.high() - visitors.low()).isLessThan(0.18 * 1044);
  }

  @Test
  void aSquareWithACrowdWalkingAlongItsEdgeMayMissAQuarterOfThosePresent() {
    double narrowness = new PlaceErrors(new Figure(880, 48_400), 0).narrowness();
    Approximation counted = Approximation.normal(359, 12);

    assertThat(PlaceErrors.present(counted, OptionalDouble.of(100), narrowness, 1).high())
        .isGreaterThan(456);
  }

  @ParameterizedTest
  @CsvSource({
    "110, 0, 2760, 24, 1040",
    "220, 0, 4070, 1, 4730",
    "220, 0, 3010, 2, 3920",
    "300, 60000, 2480, 12, 3120"
  })
  void withNoEdgeStatedEveryRangeAllowsForARoad(
      double side, long minStayMillis, int counted, double hours, double truth) {
    Approximation visitors =
        new PlaceErrors(new Figure(4 * side, side * side), minStayMillis)
            .visitors(Approximation.normal(counted, 20), 1, OptionalDouble.empty(), hours, 1);

    assertThat(truth).isBetween(visitors.low(), visitors.high());
  }

  @Test
  void withNoEdgeStatedABusySquaresVisitorsAreNoStrays() {
    Approximation visitors =
        new PlaceErrors(new Figure(440, 12_100), 0)
            .visitors(Approximation.normal(22_000, 20), 1, OptionalDouble.empty(), 1, 1);

    assertThat(visitors.low()).isGreaterThan(17_000);
  }

  private static Approximation visitors(double side, double counted, double hours, double atEdge) {
    return new PlaceErrors(new Figure(4 * side, side * side), 0)
        .visitors(Approximation.normal(counted, 20), 1, OptionalDouble.of(atEdge), hours, 1);
  }
}
