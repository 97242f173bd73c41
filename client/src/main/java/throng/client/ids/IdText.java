package throng.client.ids;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What programs and spreadsheets do to an id of any kind. */
public final class IdText {
  static final int MAX_LENGTH = 1024;
  static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /** What programs write for a missing value, in lower case. */
  private static final Set<String> NO_VALUE =
      Set.of(
          "",
          "-",
          "--",
          "?",
          "\\n",
          "na",
          "n/a",
          "#n/a",
          "<na>",
          "nan",
          "nil",
          "none",
          "null",
          "(null)",
          "<null>",
          "undefined",
          "unknown");

  private static final int LONGEST_NO_VALUE = "undefined".length();

  static final CharMatcher INVISIBLE =
      CharMatcher.forPredicate(c -> Character.getType(c) == Character.FORMAT);

  /** Spaces, and quotes that some program left around an id. */
  private static final CharMatcher PADDING =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\u200B\uFEFF\"'")).precomputed();

  /** An IMEI's digits without the check digit. Fewer zeros may be the first of a sequence. */
  private static final int SHORTEST_NIL_ID = 14;

  /** A whole number as a data frame or spreadsheet shows it: 15550100.0 or 15,550,100. */
  private static final Pattern FORMATTED =
      Pattern.compile("([+-]?\\d{1,3}(?:,\\d{3})+|[+-]?\\d+)(?:[.,]0+)?");

  private static final Pattern BYTES = Pattern.compile("0x(?:\\p{XDigit}{2})++");

  /** A few random bytes are often printable, so short texts get fewer characters. */
  private static final Pattern TEXT =
      Pattern.compile("([\\p{L}\\d _.:+-]+)|([^\\p{Cc}\uFFFD]{7,})[\\x00\\r\\n]*");

  private record Flaw(String cause, Pattern pattern) {
    Flaw(String cause, String pattern) {
      this(cause, Pattern.compile(pattern, Pattern.DOTALL));
    }
  }

  private static final List<Flaw> FLAWS =
      List.of(
          new Flaw("is not UTF-8 text; save it as UTF-8", ".*\uFFFD.*"),
          new Flaw("is a spreadsheet's error value", "#+|#[A-Z/0]+[!?]"),
          // Without a point or a sign, as in 12345e67, it may be hexadecimal.
          new Flaw(
              "is a number with an exponent, which may have lost digits; export ids as text",
              "[+-]?\\d+(?:[.,]\\d+[Ee]\\+?|[Ee]\\+)\\d+"),
          new Flaw(
              "is a floating-point number too long to be exact; export ids as text",
              "[+-]?\\d{16,}[.,]0+"));

  private IdText() {}

  /** Whether a text, with no spaces around it, is what some program writes for a missing value. */
  public static boolean isNoValue(String text) {
    return text.length() <= LONGEST_NO_VALUE && NO_VALUE.contains(Ascii.toLowerCase(text));
  }

  /** Whether a text stands for no phone at all, rather than being a damaged id. */
  public static boolean isPlaceholder(String text) {
    String id = trimmed(text);
    return isNoValue(id) || (id.length() >= SHORTEST_NIL_ID && isZeros(id));
  }

  private static boolean isZeros(String id) {
    for (int i = 0; i < id.length(); i++) {
      if (id.charAt(i) != '0' && id.charAt(i) != '-' && id.charAt(i) != ':') {
        return false;
      }
    }
    return true;
  }

  private static String trimmed(String text) {
    return text.isEmpty()
            || PADDING.matches(text.charAt(0))
            || PADDING.matches(text.charAt(text.length() - 1))
        ? PADDING.trimFrom(text)
        : text;
  }

  /** Spares most ids the patterns of the flaws, which cost more than the hash. */
  private static boolean hasSignOfFlaw(String id) {
    for (int i = id.charAt(0) == '+' ? 1 : 0; i < id.length(); i++) {
      char c = id.charAt(i);
      if (c <= '.' ? c == '.' || c == ',' || c == '+' || c == '#' : c == '\uFFFD') {
        return true;
      }
    }
    return false;
  }

  /** A text with nothing around it. Throws if many phones may share it. */
  static String clean(String text) {
    String id = trimmed(text);
    if (id.isEmpty()) {
      throw new InvalidIdException("is missing");
    }
    if (id.length() > MAX_LENGTH) {
      throw new InvalidIdException("has over " + MAX_LENGTH + " characters");
    }
    refusePlaceholder(id);
    if (hasSignOfFlaw(id)) {
      for (Flaw flaw : FLAWS) {
        if (flaw.pattern.matcher(id).matches()) {
          throw new InvalidIdException(flaw.cause);
        }
      }
    }
    return id;
  }

  static void refusePlaceholder(String id) {
    if (isPlaceholder(id)) {
      throw new InvalidIdException("is a placeholder, which many phones may share");
    }
  }

  /**
   * A record's bytes come as {@code 0x} and their hexadecimal. Gives the {@link #clean} text that
   * they hold, and any other id as it is.
   */
  static String decoded(String id) {
    if (!id.startsWith("0x") || !BYTES.matcher(id).matches()) {
      return id;
    }
    byte[] bytes = HexFormat.of().parseHex(id, 2, id.length());
    Matcher text = TEXT.matcher(new String(bytes, StandardCharsets.UTF_8));
    return text.matches() ? clean(text.group(text.start(1) < 0 ? 2 : 1)) : id;
  }

  /** A whole number without its thousands separators and its {@code .0}; any other id as it is. */
  static String unformatted(String id) {
    if (id.indexOf('.') < 0 && id.indexOf(',') < 0) {
      return id;
    }
    Matcher number = FORMATTED.matcher(id);
    return number.matches() ? number.group(1).replace(",", "") : id;
  }

  /** An id that is made of digits as it would be typed, however it was stored or pasted. */
  static String typed(String id) {
    String text = decoded(id);
    return unformatted(inAscii(text.startsWith("=\"") ? text.substring(2) : text));
  }

  /** A text with plain digits, dashes and spaces, and no invisible marks. */
  static String inAscii(String text) {
    if (CharMatcher.ascii().matchesAllOf(text)) {
      return text;
    }
    return Normalizer.normalize(INVISIBLE.removeFrom(text), Normalizer.Form.NFKC)
        .codePoints()
        .map(c -> Character.isDigit(c) ? '0' + Character.digit(c, 10) : c)
        .map(c -> Character.getType(c) == Character.DASH_PUNCTUATION ? '-' : c)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  /** Whether a text has only digits from some place on, and at least one. */
  static boolean isDigits(String text, int from) {
    for (int i = from; i < text.length(); i++) {
      if (text.charAt(i) < '0' || text.charAt(i) > '9') {
        return false;
      }
    }
    return from < text.length();
  }
}
