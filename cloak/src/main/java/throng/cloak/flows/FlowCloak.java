package throng.cloak.flows;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import throng.cloak.Holdback;
import throng.cloak.Knots;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;
import throng.model.flows.LegKind;

/**
 * Turns a tally into the rows that are released. Each draw is named by its period, table, pair and
 * step, so any proxy gives the same rows. <b>Two different tallies of one period must never both be
 * released</b>: their difference would have no noise.
 */
public final class FlowCloak {
  private static final int COUNT_STEP = 0;
  private static final int MEDIAN_STEPS = COUNT_STEP + 1;
  private static final int PERCENTILE_STEPS = MEDIAN_STEPS + DurationBins.BITS;
  private static final int STEPS = PERCENTILE_STEPS + DurationBins.BITS;

  private final FlowRules rules;
  private final FlowPeriod period;
  private final Knots knots;
  private final List<FlowRow> rows = new ArrayList<>();

  private FlowCloak(FlowRules rules, FlowPeriod period, Knots knots) {
    this.rules = rules;
    this.period = period;
    this.knots = knots;
  }

  /** The secret gives the draws, and the rules their size. */
  public static List<FlowRow> apply(
      FlowRules rules, Holdback secret, FlowPeriod period, FlowTally tally) {
    FlowCloak cloak = new FlowCloak(rules, period, secret.knots(Holdback.Stream.FLOWS));
    tally.forEach(cloak::release);
    return cloak.rows;
  }

  private void release(FlowLevel level, long pair, int[] byBin) {
    checkArgument(level.isDaily() == period.daily(), "the tally is of another kind of period");
    LegKind kind = LegKind.of(pair);
    int legs = upTo(byBin, DurationBins.COUNT);
    // Most pairs are too small for any holdback, and need no draw.
    int stored =
        legs < rules.leastStored()
            ? 0
            : legs - rules.heldBack(kind).at(draw(level, pair, COUNT_STEP));
    if (stored < rules.leastStored()) {
      return;
    }
    FlowRules.Quantile median = rules.median(kind);
    FlowRules.Quantile high = rules.ninetiethPercentile(kind);
    // Whether a row has a time must go by its noisy number alone.
    rows.add(
        new FlowRow(
            level,
            pair,
            stored,
            kind.hasMedianAt(level) && stored >= median.from()
                ? halve(level, pair, MEDIAN_STEPS, median, byBin)
                : DurationBins.NONE,
            kind.hasNinetiethPercentile() && stored >= high.from()
                ? halve(level, pair, PERCENTILE_STEPS, high, byBin)
                : DurationBins.NONE));
  }

  /** Each step asks whether the legs up to an edge, with noise, are under the quantile's share. */
  private int halve(
      FlowLevel level, long pair, int firstStep, FlowRules.Quantile quantile, int[] byBin) {
    double wanted = quantile.share() * upTo(byBin, DurationBins.COUNT);
    int low = 0;
    for (int step = 0; step < DurationBins.BITS; step++) {
      int half = DurationBins.COUNT >> (step + 1);
      double noise = quantile.deviation() * draw(level, pair, firstStep + step);
      low += upTo(byBin, low + half) + noise < wanted ? half : 0;
    }
    return low;
  }

  private double draw(FlowLevel level, long pair, int step) {
    return knots.exactGaussian(pair, level.code() * STEPS + step, period.fromSlot());
  }

  private static int upTo(int[] byBin, int end) {
    return Arrays.stream(byBin, 0, end).sum();
  }
}
