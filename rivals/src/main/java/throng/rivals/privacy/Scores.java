package throng.rivals.privacy;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;

/** How often observers succeeded against one scheme, out of how many chances. For one thread. */
final class Scores {
  private final Multiset<PrivacyMeasure> hits = EnumMultiset.create(PrivacyMeasure.class);
  private final Multiset<PrivacyMeasure> chances = EnumMultiset.create(PrivacyMeasure.class);

  void add(PrivacyMeasure measure, boolean hit) {
    hits.add(measure, hit ? 1 : 0);
    chances.add(measure);
  }

  void addAll(Scores other) {
    hits.addAll(other.hits);
    chances.addAll(other.chances);
  }

  /** Not a number if there was no chance. */
  double percent(PrivacyMeasure measure) {
    return 100.0 * hits.count(measure) / chances.count(measure);
  }
}
