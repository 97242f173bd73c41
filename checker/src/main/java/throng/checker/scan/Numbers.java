package throng.checker.scan;

import java.util.Collection;

/** A count and its bounds. */
public record Numbers(double count, double min, double max) {
  public static final Numbers ZERO = new Numbers(0, 0, 0);
  static final Numbers GAP = new Numbers(Double.NaN, Double.NaN, Double.NaN);

  static Numbers mean(Collection<Numbers> all) {
    return all.stream().reduce(Numbers::plus).map(sum -> sum.over(all.size())).orElse(GAP);
  }

  Numbers plus(Numbers other) {
    return new Numbers(count + other.count, min + other.min, max + other.max);
  }

  private Numbers over(int divisor) {
    return new Numbers(count / divisor, min / divisor, max / divisor);
  }

  /** The highest of each of the three, which need not come from the same epoch. */
  Numbers highest(Numbers other) {
    return new Numbers(
        Math.max(count, other.count), Math.max(min, other.min), Math.max(max, other.max));
  }
}
