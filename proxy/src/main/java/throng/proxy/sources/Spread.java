package throng.proxy.sources;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.TileCounts;

/** Measures how unevenly a tile's missing phones lie among its counted ones. */
final class Spread {
  /** Chance passes this about once in 100,000 tries. Each time, it withholds a promised number. */
  private static final double DEVIATIONS = 4.25;

  /** A result is rounded up to this, so that it says next to nothing of one phone. */
  private static final double STEP = 0.05;

  private Spread() {}

  /**
   * The deviation of the loss from place to place; 1 if nobody knows.
   *
   * @param loss the tile's missing phones for each counted one, as held back
   */
  static double of(
      EpochFacts facts, Patches patches, SourceNoise noise, PatchId tile, double loss) {
    List<TileCounts> outByPlot = List.of(facts.counts().outByPlot());
    double[] out = ExactSums.plots(patches, noise, Counted.ABSENT, outByPlot, tile);
    double[] counted = ExactSums.plots(patches, noise, Counted.PRESENT, facts.byPlot(), tile);
    // The tables keep no plots of the phones that have been missing for an hour.
    double halfDue = loss / 2 * facts.leastAdmitted() / Math.max(1, facts.admitted());
    // In a heavy loss each counted phone stands for many, and so does its noise.
    double noiseOfSum = noise.patchSd() * Math.sqrt(PlotCounts.PLOTS * (1 + halfDue * halfDue));
    double unplotted = halfDue * inPlots(counted) - inPlots(out);
    if (unplotted > Math.max(noise.floor(), DEVIATIONS * noiseOfSum)) {
      return 1;
    }
    double spread =
        Math.max(
            among(out, counted, IntStream.range(0, PlotCounts.PLOTS), noise),
            among(out, counted, IntStream.range(PlotCounts.PLOTS, out.length), noise));
    return Math.min(1, STEP * Math.ceil(spread / STEP));
  }

  private static double inPlots(double[] phones) {
    return Arrays.stream(phones, 0, PlotCounts.PLOTS).sum();
  }

  /** It is 0 if chance explains it, by a chi-squared test. */
  private static double among(double[] some, double[] others, IntStream places, SourceNoise noise) {
    int[] plots = places.filter(plot -> some[plot] + others[plot] >= noise.floor()).toArray();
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
    return chiSquared > mostByChance(plots.length - 1) ? Math.sqrt(Math.max(0, variance)) : 0;
  }

  /** By Wilson and Hilferty's cube root, since the tail is long if the plots are few. */
  private static double mostByChance(int degreesOfFreedom) {
    double variance = 2.0 / (9 * degreesOfFreedom);
    return degreesOfFreedom * Math.pow(1 - variance + DEVIATIONS * Math.sqrt(variance), 3);
  }
}
