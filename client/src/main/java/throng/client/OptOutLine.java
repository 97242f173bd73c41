package throng.client;

import static throng.client.Spellings.DIGIT;
import static throng.client.Spellings.FEWEST_DIGITS;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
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
  static final String QUOTE_IT = ". If reports have this very name, put it in double quotes";

  private static final CharMatcher BINARY =
      CharMatcher.javaIsoControl().and(CharMatcher.isNot('\t')).precomputed();
  private static final CharMatcher SEPARATOR =
      CharMatcher.whitespace().or(CharMatcher.anyOf(",;|\"，；、")).precomputed();

  /** What word processors make of quotes and hyphens. */
  private static final CharMatcher TYPOGRAPHIC =
      CharMatcher.inRange('‐', '‟').or(CharMatcher.anyOf("«»")).precomputed();

  private static final CharMatcher ZERO = CharMatcher.is('0');
  private static final Splitter GROUPS =
      Splitter.on(DIGIT.or(CharMatcher.is('+')).negate()).omitEmptyStrings();

  /** E.164 allows no more. */
  private static final int MOST_DIGITS = 15;

  private static final int MOST_NATIONAL_DIGITS = 11;

  /** Hardly any number has more after its area's or network's code. */
  private static final int MOST_LOCAL_DIGITS = 8;

  /** Groups that a space sets apart from others which are joined more closely. */
  private static final Pattern SET_APART = Pattern.compile("(.*\\d[.-]\\d++) [\\d ]++");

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
          "\\+\\d([().-]?\\d){7}|^\\d{7,}\\W+\\d{7,}$"
              + "|\\P{Alnum}20\\d\\d-\\d\\d-\\d\\d|-\\p{XDigit}{4}-\\p{XDigit}{12}[^@}]");

  /** Some programs quote every cell, so quotes do not vouch for a dialled number or a date. */
  private static final Pattern NO_ID =
      Pattern.compile("\\+\\d([().-]?\\d){7}|\\W20\\d\\d-\\d\\d-\\d\\d");

  /** An item's number before a name, or a count in brackets after it. */
  private static final Pattern NUMBERED = Pattern.compile("^\\d+[.)] |\\(\\d+\\)$");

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
    Optional<String> fault = shapeFault(name, kinds, quoted, country);
    if (fault.isPresent() && mayBeId(name, kinds, country)) {
      return quoted ? Optional.empty() : Optional.of(fault.get() + QUOTE_IT);
    }
    return fault;
  }

  /** Whether a name may be an id of several parts, such as an account and one of its lines. */
  private static boolean mayBeId(String name, long kinds, String country) {
    if (SEPARATOR.matchesAnyOf(name) || NO_ID.matcher(name).find()) {
      return false;
    }
    if ((kinds & NameKinds.TEXT) != 0
        && (name.contains("_") || PhoneNames.LETTER.matchesAnyOf(name))) {
      return true;
    }
    String digits = DIGIT.retainFrom(name);
    int cut = 0;
    for (String group : GROUPS.split(name)) {
      cut += DIGIT.countIn(group);
      if (cut < digits.length()
          && (Dialling.isMobile(digits.substring(0, cut), country)
              || Dialling.isMobile(digits.substring(cut), country))) {
        return false;
      }
    }
    return true;
  }

  private static Optional<String> shapeFault(
      String name, long kinds, boolean quoted, String country) {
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
            ? isOneShortNumber(name, quoted, country)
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

  /**
   * The other numbers that a line in groups may mean, if the groups at one end are a further value.
   * Where numbers vary in length nothing tells the readings apart, so the list holds each.
   */
  static List<String> shorterReadings(String text, String country) {
    String number =
        PhoneNames.plainNumberStart(text) >= 0 ? "" : PhoneNames.inAscii(Spellings.bare(text));
    List<String> readings = new ArrayList<>();
    boolean international = number.contains("+") || number.startsWith("00");
    for (int cut = number.indexOf(' '); cut >= 0; cut = number.indexOf(' ', cut + 1)) {
      String head = number.substring(0, cut);
      if (mayBeWhole(head, country)) {
        readings.add(head);
      }
      String tail = number.substring(cut + 1);
      // The local part of a valid number may be another subscriber's whole number.
      if (!international
          && (mayBeWhole(number, country)
              ? isLongEnoughAlone(tail) && mayBeWhole(tail, country)
              : Dialling.isValid(tail, country))) {
        readings.add(tail);
      }
    }
    return readings;
  }

  /** With no country, the library can't judge a national number. */
  private static boolean mayBeWhole(String groups, String country) {
    return (country.isEmpty() && !groups.contains("+"))
        ? isLongEnoughAlone(groups)
        : DIGIT.countIn(groups) >= FEWEST_DIGITS && Dialling.isInValidBlock(groups, country);
  }

  private static boolean isLongEnoughAlone(String groups) {
    return ZERO.trimLeadingFrom(DIGIT.retainFrom(groups)).length() > MOST_LOCAL_DIGITS;
  }

  private static Optional<String> textFault(String name, boolean quoted) {
    if (!quoted && TYPOGRAPHIC.matchesAnyOf(name) && SEPARATOR.matchesNoneOf(name)) {
      return Optional.of("has a curly quote or a long dash, which a word processor may have made");
    }
    if (SEPARATOR.matchesNoneOf(name)) {
      return DIGIT.countIn(name) >= FEWEST_DIGITS && GLUED.matcher(name).find()
          ? Optional.of(SEVERAL)
          : Optional.empty();
    }
    // A spreadsheet puts quotes around any cell with a comma, so they do not vouch for a number.
    if (DIGIT.countIn(PhoneNames.inAscii(name)) >= FEWEST_DIGITS) {
      return Optional.of(SEVERAL);
    }
    return quoted ? Optional.empty() : Optional.of(SEVERAL + QUOTE_IT);
  }

  /**
   * Takes a number that is too short for {@link Spellings#dialled}, or that a spreadsheet wrote.
   */
  private static boolean isOneShortNumber(String name, boolean quoted, String country) {
    String number = PhoneNames.inAscii(name);
    if (!PLAIN.matcher(number).matches()) {
      return quoted && PhoneNames.FORMATTED.matcher(number).matches();
    }
    return !NUMBERED.matcher(number).find()
        && !(number.contains(" ") && hasStrayLastGroup(GROUPS.splitToList(number), country));
  }

  private static boolean isOneNumber(String number, String country) {
    List<String> groups = GROUPS.splitToList(number);
    String digits = ZERO.trimLeadingFrom(DIGIT.retainFrom(number));
    boolean plus = number.contains("+");
    if (groups.size() == 1) {
      return !plus || digits.length() <= MOST_DIGITS;
    }
    if (NUMBERED.matcher(number).find()) {
      return false;
    }
    if (GROUPED_ID.matcher(number).matches()) {
      return true;
    }
    if (isValid(number, country)) {
      Matcher apart = SET_APART.matcher(number);
      return !hasStrayLastGroup(groups, country)
          && !(apart.matches() && Dialling.isMobile(DIGIT.retainFrom(apart.group(1)), country));
    }
    // Operators issue numbers that the library has yet to list, so only their length can be judged.
    boolean possible =
        Dialling.isPossible(number, country)
            || Dialling.isPossible("+" + digits, "")
            || (!plus && country.isEmpty() && digits.length() <= MOST_NATIONAL_DIGITS);
    return possible && !DATE.matcher(number).find() && !hasWholeNumber(groups, country);
  }

  /**
   * Where numbers vary in length, one with a further value is often valid too. People cut a number
   * into groups of like size, so a far shorter last group after a whole number is such a value.
   */
  private static boolean hasStrayLastGroup(List<String> groups, String country) {
    int last = groups.size() - 1;
    return last > 0
        && 2 * groups.get(last).length() <= groups.get(last - 1).length()
        && Dialling.isMobile(DIGIT.retainFrom(String.join("", groups.subList(0, last))), country);
  }

  /** Whether some groups at either end are a number without the others. */
  private static boolean hasWholeNumber(List<String> groups, String country) {
    String all = Spellings.canonical(String.join("", groups), country);
    for (int cut = 1; cut < groups.size(); cut++) {
      String head = String.join("", groups.subList(0, cut));
      String tail = String.join("", groups.subList(cut, groups.size()));
      if (groups.get(cut - 1).length() > FEWEST_DIGITS
          || (isLongEnoughAlone(groups.get(cut)) && !mayBeCode(head))
          || Dialling.isValid(head, country)
          || (Dialling.isValid(tail, country) && !Spellings.canonical(tail, country).equals(all))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Of single digits, only the countries' codes 1 and 7, and the prefixes 0 and 8, begin a number.
   */
  private static boolean mayBeCode(String head) {
    String code = ZERO.trimLeadingFrom(DIGIT.retainFrom(head));
    return code.length() != 1 || "178".contains(code);
  }

  private static boolean isValid(String number, String country) {
    return Dialling.isInValidBlock(number, country)
        || Dialling.isValid(number, country)
        || (number.startsWith("00") && Dialling.isValid("+" + number.substring(2), ""));
  }
}
