package throng.index.forecast;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;

/**
 * The straight line from an area's rough counts to its estimates, as in two-phase sampling. The
 * first are known for thousands of epochs, and the second are worked out for a few of those.
 *
 * @param error the root mean square of what the line misses those few by, in roots
 */
public record Calibration(double intercept, double slope, double error) {
  /** The sample takes some epochs from each of so many equal steps of the root. */
  private static final int STRATA = 12;

  private static final int PER_STRATUM = 2;

  /** In squared roots. Where the counts differ only by chance, it keeps the slope near 1. */
  private static final double RIDGE = 4;

  /** Chance moves a count of n about as it would n + this many, because of the holdback. */
  private static final double NOISE_PHONES = 100;

  /** A count's own error by chance, in roots. A line that misses by more is not good enough. */
  private static final double MOST_ERROR = 0.5;

  /**
   * Beyond this root the error that is allowed grows with it, towards a hundredth of the people.
   */
  private static final double LARGE_ROOT = 100;

  /** The rising positions to estimate: the latest of each level. It passes over those of NaN. */
  public static int[] sample(double[] rough) {
    double least = Double.POSITIVE_INFINITY;
    double most = 0;
    for (double phones : rough) {
      least = phones < least ? phones : least;
      most = phones > most ? phones : most;
    }
    double lowest = root(least);
    double perRoot = STRATA / (root(most + 1) - lowest);
    int[] taken = new int[STRATA];
    IntArrayList positions = new IntArrayList();
    for (int at = rough.length - 1; at >= 0 && positions.size() < STRATA * PER_STRATUM; at--) {
      if (!Double.isNaN(rough[at])
          && taken[(int) ((root(rough[at]) - lowest) * perRoot)]++ < PER_STRATUM) {
        positions.add(at);
      }
    }
    return IntArrays.reverse(positions.toIntArray());
  }

  /**
   * The same where the first so many positions are dear to estimate. It takes those only at levels
   * that none of the others comes near, such as a train's.
   */
  public static int[] sample(double[] rough, int dear) {
    DoubleSummaryStatistics others =
        Arrays.stream(rough, dear, rough.length).filter(Double::isFinite).summaryStatistics();
    double least = Rows.square(root(others.getMin()) - Ripple.CHANCE) - NOISE_PHONES;
    double most = Rows.square(root(others.getMax()) + Ripple.CHANCE) - NOISE_PHONES;
    double[] wanted = rough.clone();
    for (int at = 0; at < dear; at++) {
      wanted[at] = rough[at] > least && rough[at] < most ? Double.NaN : rough[at];
    }
    return sample(wanted);
  }

  /** So many phones change none of some counts by more than chance does. */
  public static double negligible(double[] rough) {
    double least = Double.POSITIVE_INFINITY;
    for (double phones : rough) {
      least = phones < least ? phones : least;
    }
    return Double.isInfinite(least) ? 0 : 2 * MOST_ERROR * root(least);
  }

  /** Takes the estimate at each of a sample's positions. */
  public static Calibration fit(double[] rough, int[] sample, double[] estimates) {
    double weights = 0;
    double meanRough = 0;
    double meanExcess = 0;
    for (int i = 0; i < sample.length; i++) {
      double phones = rough[sample[i]];
      weights += weight(phones);
      meanRough += (phones - meanRough) * weight(phones) / weights;
      meanExcess += (estimates[i] - phones - meanExcess) * weight(phones) / weights;
    }
    double squares = RIDGE;
    double products = 0;
    for (int i = 0; i < sample.length; i++) {
      double phones = rough[sample[i]];
      squares += weight(phones) * Rows.square(phones - meanRough);
      products += weight(phones) * (phones - meanRough) * (estimates[i] - phones - meanExcess);
    }
    double extra = products / squares;
    Calibration line = new Calibration(meanExcess - extra * meanRough, 1 + extra, 0);
    double missed = 0;
    for (int i = 0; i < sample.length; i++) {
      missed +=
          Rows.square(root(line.apply(rough[sample[i]])) - root(estimates[i]))
              / Rows.square(1 + root(estimates[i]) / LARGE_ROOT);
    }
    return new Calibration(
        line.intercept, line.slope, Math.sqrt(missed / Math.max(1, sample.length)));
  }

  /** Whether it can stand in for the estimates. */
  public boolean isClose() {
    return error <= MOST_ERROR;
  }

  public double apply(double rough) {
    return Math.max(0, intercept + slope * rough);
  }

  /** What makes a squared difference in people one in roots. */
  private static double weight(double phones) {
    return 1 / Rows.square(2 * root(phones));
  }

  private static double root(double phones) {
    return Math.sqrt(Math.max(0, phones) + NOISE_PHONES);
  }
}
