package throng.index.flows;

import it.unimi.dsi.fastutil.ints.Int2DoubleArrayMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import java.util.Optional;
import java.util.OptionalLong;
import throng.model.HoldbackSpec;
import throng.model.flows.DurationBins;
import throng.model.flows.FlowRow;
import throng.model.flows.FlowRules;
import throng.model.flows.LegKind;

/** One pair's legs over some periods. A week or a month is the sum of its days. */
public final class FlowSum {
  /** For the legs that rations and the sweep leave out. */
  private static final double UNCOUNTED = 0.03;

  private static final double DEVIATIONS = 2;

  /** The stored numbers with their mean holdbacks put back, and its range. */
  public record Estimate(long value, long low, long high) {}

  private final LegKind kind;
  private final Int2DoubleMap medians = new Int2DoubleArrayMap();
  private final Int2DoubleMap highs = new Int2DoubleArrayMap();
  private long count;
  private long mostHeldBack;
  private long withheldAtMost;
  private double legs;
  private double variance;

  public FlowSum(LegKind kind) {
    this.kind = kind;
  }

  /** Takes a period that has a row for the pair. */
  public void add(FlowRules rules, FlowRow row) {
    HoldbackSpec heldBack = rules.heldBack(kind);
    double weight = row.stored() + heldBack.mean();
    count += row.stored();
    mostHeldBack += heldBack.most();
    legs += weight;
    variance += heldBack.sd() * heldBack.sd();
    if (row.median() != DurationBins.NONE) {
      medians.mergeDouble(row.median(), weight, Double::sum);
    }
    if (row.ninetiethPercentile() != DurationBins.NONE) {
      highs.mergeDouble(row.ninetiethPercentile(), weight, Double::sum);
    }
  }

  /** Takes so many periods that were released with no row for the pair. */
  public void addBlanks(FlowRules rules, int periods) {
    withheldAtMost += (long) periods * rules.withheldAtMost(kind);
  }

  /** The stored numbers. There were at least so many legs. */
  public long count() {
    return count;
  }

  /** The most legs that can have been counted. */
  public long max() {
    return count + mostHeldBack + withheldAtMost;
  }

  public long withheldAtMost() {
    return withheldAtMost;
  }

  /** Nothing if every period is blank. */
  public Optional<Estimate> estimate() {
    double spread = DEVIATIONS * Math.sqrt(variance);
    return count == 0
        ? Optional.empty()
        : Optional.of(
            new Estimate(
                Math.round(legs),
                Math.max(count, Math.round(legs - spread)),
                Math.round(legs * (1 + UNCOUNTED) + spread) + withheldAtMost));
  }

  /** The median of the periods' medians, by their legs. */
  public OptionalLong medianSeconds() {
    return middleOf(medians);
  }

  /** Likewise, the median of their 90th percentiles. */
  public OptionalLong ninetiethPercentileSeconds() {
    return middleOf(highs);
  }

  private static OptionalLong middleOf(Int2DoubleMap byBin) {
    double left = byBin.values().doubleStream().sum() / 2;
    for (int bin : byBin.keySet().intStream().sorted().toArray()) {
      left -= byBin.get(bin);
      if (left <= 0) {
        return OptionalLong.of(DurationBins.seconds(bin));
      }
    }
    return OptionalLong.empty();
  }
}
