package throng.client.ids;

import static throng.client.ids.IdText.DIGIT;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@link IdParser}s of the ids that a standard gives a fixed length. */
final class FixedIds {
  private static final int IMSI_DIGITS = 15;

  /** Alone, in its three parts, as a 5G core labels it, or in a network access identifier. */
  private static final Pattern IMSI =
      Pattern.compile(
          "(?i)(?:imsi[-:=] ?)?(\\d{3}[ -]?\\d{2,3}[ -]?\\d{9,10})"
              + "|[016]?(\\d{15})@[\\w.]+\\.3gppnetwork\\.org");

  /** A check digit, a spare 0 or a software version of two digits may follow these. */
  private static final int IMEI_DIGITS = 14;

  private static final Pattern IMEI =
      Pattern.compile(
          "(?i)(?:imei(?:sv)?[-:=] ?)?"
              + "((?:\\d\\d[ -]?\\d{6}|\\d{6}[ -]\\d\\d)[ -]?\\d{6}(?:[ /-]?\\d\\d?)?)");

  private static final int UUID_DIGITS = 32;
  private static final int UUID_LENGTH = 36;

  /** The figures have this bit too. */
  private static final int LOWER_CASE = 0x20;

  private static final Pattern WRAPPED_UUID = Pattern.compile("(?i)(?:urn:uuid:|0x)(.*)|\\{(.*)}");

  private FixedIds() {}

  static String imsi(String text) {
    String digits = digitsOf(text, IMSI);
    if (digits.length() != IMSI_DIGITS) {
      throw new InvalidIdException("is not one IMSI, of 15 digits");
    }
    // The codes of ITU-T E.212. 001 is for test networks.
    if ("018".indexOf(digits.charAt(0)) >= 0 && !digits.startsWith("001")) {
      throw new InvalidIdException("is no IMSI, since it begins with no country's code");
    }
    return digits;
  }

  /** Gives 15 digits, of which the last is the check digit. */
  static String imei(String text) {
    String digits = digitsOf(text, IMEI);
    if (digits.length() < IMEI_DIGITS || digits.length() > IMEI_DIGITS + 2) {
      throw new InvalidIdException("is not one IMEI, of 14 to 16 digits");
    }
    if (digits.startsWith("1")) {
      throw new InvalidIdException("is no IMEI, or has lost its leading 0; export ids as text");
    }
    char check = checkDigit(digits);
    if (digits.length() == IMEI_DIGITS + 1) {
      char last = digits.charAt(IMEI_DIGITS);
      if (last == check) {
        return digits;
      }
      if (last != '0') {
        throw new InvalidIdException("is no IMEI, since its check digit is wrong");
      }
    }
    return digits.substring(0, IMEI_DIGITS) + check;
  }

  /** By Luhn's formula. */
  private static char checkDigit(String imei) {
    int sum = 0;
    for (int i = 0; i < IMEI_DIGITS; i++) {
      int digit = (imei.charAt(i) - '0') << (i % 2);
      sum += digit / 10 + digit % 10;
    }
    return Character.forDigit(Math.floorMod(-sum, 10), 10);
  }

  /** Empty if a text is neither digits nor in one of some forms. */
  private static String digitsOf(String text, Pattern forms) {
    if (IdText.isDigits(text, 0)) {
      return text;
    }
    Matcher form = forms.matcher(IdText.typed(text));
    return form.matches() ? DIGIT.retainFrom(form.group(form.start(1) < 0 ? 2 : 1)) : "";
  }

  /** Gives 32 hexadecimal digits in lower case. */
  static String uuid(String text) {
    String digits = uuidDigits(text);
    if (digits == null) {
      digits = uuidDigits(unwrapped(text));
    }
    if (digits == null) {
      digits = uuidDigits(unwrapped(IdText.decoded(text)));
    }
    if (digits == null) {
      throw new InvalidIdException("is not one UUID, of 32 hexadecimal digits");
    }
    IdText.refusePlaceholder(digits);
    return digits;
  }

  private static String unwrapped(String text) {
    Matcher wrapped = WRAPPED_UUID.matcher(text);
    return wrapped.matches() ? wrapped.group(wrapped.start(1) < 0 ? 2 : 1) : text;
  }

  /** Null unless a text is those digits, alone or in their five groups. */
  static @Nullable String uuidDigits(String text) {
    boolean grouped = text.length() == UUID_LENGTH;
    if (!grouped && text.length() != UUID_DIGITS) {
      return null;
    }
    byte[] digits = new byte[UUID_DIGITS];
    int taken = 0;
    boolean valid = true;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (grouped && (i == 8 || i == 13 || i == 18 || i == 23)) {
        valid &= c == '-';
      } else {
        // Whether a digit is a letter can't be foreseen, so nothing here branches on that.
        valid &= HexFormat.isHexDigit(c);
        digits[taken++] = (byte) (c | LOWER_CASE);
      }
    }
    return valid ? new String(digits, StandardCharsets.ISO_8859_1) : null;
  }
}
