package throng.index.places;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.index.counts.Approximation;
import throng.index.geometry.Figure;

/** Squares whose visitors all pass. Their truths are those of squares in the simulated cities. */
class PlaceErrorsTest {
  @Test
  void aQuietSquareBesideARoadMayCountMostlyStrayFixes() {
    assertThat(visitors(110, 2760, 24).low()).isLessThan(1040);
  }

  @Test
  void aSquareWithARoadJustInsideItsOutlineMayMissMany() {
    assertThat(visitors(220, 4070, 1).high()).isGreaterThan(4730);
  }

  @Test
  void aSquareWithBusyRoadsAlongItsEdgesMayMissAQuarter() {
    assertThat(visitors(220, 3010, 2).high()).isGreaterThan(3920);
  }

  @Test
  void aBroadSquareMayMissThoseWhoWalkAlongItsEdgeForAMinStay() {
    PlaceErrors errors = new PlaceErrors(new Figure(1200, 90_000), 60_000);

    assertThat(errors.visitors(Approximation.normal(2480, 20), 0.97, 12, 1).high())
        .isGreaterThan(3120);
  }

  @Test
  @ExpectedToFail(
      value = "est-7: a square whose people are mostly on its outline reads low, out of range",
      withExceptions = AssertionError.class)
  void aSquareWithACrowdWalkingAlongItsEdgeMayMissAQuarterOfThosePresent() {
    double narrowness = new PlaceErrors(new Figure(880, 48_400), 0).narrowness();

    assertThat(PlaceErrors.present(Approximation.normal(359, 12), narrowness, 1).high())
        .isGreaterThan(456);
  }

  @Test
  void aBusySquaresVisitorsAreNoStrays() {
    assertThat(visitors(110, 22_000, 1).low()).isGreaterThan(17_000);
  }

  private static Approximation visitors(double side, double counted, double hours) {
    return new PlaceErrors(new Figure(4 * side, side * side), 0)
        .visitors(Approximation.normal(counted, 20), 1, hours, 1);
  }
}
