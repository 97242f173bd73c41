package throng.rivals.accuracy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.gateway.answer.Estimate;
import throng.gateway.read.SpanCounts;
import throng.model.EpochTotals;
import throng.model.ManifestPart;
import throng.protocol.EpochSummary;

class QuietSquaresTest {
  @Test
  @ExpectedToFail(
      value = "est-67: a quiet square's range is far wider than under estimator 1",
      withExceptions = AssertionError.class)
  void theRangeOfAMinutesVisitsIsAtMostAQuarterWiderThanItWas() {
    Population town = new Population(City.HALVERN, 50_000, 3);
    Simulation simulation = town.living(Scenario.RUSH);
    Pipeline pipeline = new Pipeline(town);
    StoredSpan stored = new StoredSpan();
    long end = PastTrial.START + Population.EPOCHS_A_MINUTE;
    for (long epoch = PastTrial.START; epoch < end; epoch++) {
      stored.add(pipeline.release(pipeline.census(simulation, epoch)));
    }
    Random random = new Random(3);
    List<SpanCounts> squares =
        Stream.generate(() -> Zone.random(simulation, end, 1000, random))
            .limit(300)
            .map(zone -> stored.read(zone.asked().apply(pipeline.frame), PastTrial.START, end))
            .toList();

    assertThat(medianWidth(squares, EpochTotals.CURRENT_ESTIMATOR))
        .isLessThan(1.25 * medianWidth(squares, 1));
  }

  private static double medianWidth(List<SpanCounts> squares, int estimator) {
    return Quantiles.median()
        .compute(
            squares.stream()
                .map(square -> requireNonNull(Pipeline.people(under(estimator, square)).estimate()))
                .filter(Estimate::known)
                .map(estimate -> estimate.high() - estimate.low())
                .toList());
  }

  private static SpanCounts under(int estimator, SpanCounts stored) {
    return new SpanCounts(
        stored.area(),
        stored.present().stream()
            .map(
                each ->
                    new EpochSummary(
                        each.epoch(),
                        each.partitions(),
                        ((EpochTotals.V2) each.totals()).with(ManifestPart.ESTIMATOR, estimator)))
            .toList(),
        stored.counts());
  }
}
