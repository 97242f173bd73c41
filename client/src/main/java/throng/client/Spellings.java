package throng.client;

import com.google.common.base.CharMatcher;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The second version of the spelling rules. It takes a name out of what networks and programs wrap
 * it in, and leaves the rest to the {@linkplain PhoneNames#canonical first}. So a plainly written
 * name has the same hash under both.
 */
final class Spellings {
  /** No subscriber's number has fewer. */
  static final int FEWEST_DIGITS = 7;

  static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private static final CharMatcher DIGIT_OR_SPACE = CharMatcher.anyOf("0123456789 ").precomputed();
  private static final CharMatcher AROUND =
      PhoneNames.PADDING.or(PhoneNames.INVISIBLE).precomputed();

  /** With fewer digits, and no plus or label, punctuation may tell ids apart: 3-17 and 31-7. */
  private static final int FEWEST_UNMARKED_DIGITS = 9;

  /** A number, perhaps as a spreadsheet's formula, a link (RFC 3966) or a SIP address. */
  private static final Pattern WRAPPED =
      Pattern.compile(
          "(?i)(?:[^<>]*+<|=\")?"
              + "(?<label>(?:tel|sips?|sms|callto|whatsapp|phone|mobile): ?"
              + "|(?:msisdn|imsi|imei|e164)[-:=_ ]?+ ?)?"
              + "(?<number>\\(?(?:\\+|%2B)? ?[\\d(][\\d ()./~-]*+)"
              + "(?:;[a-z][\\w-]*+(?:=[\\w.+%-]*+)?){0,9}+"
              + "(?<host>@[\\w.:\\[\\]-]++)?"
              + "(?:>?;[a-z][\\w-]*+(?:=[\\w.+%-]*+)?){0,9}+>?");

  private static final Pattern CONTEXT = Pattern.compile("(?i);phone-context=(\\+[\\d.-]+)");

  /** In a network access identifier, a digit before the IMSI names the way to authenticate. */
  private static final Pattern ACCESS_ID =
      Pattern.compile("(?i)[016](\\d{15})@(?:nai|wlan)\\.[\\w.]+\\.3gppnetwork\\.org");

  /** An IPv4 address, and a whole number with a decimal point. */
  private static final Pattern NOT_DIALLED =
      Pattern.compile("[1-9]\\d{0,2}(\\.\\d{1,3}){3}|\\+?\\d+\\.0+");

  private static final Pattern BYTES = Pattern.compile("0x(?:\\p{XDigit}{2})++");

  /** A few random bytes are often printable, so short texts get fewer characters. */
  private static final Pattern TEXT =
      Pattern.compile("([\\p{L}\\d _.:+-]+)|([^\\p{Cc}\uFFFD]{7,})[\\x00\\r\\n]*");

  private Spellings() {}

  /** The one spelling of a name. The country may be empty. */
  static String canonical(String text, String country) {
    String name = text;
    if (PhoneNames.plainNumberStart(text) < 0) {
      name = bare(text);
      String number = dialled(name);
      if (number != null) {
        String digits = DIGIT.retainFrom(number);
        name = number.contains("+") ? digits : Dialling.withoutExitCode(digits, country);
      }
    }
    name = PhoneNames.canonical(name, country);
    String current = DIGIT.matchesAllOf(name) ? Dialling.current(name, country) : name;
    return current.equals(name) ? name : canonical(current, country);
  }

  /** A name with nothing around it, and as text if it came as bytes. */
  static String bare(String text) {
    return AROUND.trimFrom(decoded(text));
  }

  /**
   * The text that some bytes hold, if the name is {@code 0x} and their hexadecimal; otherwise the
   * name. A binary id can read as text by chance, so opt-outs are checked in both readings.
   */
  static String decoded(String name) {
    if (!name.startsWith("0x") || !BYTES.matcher(name).matches()) {
      return name;
    }
    String hex = name.substring(2);
    Matcher text = TEXT.matcher(new String(HexFormat.of().parseHex(hex), StandardCharsets.UTF_8));
    // A number in binary-coded decimal has mostly printable bytes.
    if (!text.matches() || (DIGIT.matchesAllOf(hex) && Dialling.isValid("+" + hex, ""))) {
      return name;
    }
    return text.group(text.start(1) < 0 ? 2 : 1);
  }

  /** The number that a {@link #bare} name is, with its plus and punctuation; or null. */
  static @Nullable String dialled(String name) {
    String typed =
        CharMatcher.ascii().matchesAllOf(name)
            ? name
            : PhoneNames.inAscii(Normalizer.normalize(name, Normalizer.Form.NFKC));
    int digits = DIGIT.countIn(typed);
    if (digits < FEWEST_DIGITS) {
      return null;
    }
    // The usual forms need no pattern.
    if (digits == typed.length()
        || (digits >= FEWEST_UNMARKED_DIGITS
            && DIGIT_OR_SPACE.matchesAllOf(typed.substring(typed.startsWith("+") ? 1 : 0)))) {
      return typed;
    }
    Matcher access = ACCESS_ID.matcher(typed);
    if (access.matches()) {
      return access.group(1);
    }
    Matcher parts = WRAPPED.matcher(typed);
    if (!parts.matches()) {
      return null;
    }
    String number = parts.group("number").replace("%2B", "+").replace("%2b", "+");
    Matcher context = CONTEXT.matcher(typed);
    if (!number.contains("+") && typed.contains(";") && context.find()) {
      number = context.group(1) + number;
    }
    boolean labelled = parts.start("label") >= 0;
    boolean marked = labelled || parts.start("host") >= 0 || number.contains("+");
    boolean enough = DIGIT.countIn(number) >= (marked ? FEWEST_DIGITS : FEWEST_UNMARKED_DIGITS);
    return enough && (labelled || !typed.contains(";")) && !NOT_DIALLED.matcher(number).matches()
        ? number
        : null;
  }
}
