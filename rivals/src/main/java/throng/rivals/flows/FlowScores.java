package throng.rivals.flows;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import com.google.common.math.Quantiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import throng.model.flows.FlowLevel;
import throng.model.flows.LegKind;
import throng.rivals.flows.TrueLegs.RowKey;

/** Holds the rows of answers against the true legs. Errors are a median and a 90th percentile. */
record FlowScores(Map<RowKey, IntArrayList> truth, Map<RowKey, JsonNode> rows) {
  private static final List<Range<Integer>> SIZES =
      List.of(Range.closedOpen(150, 300), Range.closedOpen(300, 1000), Range.atLeast(1000));

  /** A line of the table for a kind of leg at a level. */
  String line(LegKind kind, FlowLevel level) {
    List<RowKey> all =
        truth.keySet().stream().filter(key -> key.kind() == kind && key.level() == level).toList();
    List<RowKey> released =
        rows.keySet().stream().filter(key -> key.kind() == kind && key.level() == level).toList();
    double inRows = released.stream().mapToLong(this::legs).sum();
    return Stream.of(
            Stream.of(
                "%s by %s".formatted(kind, level).toLowerCase(Locale.ROOT).replace('_', ' '),
                "%,d".formatted(released.size()),
                percent(inRows / all.stream().mapToLong(this::legs).sum()),
                percent(
                    released.stream().mapToDouble(key -> estimate(key, "value")).sum() / inRows)),
            SIZES.stream()
                .map(
                    size ->
                        errors(of(released, size).map(key -> estimate(key, "value") / legs(key)))),
            Stream.of(
                percent(
                    (double) released.stream().filter(this::isInRange).count() / released.size())),
            SIZES.stream()
                .skip(1)
                .map(
                    size ->
                        errors(
                            of(released, size)
                                .filter(key -> row(key).hasNonNull("median_seconds"))
                                .map(
                                    key ->
                                        row(key).get("median_seconds").asDouble() / median(key)))))
        .flatMap(cells -> cells)
        .collect(joining(" | ", "| ", " |"));
  }

  /** The errors of the pairs of zones with 300 trips a day, over all the days. */
  String errorsOfSums(int days) {
    Map<List<String>, double[]> sums = new HashMap<>();
    for (RowKey key : Sets.union(truth.keySet(), rows.keySet())) {
      if (key.kind() == LegKind.TRIP && key.level() == FlowLevel.ZONE) {
        double[] sum =
            sums.computeIfAbsent(List.of(key.origin(), key.destination()), absent -> new double[2]);
        sum[0] += rows.containsKey(key) ? estimate(key, "value") : 0;
        sum[1] += legs(key);
      }
    }
    return errors(
        sums.values().stream().filter(sum -> sum[1] >= 300.0 * days).map(sum -> sum[0] / sum[1]));
  }

  private Stream<RowKey> of(List<RowKey> keys, Range<Integer> size) {
    return keys.stream().filter(key -> size.contains(legs(key)));
  }

  private boolean isInRange(RowKey key) {
    return estimate(key, "low") <= legs(key) && legs(key) <= estimate(key, "high");
  }

  private int legs(RowKey key) {
    return truth.getOrDefault(key, IntArrayList.of()).size();
  }

  private double median(RowKey key) {
    return Quantiles.median().compute(requireNonNull(truth.get(key)).toIntArray());
  }

  private JsonNode row(RowKey key) {
    return requireNonNull(rows.get(key));
  }

  private double estimate(RowKey key, String field) {
    return row(key).findValue("estimate").get(field).asDouble(Double.POSITIVE_INFINITY);
  }

  private static String errors(Stream<Double> ratios) {
    double[] errors = ratios.mapToDouble(ratio -> 100 * Math.abs(ratio - 1)).toArray();
    return errors.length == 0
        ? "-"
        : String.format(
            Locale.ROOT,
            "%.1f / %.1f%% of %,d",
            Quantiles.median().compute(errors),
            Quantiles.percentiles().index(90).compute(errors),
            errors.length);
  }

  private static String percent(double share) {
    return Double.isNaN(share) ? "-" : String.format(Locale.ROOT, "%.1f%%", 100 * share);
  }
}
