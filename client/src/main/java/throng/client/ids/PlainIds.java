package throng.client.ids;

import static throng.client.ids.IdText.DIGIT;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import throng.model.Accents;

/**
 * The names of plainly written ids, under a phone key that was made for no kind. Releases up to
 * 0.6.0 gave them the same, and their feeds may still run, so these never change. Those releases
 * guessed at other spellings, which are refused here.
 */
final class PlainIds implements IdParser {
  private static final CharMatcher LETTER =
      CharMatcher.forPredicate(Character::isLetter).precomputed();
  private static final CharMatcher DIALLED = CharMatcher.anyOf("0123456789 ().-").precomputed();
  private static final CharMatcher HEX = CharMatcher.anyOf("0123456789abcdef").precomputed();
  private static final CharMatcher HEX_OR_PUNCTUATION =
      HEX.or(CharMatcher.anyOf(" -.:(){}")).precomputed();

  private static final CharMatcher IN_A_WORD =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(DIGIT)
          .or(CharMatcher.anyOf("-_"))
          .precomputed();

  /** No hexadecimal digit, and the first letter of no label that needs no colon. */
  private static final CharMatcher FIRST_OF_A_WORD =
      IN_A_WORD.and(LETTER).and(CharMatcher.noneOf("abcdefimABCDEFIM")).precomputed();

  /** Digits after a standard label. The first rules knew only the labels of the first group. */
  private static final Pattern LABELLED =
      Pattern.compile(
          "(?i)(?:(tel:|sips?:(?=\\+)|msisdn-|imsi-)|sips?:|imei-)"
              + "(\\+?(?:\\d-?){7,}+)(?:@[\\w.:-]++)?(?:;user=phone)?");

  /** With fewer digits, punctuation may tell ids apart: 3-17 and 31-7. */
  private static final int FEWEST_PUNCTUATED_DIGITS = 9;

  private static final Pattern PUNCTUATED =
      Pattern.compile("(?![1-9]\\d{0,2}(\\.\\d{1,3}){3}$)\\(?\\+? ?[\\d(][\\d ()./-]*+");

  /** No subscriber's number has fewer. */
  private static final int FEWEST_DIGITS = 7;

  /** A number with anything else around it, which earlier releases may have taken off. */
  private static final Pattern WRAPPED =
      Pattern.compile(
          "(?is)(?:.*<|=\")?(?:(?:tel|sips?|sms|callto|whatsapp|phone|mobile):"
              + "|(?:msisdn|imsi|imei|e164)[-:=_ ]?) ?[(+%\\d][^@;]*(?<=[\\d()>./~ -])(?:[@;].*)?"
              + "|(?:.*<|=\")?(?:[(+]|%2B)*+[\\d ()./~-]++[@;>].*"
              + "|(?:.*<|=\"|\\(?%2B|\\(?\\+)[\\d ()./~+%B-]++|[\\d ()./-]*+~[\\d ()./~-]*+");

  private static final Pattern SHORT_LABELLED =
      Pattern.compile("(?is)(?:tel:|sips?:(?=\\+)|msisdn-|imsi-)[+\\d\\s().-]++(?:[@;].*)?");

  /** A UUID, a MAC address, an IMEI, or a number with spaces or in the North American form. */
  private static final Pattern GROUPED =
      Pattern.compile(
          "\\{?\\w{8}(-\\w{4}){3}-\\w{12}}?|\\w\\w([:-]\\w\\w){5,7}|\\w{4}(\\.\\w{4}){2}"
              + "|\\d\\d-\\d{6}-\\d{6}-\\d\\d?|(1-)?\\d{3}-\\d{3}-\\d{4}|[\\d()][\\d-]*+[ )][\\d ()-]*+");

  private static final int SHORTEST_GROUPED_ID = 8;

  private final boolean hasCountry;
  private final boolean firstRules;
  private final PlainDigits digits;

  /** The country may be empty. A key from 0.5.0 or earlier goes by the first rules. */
  PlainIds(String country, boolean firstRules) {
    hasCountry = !country.isEmpty();
    this.firstRules = firstRules;
    digits = new PlainDigits(country, firstRules);
  }

  @Override
  public String plain(String text) {
    return text;
  }

