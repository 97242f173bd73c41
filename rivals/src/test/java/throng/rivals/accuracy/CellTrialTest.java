package throng.rivals.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import throng.city.City;
import throng.rivals.accuracy.CellTrial.Neighbours;
import throng.rivals.accuracy.CellTrial.Twins;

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

  /** A range that held such a crowd would have to hold one wherever a few phones fall back. */
  @Test
  void aSmallCrowdIsMissedOnlyWhereATownWithoutItStoresTheSame() {
    List<Twins> all = trial.twins(Neighbours.WITH_GPS, 6000, 25, 800);
    List<Twins> alike = all.stream().filter(Twins::storedAlike).toList();
    List<Twins> others = all.stream().filter(each -> !each.storedAlike()).toList();

    assertThat(others).hasSizeGreaterThan(alike.size());
    assertThat(held(others, Twins::truth)).isGreaterThanOrEqualTo(0.9);
    assertThat(held(alike, Twins::truthOfTwin)).isGreaterThanOrEqualTo(0.9);
    assertThat(alike).anyMatch(each -> each.truth() > 10 * each.truthOfTwin());
  }

  private static double held(List<Twins> some, ToIntFunction<Twins> truth) {
    return some.stream()
        .mapToInt(
            each ->
                each.estimate().low() <= truth.applyAsInt(each)
                        && truth.applyAsInt(each) <= each.estimate().high()
                    ? 1
                    : 0)
        .average()
        .orElseThrow();
  }

  @Test
  void aLoneCrowdThatIsThinInEveryTileNeverReadsAsTooFew() {
    trial.run(GROUP, Neighbours.NOBODY, 3000, 10);

    assertThat(AccuracyMeasure.ratio(samples, GROUP)).isZero();
  }
}
