package throng.client.ids;

import com.google.common.base.CharMatcher;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import throng.model.Accents;

/** Reads ids that are compared letter by letter, such as pseudonyms. */
final class TextParser implements IdParser {
  private static final String MARKS = "_-.:@/+=#~";

  /** With no space, separator or quote, an id is the whole of one value. */
  private static final CharMatcher IN_A_WORD =
      CharMatcher.forPredicate(Character::isLetterOrDigit)
          .or(CharMatcher.forPredicate(TextParser::isAccent))
          .or(CharMatcher.anyOf(MARKS))
          .precomputed();

  private final Predicate<String> fits;
  private final String misfit;

  /** The pattern may be empty. */
  TextParser(String pattern) {
    fits =
        pattern.isEmpty() ? IN_A_WORD::matchesAllOf : Pattern.compile(pattern).asMatchPredicate();
    misfit =
        pattern.isEmpty()
            ? "is not one id of letters, digits and " + MARKS + "; other ids need an id-pattern"
            : "does not match the cluster's id-pattern, " + pattern;
  }

  private static boolean isAccent(char c) {
    return Character.getType(c) == Character.NON_SPACING_MARK
        || Character.getType(c) == Character.COMBINING_SPACING_MARK;
  }

  @Override
  public String plain(String text) {
    name(text);
    return text;
  }

  @Override
  public String name(String text) {
    String name = Accents.compose(IdText.decoded(text));
    // Binary ids can read as text by chance.
    if (!fits.test(name) && !fits.test(text)) {
      throw new InvalidIdException(misfit);
    }
    return name;
  }
}
