package throng.proxy.places;

import java.util.Arrays;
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

  /** The knots around the end, two for each scale, and one key's values of them. */
  private final long[] endNames = new long[2 * END_SCALES.length];

  private final double[] atEnds = new double[endNames.length];
  private long drawn;

  LadderNoise(Knots knots, long[] starts, long end) {
    this.knots = knots;
    this.starts = starts;
    this.end = end;
    Arrays.setAll(endNames, i -> Knots.name(i / 2, Math.floorDiv(end, END_SCALES[i / 2]) + i % 2));
  }

  /** How many knots it has drawn. */
  long drawn() {
    return drawn;
  }

  /** For each start from one on, and 0 for those before. The key is under 2<sup>24</sup>. */
  double[] draw(int key, int first) {
    double[] noise = new double[starts.length];
    for (int layer = 0; layer < START_SCALES.length; layer++) {
      int scale = START_SCALES[layer];
      // Starts fall, so neighbours share knots: each is drawn once.
      long index = Long.MAX_VALUE;
      double low = 0;
      double high = 0;
      for (int i = first; i < starts.length; i++) {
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
    knots.gaussians(startIndex << 24 | key, layer, endNames, atEnds);
    drawn += atEnds.length;
    double sum = 0;
    for (int i = 0; i < END_SCALES.length; i++) {
      sum += blend(atEnds[2 * i], atEnds[2 * i + 1], end, END_SCALES[i]);
    }
    return sum;
  }

  /** The weights' squares add up to one. */
  private static double blend(double low, double high, long slot, int scale) {
    double along = (double) Math.floorMod(slot, scale) / scale;
    return ((1 - along) * low + along * high) / Math.sqrt(1 - 2 * along * (1 - along));
  }
}
