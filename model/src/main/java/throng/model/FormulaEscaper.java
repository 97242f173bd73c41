package throng.model;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/** Keeps users' text from being run by a spreadsheet that opens a CSV. */
public final class FormulaEscaper {
  /** A number such as +44 20 7946 0000 is not one. */
  private static final Pattern FORMULA =
      Pattern.compile("[=@].*|[+-].*(\\p{Alpha}\\(|[|!]).*", Pattern.DOTALL);

  private static final CharMatcher OPERATORS = CharMatcher.anyOf("(|!").precomputed();

  private FormulaEscaper() {}

  /** The text, behind a {@code '} if it would be a formula. */
  public static String asText(String text) {
    // Most phones start with a plus, and the pattern is slow.
    boolean suspect = text.startsWith("=") || text.startsWith("@") || OPERATORS.matchesAnyOf(text);
    return suspect && FORMULA.matcher(text).matches() ? "'" + text : text;
  }
}
