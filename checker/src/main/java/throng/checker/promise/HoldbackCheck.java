package throng.checker.promise;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.math.Stats;
import throng.model.HoldbackSpec;

/**
 * Checks that pools hold back as many users as {@code docs/reference/counts.md} says, and that the
 * number differs from pool to pool (P5). A pool's holdback changes slowly, so each is one sample.
 * Safe for many threads.
 */
final class HoldbackCheck {
  /** In standard errors. Chance goes beyond it less than once in a million runs. */
  private static final double MOST_ERROR = 5;

  /** A smaller pool releases only when its holdback is low, which would bias the samples. */
  private static final double LEAST_DEVIATIONS = 3;

  /**
   * In deviations: how little a sample's size may be in doubt, and so how far the mean may be off.
   */
  private static final double DOUBT = 0.25;

  private static final int FEWEST_FOR_SPREAD = 50;
  private static final double LEAST_SPREAD = 0.6;

  private final int k;

  /** For each kind of pool, how far each pool's leftover is from the expected, in deviations. */
  private final Table<HoldbackSpec, Long, Double> samples = HashBasedTable.create();

  HoldbackCheck(int k) {
    this.k = k;
  }

  /** Notes what a pool of some users released. */
  void observe(long key, HoldbackSpec spec, int fewest, int most, int weight) {
    double deviation = Math.sqrt(spec.sd() * spec.sd() + k * k / 12.0);
    if (spec.mean() > 0
        && fewest >= spec.mean() + LEAST_DEVIATIONS * spec.sd() + k
        && most - fewest <= 2 * DOUBT * deviation) {
      double held = (fewest + most) / 2.0 - weight - (k - 1) / 2.0;
      synchronized (this) {
        samples.row(spec).putIfAbsent(key, (held - spec.mean()) / deviation);
      }
    }
  }

  synchronized void finish(Findings findings) {
    samples
        .rowMap()
        .forEach(
            (spec, pools) -> {
              Stats stats = Stats.of(pools.values());
              findings.count("holdbacks_sampled", stats.count());
              if (Math.abs(stats.mean()) > DOUBT + MOST_ERROR / Math.sqrt((double) stats.count())) {
                findings.add(
                    Promise.P5,
                    "%d pools hold back %.1f deviations from the mean of %s",
                    stats.count(),
                    stats.mean(),
                    spec);
              }
            });
    if (samples.size() >= FEWEST_FOR_SPREAD) {
      double spread = Stats.of(samples.values()).sampleStandardDeviation();
      if (spread < LEAST_SPREAD) {
        findings.add(Promise.P5, "the holdback varies by only %.2f of its deviation", spread);
      }
    }
  }
}