  @Override
  public String name(String text) {
    int start = text.startsWith("+") ? 1 : 0;
    if (IdText.isDigits(text, start)) {
      return digits.name(text.substring(start));
    }
    if (isWord(text)) {
      return text;
    }
    if (!IdText.INVISIBLE.trimFrom(text).equals(text)) {
      throw new InvalidIdException("has an invisible character at one end");
    }
    String decoded = IdText.decoded(text);
    if (!decoded.equals(text) && !digits.isBinaryCoded(text)) {
      refuseIf(firstRules || decoded.startsWith("0x"));
      return name(decoded);
    }
    String whole = IdText.unformatted(text);
    if (!whole.equals(text)) {
      return name(whole);
    }
    int count = DIGIT.countIn(text);
    if (count > 0 && isNumber(text, count)) {
      return digits.name(DIGIT.retainFrom(text));
    }
    String uuid = FixedIds.uuidDigits(text);
    if (uuid == null && LETTER.matchesAnyOf(text) && count >= FEWEST_DIGITS) {
      Matcher labelled = LABELLED.matcher(text);
      if (labelled.matches()) {
        String number = labelled.group(2);
        boolean grouped = !number.startsWith("+") && number.contains("-");
        refuseIf(firstRules && (labelled.start(1) < 0 || grouped));
        return digits.name(DIGIT.retainFrom(number));
      }
    }
    String name = uuid == null ? other(text) : uuid;
    return IdText.isDigits(name, 0) ? digits.name(name) : Accents.compose(name);
  }

  /** Spares most texts the patterns: nothing below changes such a one. */
  private static boolean isWord(String text) {
    return FIRST_OF_A_WORD.matches(text.charAt(0)) && IN_A_WORD.matchesAllOf(text);
  }

  private boolean isNumber(String text, int digitCount) {
    return (text.startsWith("+") && DIALLED.matchesAllOf(text.substring(1)))
        || (!firstRules
            && digitCount >= FEWEST_PUNCTUATED_DIGITS
            && LETTER.matchesNoneOf(text)
            && PUNCTUATED.matcher(text).matches());
  }

  private String other(String text) {
    String ascii = IdText.inAscii(CharMatcher.whitespace().collapseFrom(text, ' '));
    int count = DIGIT.countIn(ascii);
    if (count > 0) {
      boolean wordless = LETTER.matchesNoneOf(ascii);
      refuseIf(wordless && !ascii.equals(text));
      refuseIf(count >= FEWEST_DIGITS && WRAPPED.matcher(ascii).matches());
      refuseIf(!wordless && ascii.length() > "tel:".length() && isShortLabelled(ascii));
    }
    String name = hexadecimal(text);
    // With a country, those releases asked whether the rest could be dialled there.
    refuseIf(hasCountry && count > 1 && LETTER.matchesNoneOf(text) && !IdText.isDigits(name, 0));
    return name;
  }

  private static boolean isShortLabelled(String text) {
    return "tsmiTSMI".indexOf(text.charAt(0)) >= 0 && SHORT_LABELLED.matcher(text).matches();
  }

  /** Hexadecimal in lower case and without the punctuation of its usual forms; other text as is. */
  private static String hexadecimal(String text) {
    String id = withoutPrefix(withoutPrefix(Ascii.toLowerCase(text), "urn:uuid:"), "0x");
    // No program writes hexadecimal in both cases, and short ids in base 62 often look like it.
    boolean mixed =
        !text.equals(id) && !text.equals(Ascii.toUpperCase(id)) && text.length() == id.length();
    if (!HEX_OR_PUNCTUATION.matchesAllOf(id) || (mixed && text.length() < SHORTEST_GROUPED_ID)) {
      return text;
    }
    String hex = HEX.retainFrom(id);
    return hex.length() >= SHORTEST_GROUPED_ID && GROUPED.matcher(id).matches() ? hex : id;
  }

  private static String withoutPrefix(String id, String prefix) {
    return id.startsWith(prefix) && id.length() > prefix.length()
        ? id.substring(prefix.length())
        : id;
  }

  static void refuseIf(boolean unusual) {
    if (unusual) {
      throw new InvalidIdException(
          "is a number in a spelling that needs a phone key for its kind; write only its digits,"
              + " or state the kind with 'throng set ids=KIND' and run 'throng cert rotate'");
    }
  }
}
