package throng.kafka.format;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import throng.client.input.ColumnAdvice;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;
import throng.model.Parameters;

/**
 * A member such as {@code range} or {@code gps.accuracy}, which is not read. It costs a record that
 * has no other accuracy only if its number says that the fix may be coarse.
 *
 * @param unit in metres
 */
record AccuracyLookAlike(String problem, double unit) {
  private static final CharMatcher PLAIN =
      CharMatcher.forPredicate(Character::isLetter).or(CharMatcher.anyOf("_ ()"));

  private static final Set<String> MEASURES =
      Set.of("value", "m", "meters", "metres", "horizontal", "major");

  /** Takes a member's own name, since those around it may be phones'. */
  static @Nullable AccuracyLookAlike named(String name, Choices choices) {
    List<String> words = ReportField.words(name);
    if (choices.names().containsKey(ReportField.ACCURACY)
        || !ReportField.ACCURACY.isSuggestedBy(words)) {
      return null;
    }
    String cause =
        (PLAIN.matchesAllOf(name) ? ReportLayout.quoted(name) : "a member")
            + " may be the accuracy, and is too large for a fine fix";
    return new AccuracyLookAlike(
        ColumnAdvice.doubt(new ReportLayout.Doubt(ReportField.ACCURACY, cause, true)),
        ReportField.ACCURACY.unit(words).orElse(1.0));
  }

  /**
   * The factor for a member that holds the size of the one around it, as in {@code
   * uncertainty.meters}; 0 for any other, as in {@code error.code}.
   */
  static double measure(String name) {
    List<String> words = ReportField.words(name);
    return words.contains("km") ? 1000 : words.stream().anyMatch(MEASURES::contains) ? 1 : 0;
  }

  boolean isCoarse(double value) {
    return value * unit > Parameters.DEFAULT_MIN_CELL;
  }
}
