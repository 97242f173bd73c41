package throng.gateway.answer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.gateway.question.QuestionPlan;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.SpanCounts;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.estimate.AreaEstimator;
import throng.index.prediction.Forecast;
import throng.index.prediction.Prediction;
import throng.protocol.EpochSummary;

/**
 * Makes the {@link Forecast} that is the estimate of an open window's predicted epochs.
 *
 * @param history what {@link throng.gateway.read.ForecastInputs} read for the plan
 */
record Forecaster(QuestionPlan plan, EpochEstimator estimator, Optional<List<SpanCounts>> history) {
  /** A larger loss may have fallen far more on some areas than on others. */
  private static final double MIN_COVERAGE = 0.875;

  /**
   * Nothing if the history was not to be had, or the newest epoch released too few.
   *
   * @param predicted from the newest's objects
   */
  Optional<Forecast> forecast(EpochSnapshot newest, Prediction predicted) {
    long epoch = newest.summary().epoch();
    Counts present = predicted.at(epoch);
    EpochEstimate now = estimator.estimate(plan.area(), present, newest.summary());
    if (history.isEmpty() || now.basis() == EpochEstimate.Basis.BLANK) {
      return Optional.empty();
    }
    double coverage = reached(plan.area(), newest.summary());
    Map<Long, Double> stored = coverage < MIN_COVERAGE ? Map.of() : stored(history.get());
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
          EpochEstimate estimate = estimator.estimate(span.area(), counts, summary);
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
