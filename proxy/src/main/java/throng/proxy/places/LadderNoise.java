package throng.proxy.places;

import throng.cloak.Knots;

/**
 * Standard normal noise for the windows of one ladder, smooth in both their start and their end. A
 * stay adds one to a whole block of windows, those that start before it ends and end after it
 * begins, so independent noise would average away. This is a sum of layers, one for each pair of a
 * scale of starts and a scale of ends; each blends the four knots around a window.
 */
final class LadderNoise {
  // In slots.
  private static final int[] START_SCALES = {1, 16, 64, 256};
  private static final int[] END_SCALES = {1, 4, 16, 64, 256};

  private static final double LAYER = 1 / Math.sqrt(START_SCALES.length * END_SCALES.length);

  private final Knots knots;
  private final long[] starts;
  private final long end;

  LadderNoise(Knots knots, long[] starts, long end) {
    this.knots = knots;
    this.starts = starts;
    this.end = end;
  }

  /** For each start. The key is under 2<sup>24</sup>. */
  double[] draw(int key) {
    double[] noise = new double[starts.length];
    for (int layer = 0; layer < START_SCALES.length; layer++) {
      int scale = START_SCALES[layer];
      // Starts fall, so neighbours share knots: each is drawn once.
      long index = Long.MAX_VALUE;
      double low = 0;
      double high = 0;
      for (int i = 0; i < starts.length; i++) {
        long below = Math.floorDiv(starts[i], scale);
        if (below != index) {
          high = scale == 1 ? 0 : below + 1 == index ? low : alongEnds(key, layer, below + 1);
          low = alongEnds(key, layer, below);
          index = below;
        }
        noise[i] += LAYER * blend(low, high, starts[i], scale);
      }
    }
    return noise;
  }

  /** The sum over the scales of ends, at one knot of the starts. */
  private double alongEnds(int key, int layer, long startIndex) {
    long name = startIndex << 24 | key;
    double sum = 0;
    for (int i = 0; i < END_SCALES.length; i++) {
      int scale = END_SCALES[i];
      long below = Math.floorDiv(end, scale);
      double high = end % scale == 0 ? 0 : knots.gaussian(name, layer, i, below + 1);
      sum += blend(knots.gaussian(name, layer, i, below), high, end, scale);
    }
    return sum;
  }

  /** The weights' squares add up to one. */
  private static double blend(double low, double high, long slot, int scale) {
    double along = (double) Math.floorMod(slot, scale) / scale;
    return ((1 - along) * low + along * high) / Math.sqrt(1 - 2 * along * (1 - along));
  }
}
