package throng.index.estimate;

import throng.index.counts.OutlineSum;

/** Each {@link OutlineSum} of the tile at hand, by epoch, and three columns to work in. */
final class TileSums {
  private final double[][] sums = new double[OutlineSum.ALL.size()][];

  // Each holds its numbers only until the next step.
  double[] one = {};
  double[] two = {};
  double[] three = {};

  /** Takes arrays for the tile that has just been started. */
  void clear(RegionUsers regions) {
    for (int sum = 0; sum < sums.length; sum++) {
      sums[sum] = regions.zeroed();
    }
    one = regions.array();
    two = regions.array();
    three = regions.array();
  }

  @SuppressWarnings("EnumOrdinal") // It is only an index here.
  double[] column(OutlineSum sum) {
    return sums[sum.ordinal()];
  }
}
