package throng.gateway.flows;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import throng.gateway.flows.FlowPlan.Pair;
import throng.index.flows.Correction;
import throng.index.flows.FlowSum;
import throng.index.flows.ReportInterval;
import throng.index.geometry.ReferenceFrames;
import throng.model.EpochTotals;
import throng.model.PositionDoubt;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowRow;
import throng.model.flows.LegKind;

/**
 * Each step's {@link Correction} at each place, from its stored dwell times and the manifests. A
 * place that is outside a key's scope goes by no dwell time, or the estimate would give that away.
 * One thread at a time.
 */
final class Corrections {
  /** Times allow for reports that are so far apart. */
  private static final double ASSUMED_SECONDS = 60;

  /** With its lost reports, such a feed's interval is up to this. Its times have been measured. */
  private static final double MEASURED_SECONDS = 90;

  /** The step to which times are rounded. */
  private static final double MOST_ERROR = 0.12;

  private record Key(int step, End place) {}

  private final FlowPlan plan;
  private final List<Evidence> evidence;
  private final ReferenceFrames frames;
  private final Map<Key, FlowSum> visits = new HashMap<>();
  private final Map<Integer, Double> intervals = new HashMap<>();

  Corrections(FlowPlan plan, List<Evidence> evidence, ReferenceFrames frames) {
    this.plan = plan;
    this.evidence = evidence;
    this.frames = frames;
  }

  void add(int step, Layout layout, FlowBlock block) {
    if (plan.widestKind() == LegKind.TRIP) {
      return;
    }
    for (FlowRow row : block.rows()) {
      if (LegKind.of(row.pair()) == LegKind.VISIT && layout.knows(row.pair())) {
        Key key = new Key(step, layout.end(FlowPairs.destination(row.pair())));
        visits.computeIfAbsent(key, absent -> new FlowSum(LegKind.VISIT)).add(block.rules(), row);
      }
    }
  }

  /** A leg between places needs both its visits. */
  Correction of(int step, Pair pair) {
    return at(step, pair.origin()).times(at(step, pair.destination()));
  }

  /**
   * Nothing if the reports were too far apart for it: each end is off by half of their interval.
   */
  OptionalLong ifTimed(int step, OptionalLong seconds) {
    double interval = intervals.computeIfAbsent(step, this::intervalSeconds);
    return interval > MEASURED_SECONDS
            && interval - ASSUMED_SECONDS > MOST_ERROR * seconds.orElse(0)
        ? OptionalLong.empty()
        : seconds;
  }

  private Correction at(int step, End end) {
    if (!end.isPlace()) {
      return Correction.NONE;
    }
    FlowSum known = plan.isInScope(end) ? visits.get(new Key(step, end)) : null;
    return Correction.ofVisits(
        intervals.computeIfAbsent(step, this::intervalSeconds),
        plan.minStayMillis(end) / 1e3,
        known == null ? OptionalLong.empty() : known.medianSeconds());
  }

  /** The mean over the step's hours. One whose manifests state no doubt has the epochs' length. */
  private double intervalSeconds(int step) {
    FlowWindow window = plan.window();
    double epochMillis = (double) frames.epochs().lengthMillis();
    double beyondEpoch = 0;
    int hours = 0;
    for (int period = window.points().get(step);
        period < Math.min(window.closed(), window.points().get(step + 1));
        period++) {
      Evidence known = evidence.get(period);
      hours += Math.max(known.hours().size(), known.doubts().size());
      for (EpochTotals totals : known.doubts()) {
        double carryMillis = (double) frames.of(totals).rules().carryMillis();
        beyondEpoch +=
            ReportInterval.millis(PositionDoubt.of(totals), epochMillis, carryMillis) - epochMillis;
      }
    }
    return (epochMillis + beyondEpoch / Math.max(1, hours)) / 1e3;
  }
}
