package throng.proxy.warming;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.Verdict;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Parameters;

class DrillTest {
  /** A country, a town that the made-up phones overflow, and ground by the date line. */
  @ParameterizedTest
  @CsvSource({"3.65, 40.5, 16.35, 49.5", "10, 45, 10.02, 45.01", "179.7, -17, 180, -16.6"})
  void itsRowsTakeEveryUsualPathInAnyServiceArea(
      double west, double south, double east, double north) {
    Bounds bounds = new Bounds(west, south, east, north);

    long[] verdicts = new Drill(Parameters.defaults(bounds, ClockSource.WALL)).run();

    assertThat(verdicts[Verdict.COUNTED.code()] + verdicts[Verdict.SPARSE.code()]).isPositive();
    assertThat(verdicts[Verdict.DUPLICATE.code()]).isPositive();
    assertThat(verdicts[Verdict.LATE.code()]).isPositive();
    assertThat(verdicts[Verdict.OVERLOADED.code()]).isPositive();
    assertThat(verdicts[Verdict.INVALID.code()]).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3.65, 40.5, 16.35, 49.5", "10, 45, 10.2, 45.1", "179.7, -17, 180, -16.6"})
  void theJudgeGetsAsFarAsListingTiles(double west, double south, double east, double north) {
    Bounds bounds = new Bounds(west, south, east, north);

    assertThat(JudgeDrill.run(Parameters.defaults(bounds, ClockSource.WALL)).tiles()).isNotEmpty();
  }
}
