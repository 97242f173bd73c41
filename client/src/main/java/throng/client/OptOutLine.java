package throng.client;

import static throng.client.Spellings.DIGIT;
import static throng.client.Spellings.FEWEST_DIGITS;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What a line of a list of opt-outs may be: one number, or one id with no spaces or separators. A
 * line with more would match no phone if it were taken for a name, and nobody would notice.
 */
final class OptOutLine {
  private static final String SEVERAL =
      "seems to hold more than one name; give one a line, with nothing beside it";
  private static final String NO_NUMBER =
      "is not one whole phone number; give one a line, with nothing beside it, or only its digits";

  private static final CharMatcher BINARY =
      CharMatcher.javaIsoControl().and(CharMatcher.isNot('\t')).precomputed();
  private static final CharMatcher SEPARATOR =
      CharMatcher.whitespace().or(CharMatcher.anyOf(",;|\"，；、")).precomputed();
  private static final CharMatcher ZERO = CharMatcher.is('0');
  private static final Splitter GROUPS =
      Splitter.on(DIGIT.or(CharMatcher.is('+')).negate()).omitEmptyStrings();

  /** E.164 allows no more. */
  private static final int MOST_DIGITS = 15;

  private static final int MOST_NATIONAL_DIGITS = 11;

  /** An IMSI, an IMEI and an ICCID, in the groups in which they are printed. */
  private static final Pattern GROUPED_ID =
      Pattern.compile(
          "[2-9]\\d\\d[ -]\\d{2,3}[ -]\\d{9,10}|\\d\\d[ -]?\\d{6}[ -]\\d{6}[ -]\\d\\d?"
              + "|89\\d\\d( \\d{4}){3} \\d{3,4}");

  private static final Pattern PLAIN = Pattern.compile("\\+?[\\d ()./-]+");

  private static final Pattern DATE =
      Pattern.compile(".\\b(20\\d\\d-[01]\\d-[0-3]\\d|\\d\\d?([./])\\d\\d?\\2(20)\\d\\d)$");

  /** An international number, two numbers, or a UUID, with more glued on. */
  private static final Pattern GLUED =
      Pattern.compile(
          "\\+\\d([().-]?\\d){7}|^\\d{7,}\\P{Alnum}+\\d{7,}$"
              + "|\\P{Alnum}20\\d\\d-\\d\\d-\\d\\d|-\\p{XDigit}{4}-\\p{XDigit}{12}[^@}]");

  private static final Pattern LONG_RUN = Pattern.compile("\\d([().-]?\\d){6,16}");

  private OptOutLine() {}

  /**
   * Why a text is not one name, completing "line 3 ...".
   *
   * @param kinds its {@link NameKinds}
   * @param quoted whether it stood in double quotes
   */
  static Optional<String> fault(String text, long kinds, boolean quoted, String country) {
    if (BINARY.matchesAnyOf(text)) {
      return Optional.of("is not UTF-8 text; save it as UTF-8");
    }
    Optional<String> problem = PhoneNames.problem(text);
    if (problem.isPresent() || (kinds & NameKinds.HEXADECIMAL) != 0) {
      return problem;
    }
    String name = Spellings.bare(text);
    if ((kinds & NameKinds.TEXT) != 0) {
      return textFault(name, quoted);
    }
    String number = PhoneNames.plainNumberStart(name) >= 0 ? name : Spellings.dialled(name);
    if (number != null) {
      return isOneNumber(number, country) ? Optional.empty() : Optional.of(NO_NUMBER);
    }
    // The first rules drop whatever follows a SIP address, and much punctuation.
    boolean whole =
        PhoneNames.LETTER.matchesNoneOf(name)
            ? PLAIN.matcher(PhoneNames.inAscii(quoted ? name.replace(',', '.') : name)).matches()
            : SEPARATOR.matchesNoneOf(name);
    return whole ? Optional.empty() : Optional.of(SEVERAL);
  }

  /** The runs of digits in a text that are long enough to be a phone's number. */
  static List<String> numbersIn(String text) {
    return DIGIT.countIn(text) < FEWEST_DIGITS
        ? List.of()
        : LONG_RUN
            .matcher(CharMatcher.whitespace().removeFrom(text))
            .results()
            .map(run -> DIGIT.retainFrom(run.group()))
            .toList();
  }

  private static Optional<String> textFault(String name, boolean quoted) {
    if (SEPARATOR.matchesNoneOf(name)) {
      return DIGIT.countIn(name) >= FEWEST_DIGITS && GLUED.matcher(name).find()
          ? Optional.of(SEVERAL)
          : Optional.empty();
    }
    // A spreadsheet puts quotes around any cell with a comma, so they do not vouch for a number.
    if (DIGIT.countIn(PhoneNames.inAscii(name)) >= FEWEST_DIGITS) {
      return Optional.of(SEVERAL);
    }
    return quoted
        ? Optional.empty()
        : Optional.of(SEVERAL + ". If reports have this very name, put it in double quotes");
  }

  private static boolean isOneNumber(String number, String country) {
    List<String> groups = GROUPS.splitToList(number);
    String digits = ZERO.trimLeadingFrom(DIGIT.retainFrom(number));
    boolean plus = number.contains("+");
    if (groups.size() == 1) {
      return !plus || digits.length() <= MOST_DIGITS;
    }
    if (isValid(number, country) || GROUPED_ID.matcher(number).matches()) {
      return true;
    }
    // Operators issue numbers that the library has yet to list, so only their length can be judged.
    boolean possible =
        Dialling.isPossible(number, country)
            || Dialling.isPossible("+" + digits, "")
            || (!plus && country.isEmpty() && digits.length() <= MOST_NATIONAL_DIGITS);
    return possible && !DATE.matcher(number).find() && !hasWholeNumber(groups, country);
  }

  /** Whether some groups at either end are a number without the others. */
  private static boolean hasWholeNumber(List<String> groups, String country) {
    String all = Spellings.canonical(String.join("", groups), country);
    for (int cut = 1; cut < groups.size(); cut++) {
      String head = String.join("", groups.subList(0, cut));
      String tail = String.join("", groups.subList(cut, groups.size()));
      if (groups.get(cut - 1).length() > FEWEST_DIGITS
          || Dialling.isValid(head, country)
          || (Dialling.isValid(tail, country) && !Spellings.canonical(tail, country).equals(all))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isValid(String number, String country) {
    return Dialling.isInValidBlock(number, country)
        || Dialling.isValid(number, country)
        || (number.startsWith("00") && Dialling.isValid("+" + number.substring(2), ""));
  }
}
