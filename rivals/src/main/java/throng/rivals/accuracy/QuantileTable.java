package throng.rivals.accuracy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.index.counts.Approximation;
import throng.index.places.PlaceErrors;
import throng.rivals.accuracy.PlaceErrorSamples.Sample;

/**
 * A named place's range from a table of measured errors, by kind, turnover, breadth and size. It
 * lost to {@link PlaceErrors}: see journal/stated-facts.md.
 */
final class QuantileTable {
  /** A cell with fewer places goes by the next wider one. */
  private static final int FEWEST_PLACES = 8;

  private static final double NARROW_METRES = 185;
  private static final int CROWD = 500;

  /** The kind and the turnover, which every cell has. */
  private static final int WIDEST = 2;

  /** The truth, as a share of the count. */
  private final Map<List<Object>, Approximation> cells = new HashMap<>();

  /**
   * Leaves out so great a share of each cell's samples on each side. Each place weighs the same.
   */
  QuantileTable(List<Sample> samples, double tail) {
    ListMultimap<List<Object>, Sample> byCell = ArrayListMultimap.create();
    for (Sample sample : samples) {
      List<Object> key = key(sample);
      for (int length = WIDEST; length <= key.size(); length++) {
        byCell.put(key.subList(0, length), sample);
      }
    }
    for (List<Object> key : byCell.keySet()) {
      List<Sample> sorted =
          byCell.get(key).stream()
              .sorted(Comparator.comparingDouble(QuantileTable::ratio))
              .toList();
      Multiset<String> places =
          ImmutableMultiset.copyOf(sorted.stream().map(Sample::place).toList());
      if (key.size() == WIDEST || places.elementSet().size() >= FEWEST_PLACES) {
        cells.put(
            key,
            Approximation.between(
                quantile(sorted, places, tail), 1, quantile(sorted, places, 1 - tail)));
      }
    }
  }

  Approximation estimate(Sample sample) {
    List<Object> key = key(sample);
    while (!cells.containsKey(key) && key.size() > WIDEST) {
      key = key.subList(0, key.size() - 1);
    }
    return cells.getOrDefault(key, Approximation.normal(1, 0)).times(sample.counted());
  }

  private static List<Object> key(Sample sample) {
    return List.of(
        sample.kind(),
        Math.round(2 * sample.passing()),
        sample.breadth() < NARROW_METRES,
        sample.staying() < CROWD);
  }

  private static double quantile(List<Sample> sorted, Multiset<String> places, double share) {
    double left = share * places.elementSet().size();
    int at = 0;
    for (; at < sorted.size() - 1; at++) {
      left -= 1.0 / places.count(sorted.get(at).place());
      if (left <= 0) {
        break;
      }
    }
    return ratio(sorted.get(at));
  }

  private static double ratio(Sample sample) {
    return (double) sample.truth() / sample.counted();
  }
}
