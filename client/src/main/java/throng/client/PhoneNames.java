package throng.client;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import throng.model.Accents;

/**
 * Which texts name a phone, and which name the same one. A name that many phones share loses them
 * from the counts. A phone with two names is worse: it stands for two of a group's k users.
 */
public final class PhoneNames {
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

  /** Spaces, and quotes that some program left around a name. */
  static final CharMatcher PADDING =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\u200B\uFEFF\"'")).precomputed();

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher DIALLED = DIGIT.or(CharMatcher.anyOf(" -.()")).precomputed();
  static final CharMatcher INVISIBLE =
      CharMatcher.forPredicate(c -> Character.getType(c) == Character.FORMAT);
  private static final CharMatcher DASH =
      CharMatcher.forPredicate(c -> Character.getType(c) == Character.DASH_PUNCTUATION);

  /** A number in a link, a SIP address, or a 5G core's identifier. */
  private static final Pattern LABELLED =
      Pattern.compile("(?i)(?:tel:|sips?:(?=\\+)|msisdn-|imsi-)([^@;]+)(?:[@;].*)?");

  private static final CharMatcher LABEL_END = CharMatcher.anyOf(":-");
  static final CharMatcher LETTER = CharMatcher.forPredicate(Character::isLetter);
  private static final CharMatcher HEX = DIGIT.or(CharMatcher.inRange('a', 'f')).precomputed();
  private static final CharMatcher HEX_OR_PUNCTUATION =
      HEX.or(CharMatcher.anyOf(" -.:(){}")).precomputed();
  private static final List<String> HEX_PREFIXES = List.of("urn:uuid:", "0x");

  /**
   * Ids whose punctuation is only for the eye: a UUID, a MAC address, an IMEI, and a dialled number
   * with spaces, or in the North American form.
   */
  private static final Pattern GROUPED =
      Pattern.compile(
          "\\{?\\w{8}(-\\w{4}){3}-\\w{12}}?|\\w\\w([:-]\\w\\w){5,7}|\\w{4}(\\.\\w{4}){2}"
              + "|\\d\\d-\\d{6}-\\d{6}-\\d\\d?|(1-)?\\d{3}-\\d{3}-\\d{4}|[\\d()][\\d-]*+[ )][\\d ()-]*+");

  private static final int SHORTEST_GROUPED_ID = 8;

  private static final CharMatcher ZEROS = CharMatcher.anyOf("0-:");

  /** An IMEI's digits without the check digit. Fewer zeros may be the first of a sequence. */
  private static final int SHORTEST_NIL_ID = 14;

  /** A whole number as a data frame or spreadsheet shows it: 15550100.0 or 15,550,100. */
  static final Pattern FORMATTED =
      Pattern.compile("([+-]?\\d{1,3}(?:,\\d{3})+|[+-]?\\d+)(?:[.,]0+)?");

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

  private PhoneNames() {}

  /** Whether a text, with no spaces around it, is what some program writes for a missing value. */
  public static boolean isNoValue(String text) {
    return text.length() <= LONGEST_NO_VALUE && NO_VALUE.contains(Ascii.toLowerCase(text));
  }

  /** Whether a text stands for no phone at all, rather than being a damaged name. */
  public static boolean isPlaceholder(String text) {
    String name = PADDING.trimFrom(text);
    return isNoValue(name) || (name.length() >= SHORTEST_NIL_ID && ZEROS.matchesAllOf(name));
  }

  /** Why a text names no phone, completing "this text ..."; empty if it names one. */
  public static Optional<String> problem(String text) {
    if (plainNumberStart(text) >= 0) {
      return Optional.empty();
    }
    String name = Spellings.bare(text);
    if (name.isEmpty()) {
      return Optional.of("is missing");
    }
    if (isPlaceholder(name)) {
      return Optional.of("is a placeholder, which many phones may share");
    }
    if (mayBeFlawed(name)) {
      for (Flaw flaw : FLAWS) {
        if (flaw.pattern.matcher(name).matches()) {
          return Optional.of(flaw.cause);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * The one spelling of a name by the first version of the rules, on which {@link Spellings}
   * builds. Running clusters hash by it, so any change makes some phone two. The country may be
   * empty.
   */
  static String canonical(String text, String country) {
    int start = plainNumberStart(text);
    if (start >= 0) {
      return CountryCodes.without(text.substring(start), country);
    }
    String name = asTyped(PADDING.trimFrom(text));
    if (hasPointOrComma(name)) {
      Matcher number = FORMATTED.matcher(name);
      if (number.matches()) {
        name = number.group(1).replace(",", "");
      }
    }
    if ((name.startsWith("+")
            && DIGIT.matchesAnyOf(name)
            && DIALLED.matchesAllOf(name.substring(1)))
        || isPunctuatedNumber(name, country)) {
      name = DIGIT.retainFrom(name);
    } else if (!DIGIT.matchesAllOf(name)) {
      name = hexadecimal(name);
    }
    if (DIGIT.matchesAllOf(name)) {
      // A spreadsheet drops leading zeros, and a dialled number may have 00 for its plus.
      name = CharMatcher.is('0').trimLeadingFrom(name);
      return name.isEmpty() ? "0" : CountryCodes.without(name, country);
    }
    return Accents.compose(name);
  }

  /** A number that was pasted from an address book or a link, as it would be typed. */
  private static String asTyped(String name) {
    String bare = LABEL_END.matchesAnyOf(name) ? withoutLabel(name) : name;
    if (bare.equals(name) && CharMatcher.ascii().matchesAllOf(name)) {
      return name;
    }
    String number = inAscii(bare);
    boolean dialled =
        DIGIT.matchesAnyOf(number)
            && DIALLED.matchesAllOf(number.substring(number.startsWith("+") ? 1 : 0));
    return dialled ? number : name;
  }

  /** A text with plain digits, dashes and spaces, and no invisible marks. */
  static String inAscii(String text) {
    String narrow =
        INVISIBLE
            .removeFrom(text)
            .chars()
            .map(PhoneNames::narrow)
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();
    return DASH.replaceFrom(CharMatcher.whitespace().trimAndCollapseFrom(narrow, ' '), '-');
  }

  /**
   * Most names are digits with no leading zero, perhaps after a plus, and need none of the other
   * rules. Returns where the digits of such a name start, and -1 for any other.
   */
  static int plainNumberStart(String text) {
    int start = text.startsWith("+") ? 1 : 0;
    for (int i = start; i < text.length(); i++) {
      if (text.charAt(i) < (i == start ? '1' : '0') || text.charAt(i) > '9') {
        return -1;
      }
    }
    return start < text.length() ? start : -1;
  }

  private static String withoutLabel(String name) {
    Matcher labelled = LABELLED.matcher(name);
    return labelled.matches() ? labelled.group(1) : name;
  }

  /** A digit of any script, or a full-width plus, in ASCII. */
  private static int narrow(int c) {
    return Character.isDigit(c) ? '0' + Character.digit(c, 10) : c == '＋' ? '+' : c;
  }

  private static boolean isPunctuatedNumber(String name, String country) {
    return !country.isEmpty()
        && !DIGIT.matchesAllOf(name)
        && !LETTER.matchesAnyOf(name)
        && (DIGIT.matchesAllOf(hexadecimal(name)) || CountryCodes.isNumber(name, country));
  }

  /**
   * A name of hexadecimal or decimal digits in lower case, and any other as it is. Only the usual
   * forms lose their punctuation: 3-17 and 31-7 are two phones.
   */
  private static String hexadecimal(String name) {
    String id = Ascii.toLowerCase(name);
    for (String prefix : HEX_PREFIXES) {
      id =
          id.startsWith(prefix) && id.length() > prefix.length()
              ? id.substring(prefix.length())
              : id;
    }
    // No program writes hexadecimal in both cases, and short ids in base 62 often look like it.
    boolean mixed =
        !name.equals(id) && !name.equals(Ascii.toUpperCase(id)) && name.length() == id.length();
    if (!HEX_OR_PUNCTUATION.matchesAllOf(id) || (mixed && name.length() < SHORTEST_GROUPED_ID)) {
      return name;
    }
    String digits = HEX.retainFrom(id);
    return digits.length() >= SHORTEST_GROUPED_ID && GROUPED.matcher(id).matches() ? digits : id;
  }

  /** Spares most names the patterns, which cost more than the hash. */
  private static boolean mayBeFlawed(String name) {
    return hasPointOrComma(name)
        || name.indexOf('+', 1) >= 0
        || name.startsWith("#")
        || name.indexOf('\uFFFD') >= 0;
  }

  private static boolean hasPointOrComma(String name) {
    return name.indexOf('.') >= 0 || name.indexOf(',') >= 0;
  }
}
