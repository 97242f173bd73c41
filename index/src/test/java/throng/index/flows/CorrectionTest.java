package throng.index.flows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.PositionDoubt;
import throng.model.PositionDoubt.Square;

class CorrectionTest {
  private static final int VISITS = 20_000;

  /** Visits are not of the shape that the correction takes: each is a walk and an even wait. */
  @ParameterizedTest
  @CsvSource({
    "10, 60, 300",
    "30, 60, 300",
    "60, 60, 150",
    "60, 60, 300",
    "60, 60, 7200",
    "60, 0, 300",
    "60, 90, 600",
    "60, 300, 600",
    "120, 60, 600"
  })
  void visitsThatReportsMissAreMadeUpFor(int interval, int minStay, int longestWait) {
    SplittableRandom random = new SplittableRandom(interval + longestWait);
    List<Double> seen = new ArrayList<>();
    for (int visit = 0; visit < VISITS; visit++) {
      double length = minStay + random.nextDouble(20) + random.nextDouble(longestWait);
      double reports = Math.ceil((length - random.nextDouble(interval)) / interval);
      if (reports > 0 && (reports - 1) * interval >= minStay) {
        seen.add(reports * interval + random.nextDouble(-30, 30));
      }
    }
    OptionalLong median = OptionalLong.of(Math.round(Quantiles.median().compute(seen)));

    Correction known = Correction.ofVisits(interval, minStay, median);
    Correction unknown = Correction.ofVisits(interval, minStay, OptionalLong.empty());

    double truth = (double) VISITS / seen.size();
    assertThat(known.value()).isCloseTo(truth, withinPercentage(8));
    assertThat(truth).isBetween(known.least(), known.most());
    assertThat(known.most()).isLessThan(1.5 * truth);
    assertThat(truth).isBetween(unknown.least(), unknown.most());
  }

  @Test
  void visitsThatWereMostlySeenOnceHaveNoBound() {
    Correction passing = Correction.ofVisits(70, 0, OptionalLong.of(57));

    assertThat(passing.most()).isInfinite();
    assertThat(passing.value()).isBetween(1.0, 1.5);
  }

  /** The shares are those that real clusters stated, of phones that lose one report in seven. */
  @ParameterizedTest
  @CsvSource({"10, 10, 0", "30, 30, 10", "60, 60, 20", "10, 60, 57"})
  void theShareOfOldPositionsGivesTheInterval(int epoch, int interval, int percent) {
    assertThat(ReportInterval.millis(doubt(percent), 1000.0 * epoch, 3000.0 * interval))
        .isCloseTo(1000.0 * interval * 7 / 6, withinPercentage(20));
  }

  @Test
  void theCarryBoundsTheInterval() {
    assertThat(ReportInterval.millis(doubt(100), 10_000, 30_000)).isEqualTo(30_000);
    assertThat(ReportInterval.millis(doubt(100), 60_000, 0)).isEqualTo(60_000);
  }

  @Test
  void aFewOldPositionsSayLittle() {
    PositionDoubt few =
        new PositionDoubt(ImmutableSortedMap.of(), new Square(30, 100, 0, 0), List.of(), 0, 0);

    assertThat(ReportInterval.millis(few, 10_000, 3_600_000)).isLessThan(30_000);
  }

  /** In a thin square, the holdback makes all seem old. */
  private static PositionDoubt doubt(int percent) {
    return new PositionDoubt(
        ImmutableSortedMap.of(1, new Square(40, 100, 0, 0), 2, new Square(9000, percent, 0, 0)),
        new Square(0, 0, 0, 0),
        List.of(),
        0,
        0);
  }
}
