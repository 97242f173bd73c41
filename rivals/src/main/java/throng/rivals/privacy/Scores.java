package throng.rivals.privacy;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** How often observers succeeded against one holdback, out of how many chances. For any thread. */
final class Scores {
  private final Multiset<PrivacyMeasure> hits = EnumMultiset.create(PrivacyMeasure.class);
  private final Multiset<PrivacyMeasure> chances = EnumMultiset.create(PrivacyMeasure.class);
  private final Map<PrivacyMeasure, Integer> independent = new EnumMap<>(PrivacyMeasure.class);

  /** The {@code holdback} setting. */
  final double holdback;

  Scores(double holdback) {
    this.holdback = holdback;
  }

  void add(PrivacyMeasure measure, boolean hit) {
    add(measure, hit ? 1 : 0, 1);
  }

  synchronized void add(PrivacyMeasure measure, int successes, int of) {
    hits.add(measure, successes);
    chances.add(measure, of);
  }

  /** Keeps only the highest share. */
  synchronized void keepWorst(PrivacyMeasure measure, int successes, int of) {
    if (!chances.contains(measure) || 100.0 * successes / of > percent(measure)) {
      hits.setCount(measure, successes);
      chances.setCount(measure, of);
    }
  }

  /** Scores each claim by its log odds. */
  void addSure(PrivacyMeasure measure, List<Double> logOdds) {
    logOdds.forEach(odds -> add(measure, odds > Claim.SURE));
  }

  /**
   * Scores claims that rest on two counts with independent noise, by every pair of their trials.
   */
  synchronized void addSure(PrivacyMeasure measure, List<Double> one, List<Double> other) {
    one.forEach(a -> other.forEach(b -> add(measure, a + b > Claim.SURE)));
    independent.merge(measure, Math.min(one.size(), other.size()), Integer::sum);
  }

  synchronized int trials(PrivacyMeasure measure) {
    return independent.getOrDefault(measure, chances.count(measure));
  }

  /** Not a number if there was no chance. */
  synchronized double percent(PrivacyMeasure measure) {
    return 100.0 * hits.count(measure) / chances.count(measure);
  }
}
