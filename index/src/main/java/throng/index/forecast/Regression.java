package throng.index.forecast;

import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.locationtech.jts.math.Matrix;
import throng.index.counts.Approximation;

/**
 * For one horizon, what each signal has been worth in an area, and how far the result has erred.
 *
 * @param below the 5% point of the errors, in spreads
 * @param above their 95% point
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
record Regression(double[] weights, double below, double above) {
  /** Until an area has taught it better, it follows the analogues. */
  static final Regression PRIOR = new Regression(new double[] {1, 0, 0, 0, 0, 0, 0}, 2.5, 2.5);

  /** The prior's weights count as much as examples whose squared signals add up to this. */
  private static final double RIDGE = 30;

  /** The prior's range counts as much as so many errors. */
  private static final double PRIOR_ERRORS = 40;

  /** Each pass after the first weighs an example by 1 / its error, which aims at the median. */
  private static final int PASSES = 3;

  private static final double LEAST_ERROR = 0.5;

  /** A count's root moves so far by chance. */
  private static final double CHANCE = 1;

  /** Each pair of signals, and each signal with the change, which stands after the last. */
  private static final int[] FACTORS =
      IntStream.range(0, Analogues.SIGNALS)
          .flatMap(
              i -> IntStream.rangeClosed(i, Analogues.SIGNALS).flatMap(j -> IntStream.of(i, j)))
          .toArray();

  /** A past moment's outlook, and the change that followed. */
  record Example(Analogues.Outlook outlook, double change) {
    double error(double[] weights) {
      return change - sum(weights, outlook.signals());
    }

    /** What it adds to the normal equations, in the order of the {@link #FACTORS}. */
    double[] terms() {
      double[] factors = Arrays.copyOf(outlook.signals(), Analogues.SIGNALS + 1);
      factors[Analogues.SIGNALS] = change;
      double[] terms = new double[FACTORS.length / 2];
      for (int at = 0; at < terms.length; at++) {
        terms[at] = factors[FACTORS[2 * at]] * factors[FACTORS[2 * at + 1]];
      }
      return terms;
    }
  }

  /** Takes how many neighbouring moments each example stands for. */
  static Regression fit(List<Example> examples, double moments) {
    if (examples.isEmpty()) {
      return PRIOR;
    }
    double[][] terms = new double[examples.size()][];
    Arrays.setAll(terms, at -> examples.get(at).terms());
    double[] weights = PRIOR.weights;
    for (int pass = 0; pass < PASSES; pass++) {
      weights = ridge(examples, terms, weights, pass > 0);
    }
    double[] errors = new double[examples.size()];
    for (int i = 0; i < errors.length; i++) {
      errors[i] = examples.get(i).error(weights) / examples.get(i).outlook.spread();
    }
    Map<Integer, Double> ends = Quantiles.percentiles().indexes(5, 95).computeInPlace(errors);
    double own = errors.length / (errors.length + PRIOR_ERRORS / moments);
    return new Regression(
        weights,
        Rows.between(PRIOR.below, Math.max(0, -requireNonNull(ends.get(5))), own),
        Rows.between(PRIOR.above, Math.max(0, requireNonNull(ends.get(95))), own));
  }

  /**
   * The change to expect, in roots. A crowd that comes on only a few days is too rare for the
   * errors to show, so the range also holds what followed two of the analogues.
   */
  Approximation apply(Analogues.Outlook outlook) {
    Approximation usual =
        new Approximation(
            sum(weights, outlook.signals()), below * outlook.spread(), above * outlook.spread());
    double beyond = Math.max(0, outlook.repeated() - usual.high());
    return usual.plusAlike(new Approximation(0, 0, beyond * Course.belief(beyond, CHANCE)));
  }

  private static double[] ridge(
      List<Example> examples, double[][] terms, double[] last, boolean reweighted) {
    double[] sums = new double[FACTORS.length / 2];
    for (int at = 0; at < terms.length; at++) {
      double error = reweighted ? Math.abs(examples.get(at).error(last)) : 1;
      addTimes(sums, 1 / Math.max(LEAST_ERROR, error), terms[at]);
    }
    double[][] products = new double[Analogues.SIGNALS][Analogues.SIGNALS];
    double[] targets = new double[Analogues.SIGNALS];
    for (int at = 0; at < sums.length; at++) {
      int i = FACTORS[2 * at];
      int j = FACTORS[2 * at + 1];
      if (j == Analogues.SIGNALS) {
        targets[i] = sums[at] + RIDGE * PRIOR.weights[i];
      } else {
        products[i][j] = sums[at] + (i == j ? RIDGE : 0);
        products[j][i] = products[i][j];
      }
    }
    // The ridge keeps the matrix from being singular.
    return requireNonNull(Matrix.solve(products, targets));
  }

  private static void addTimes(double[] sums, double factor, double[] terms) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] += factor * terms[i];
    }
  }

  private static double sum(double[] weights, double[] signals) {
    double sum = 0;
    for (int i = 0; i < weights.length; i++) {
      sum += weights[i] * signals[i];
    }
    return sum;
  }
}
