package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.city.City;
import throng.rivals.accuracy.CellTrial.Neighbours;

class CellTrialTest {
  private static final String GROUP = "crowds";

  private final Samples<AccuracyMeasure> samples = new Samples<>();
  private final CellTrial trial = new CellTrial(new Population(City.HALVERN, 10_000, 11), samples);

  @Test
  void theRangeHoldsACrowdOnWideCellsAmongPhonesWithGps() {
    trial.run(GROUP, Neighbours.WITH_GPS, 2000, 25);

    assertThat(AccuracyMeasure.ratio(samples, GROUP)).isOne();
    assertThat(AccuracyMeasure.inRange(samples, GROUP)).isGreaterThanOrEqualTo(90);
  }

  @Test
  void soItDoesInADenseTown() {
    trial.run(GROUP, Neighbours.MANY_WITH_GPS, 2000, 25);

    assertThat(AccuracyMeasure.inRange(samples, GROUP)).isGreaterThanOrEqualTo(90);
  }

  @Test
  void soItDoesOnTheWidestCells() {
    trial.run(GROUP, Neighbours.WITH_GPS, 6000, 25);

    assertThat(AccuracyMeasure.inRange(samples, GROUP)).isGreaterThanOrEqualTo(90);
  }

  @Test
  @ExpectedToFail("est-70: the range misses a crowd that the holdback hides in every square")
  void soItDoesIfTheCrowdIsSmallToo() {
    trial.run(GROUP, Neighbours.WITH_GPS, 6000, 25, 800);

    assertThat(AccuracyMeasure.inRange(samples, GROUP)).isGreaterThanOrEqualTo(90);
  }

  @Test
  void aLoneCrowdThatIsThinInEveryTileNeverReadsAsTooFew() {
    trial.run(GROUP, Neighbours.NOBODY, 3000, 10);

    assertThat(AccuracyMeasure.ratio(samples, GROUP)).isZero();
  }
}
