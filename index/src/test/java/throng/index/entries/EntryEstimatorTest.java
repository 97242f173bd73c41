package throng.index.entries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import throng.index.area.Area;
import throng.index.counts.Approximation;
import throng.index.counts.Counts;
import throng.index.geometry.BoundaryFlux;
import throng.index.geometry.ReferenceFrame;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.ManifestPart;
import throng.model.Parameters;
import throng.model.legacy.EpochCoverage;

/** One tile, a sixteenth of whose mixed object would drift in each epoch. */
class EntryEstimatorTest {
  private static final long RATE = 1 << (BoundaryFlux.RATE_BITS - 4);
  private static final Parameters PARAMETERS =
      Parameters.defaults(new Bounds(10, 45, 10.2, 45.1), ClockSource.FEED);
  private static final ReferenceFrame FRAME =
      new ReferenceFrame(PARAMETERS, PARAMETERS.initialRules());

  @Test
  void whatSleepersPassUpLetsNobodyIn() {
    assertThat(entries(60, epoch -> epoch % 2 == 0 ? 220 : 300)).isZero();
  }

  @Test
  void moversBeyondThatDoAndALaterQuietSpellTakesNoneAway() {
    double busy = entries(31, epoch -> 428);

    assertThat(busy).isCloseTo(1.75 * 30 * 160 / 16, withinPercentage(1));
    assertThat(entries(300, epoch -> epoch < 30 ? 428 : 0)).isEqualTo(busy);
  }

  /** A simulated motorway takes about 1,000 through a quiet square, all unseen. */
  @Test
  void theRangeHoldsARoadThatLeftoversHideButEarlierEpochsKeepTheirs() {
    assertThat(entries(EpochTotals.CURRENT_ESTIMATOR, 66, epoch -> 200).high()).isGreaterThan(1000);
    assertThat(entries(0, 66, epoch -> 200).high()).isCloseTo(547, withinPercentage(1));
  }

  @Test
  void theRangeHoldsThatItsTilesRoadMissesAQuietArea() {
    Approximation now = entries(EpochTotals.CURRENT_ESTIMATOR, 66, epoch -> 1000);

    assertThat(now.low()).isLessThan(now.value() / 10);
    assertThat(entries(1, 66, epoch -> 1000).low()).isGreaterThan(now.value() / 3);
  }

  private static double entries(int epochs, IntUnaryOperator mixed) {
    return entries(0, epochs, mixed).value();
  }

  private static Approximation entries(int version, int epochs, IntUnaryOperator mixed) {
    EpochTotals totals =
        new EpochTotals.V2(FRAME.rules(), 0, 100, 1, EpochCoverage.FULL)
            .with(ManifestPart.ESTIMATOR, version);
    EntryEstimator estimator = new EntryEstimator();
    Area area = Area.circle(FRAME, 10.1, 45.05, 640, "area");
    Counts counts = new Counts(0, epochs);
    for (int epoch = 0; epoch < epochs; epoch++) {
      counts.addDrift(epoch, RATE * mixed.applyAsInt(epoch));
      counts.addDriftRate(epoch, RATE);
      estimator.add(area, counts, epoch, totals, 0);
    }
    return estimator.entries();
  }
}
