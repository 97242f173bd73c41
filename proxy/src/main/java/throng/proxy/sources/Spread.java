package throng.proxy.sources;

import java.util.Arrays;
import java.util.stream.IntStream;
import throng.proxy.wire.PlotCounts;

/** Measures how unevenly some phones lie among the others of one tile. */
final class Spread {
  /** Chance passes this in about one tile of 300. */
  private static final double DEVIATIONS = 4;

  /** A result is rounded up to this, so that it says next to nothing of one phone. */
  private static final double STEP = 0.05;

  private Spread() {}

  /**
   * The deviation of their share from plot to plot; 0 if chance explains it, by a chi-squared test.
   *
   * @param some their noisy count in each plot
   * @param others that of the tile's other phones
   */
  static double of(double[] some, double[] others, SourceNoise noise) {
    int[] plots =
        IntStream.range(0, PlotCounts.PLOTS)
            .filter(plot -> some[plot] + others[plot] >= noise.floor())
            .toArray();
    if (plots.length < 2) {
      return 0;
    }
    double all = Arrays.stream(plots).mapToDouble(plot -> some[plot] + others[plot]).sum();
    double share = Arrays.stream(plots).mapToDouble(plot -> some[plot]).sum() / all;
    double contrast = Math.max(1 / all, share * (1 - share));
    double chiSquared = 0;
    double variance = 0;
    for (int plot : plots) {
      double phones = some[plot] + others[plot];
      double squared = Math.pow(some[plot] - share * phones, 2);
      double byChance = contrast * phones + (1 - 2 * contrast) * Math.pow(noise.patchSd(), 2);
      chiSquared += squared / byChance;
      variance += (squared - byChance) / phones / all;
    }
    boolean uneven = chiSquared > plots.length - 1 + DEVIATIONS * Math.sqrt(2.0 * plots.length);
    return uneven ? STEP * Math.ceil(Math.sqrt(Math.max(0, variance)) / STEP) : 0;
  }
}
