package throng.kafka.format;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  private static final Pattern LENGTH =
      Pattern.compile("[ ±~<>=+/-]{0,4}(\\d[\\d,. eE+]{0,20}+)(\\p{L}{0,10}) *");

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

  /** Takes a text such as {@code 2,500 m} or {@code ±2.5km}. */
  boolean isCoarse(String text, double factor) {
    Matcher length = LENGTH.matcher(text);
    if (!length.matches()) {
      return false;
    }
    String digits = length.group(1).strip().replaceAll("[, ](?=\\d{3}\\b)", "").replace(',', '.');
    Double value = Doubles.tryParse(digits);
    String named = length.group(2);
    double size = named.isEmpty() ? factor : ReportField.ACCURACY.unit(named).orElse(0.0) / unit;
    return value != null && isCoarse(value * size);
  }

  boolean isCoarse(double value) {
    return value * unit > Parameters.DEFAULT_MIN_CELL;
  }
}
