package throng.gateway.answer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.gateway.question.QuestionPlan;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.ForecastInputs;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.estimate.AreaEstimator;
import throng.index.prediction.Forecast;
import throng.index.prediction.Prediction;
import throng.protocol.EpochSummary;

/** Makes the forecast that is the estimate of an open window's predicted epochs. */
record Forecaster(QuestionPlan plan, ForecastInputs.Past past) {
  /** A larger loss may have fallen far more on some areas than on others. */
  private static final double MIN_COVERAGE = 0.875;

  /**
   * Nothing if the newest epoch released too few.
   *
   * @param predicted from the newest's objects
   */
  Optional<Projection> forecast(EpochSnapshot newest, Prediction predicted) {
    return past.place() == null
        ? fromCells(newest, predicted).map(forecast -> Projection.of(forecast, plan.window()))
        : Projection.of(plan.epochs(), past.place(), plan.window());
  }

  private Optional<Forecast> fromCells(EpochSnapshot newest, Prediction predicted) {
    long epoch = newest.summary().epoch();
    Counts present = predicted.at(epoch);
    EpochEstimate now = CellEstimator.estimate(plan.area(), present, newest.summary());
    if (now.basis() == EpochEstimate.Basis.BLANK) {
      return Optional.empty();
    }
    double coverage = reached(plan.area(), newest.summary());
    Map<Long, Double> stored = coverage < MIN_COVERAGE ? Map.of() : stored(past.cells());
    return Optional.of(
        new Forecast(
            plan.epochs(),
            epoch,
            now.present(),
            earlier -> stored.getOrDefault(earlier, Double.NaN) * coverage,
            later -> predicted.at(later).count(later) - present.count(epoch)));
  }

  /** As if no report had been lost, or a loss would be taken for a trend. */
  private Map<Long, Double> stored(List<SpanCounts> spans) {
    Map<Long, Double> stored = new HashMap<>();
    for (SpanCounts span : spans) {
      Counts counts = span.counts().get();
      for (EpochSummary summary : span.present()) {
        double coverage = reached(span.area(), summary);
        if (coverage >= MIN_COVERAGE) {
          EpochEstimate estimate = CellEstimator.estimate(span.area(), counts, summary);
          stored.put(summary.epoch(), estimate.present().value() / coverage);
        }
      }
    }
    return stored;
  }

  /** The coverage, but for shedding, which estimates make up for. */
  private static double reached(Area area, EpochSummary summary) {
    return area.coverage(summary.totals()) / AreaEstimator.admitted(summary.totals());
  }
}
