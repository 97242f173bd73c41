package throng.client.ids;

import static com.google.common.base.Preconditions.checkArgument;
import static throng.client.ids.IdText.DIGIT;

import com.google.common.base.CharMatcher;
import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the phone numbers that libphonenumber holds valid, as they are written in one country. The
 * library finds a number in any text, so it is given only digits.
 */
final class NumberParser implements IdParser {
  private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();

  /** A number in a link (RFC 3966), in a SIP address, or as a 5G core labels it. */
  private static final Pattern WRAPPED =
      Pattern.compile(
          "(?i)<?(?:tel:|sips?:|msisdn[-:=] ?)?(?<number>(?:%2B)?[+\\d ()./-]++)"
              + "(?:;phone-context=(?<context>\\+[\\d.-]++|[a-z][\\w.-]*+))?"
              + "(?:@[\\w.:-]++)?(?:;user=phone)?>?");

  private static final CharMatcher DIALLED = CharMatcher.anyOf("0123456789 ()./~-").precomputed();
  private static final CharMatcher BRACKETS = CharMatcher.anyOf("()");

  /** The library holds its mobile numbers valid both with and without their leading 0. */
  private static final String GABON = "+241";

  private static final int SHORT_GABONESE_LENGTH = GABON.length() + 7;

  private static final int MAX_CODE_DIGITS = 3;

  private final String country;
  private final String homeCode;
  private final MobilePlans plans;
  private final boolean hasOneForm;

  NumberParser(String country) {
    checkArgument(
        NUMBERS.getSupportedRegions().contains(country),
        "country %s has no phone numbers of its own",
        country);
    this.country = country;
    homeCode = "+" + NUMBERS.getCountryCodeForRegion(country);
    plans = new MobilePlans(country);
    hasOneForm = !homeCode.equals(GABON) && !SecondForms.COUNTRIES.contains(country);
  }

  /**
   * Networks leave out the plus, so some digits can be both a number of this country and a foreign
   * one with its code. The two get one name, which can't make one phone two.
   */
  @Override
  public String name(String text) {
    String number = plain(text);
    if (text.contains("+") || number.length() != text.length() + 1) {
      number = withoutItsPlus(number);
    }
    return number.substring(number.startsWith(homeCode) ? homeCode.length() : 1);
  }

  @Override
  public int startOfName(String text) {
    return hasOneForm && !text.startsWith("00") ? plans.startAtHome(text) : -1;
  }

  @Override
  public @Nullable String otherReading(String text) {
    String number = plain(text);
    String other =
        number.startsWith(homeCode) ? withAPlus(DIGIT.retainFrom(text)) : withoutItsPlus(number);
    return number.equals(other) ? null : other;
  }

  /** Only the library knows the plans of countries that share another's code. */
  private @Nullable String withAPlus(String digits) {
    String number = "+" + digits;
    boolean sharedCode =
        !number.startsWith(homeCode)
            && IntStream.rangeClosed(1, Math.min(MAX_CODE_DIGITS, digits.length()))
                .map(end -> Integer.parseInt(digits, 0, end, 10))
                .anyMatch(code -> NUMBERS.getRegionCodesForCountryCode(code).size() > 1);
    return sharedCode ? validOrNull(number) : plans.match(number);
  }

  /** The number that a roamer's is read as, once a network has dropped its plus. */
  private String withoutItsPlus(String number) {
    String read = number.startsWith(homeCode) ? null : validOrNull(number.substring(1));
    return read == null ? number : read;
  }

  /** Gives the number in E.164. */
  @Override
  public String plain(String text) {
    if (IdText.isDigits(text, text.startsWith("+") ? 1 : 0)) {
      return valid(text);
    }
    String written = unwrapped(IdText.typed(text));
    String number = valid(digitsOf(written));
    if (mayEndInAValue(written)) {
      throw new InvalidIdException("may be a number and a second value; write only its digits");
    }
    return number;
  }

  private static String unwrapped(String text) {
    if (isDialled(text)) {
      return text;
    }
    Matcher parts = WRAPPED.matcher(text);
    if (parts.matches()) {
      String number = parts.group("number").replace("%2B", "+").replace("%2b", "+");
      String context = parts.group("context");
      boolean local = context != null && context.startsWith("+") && !number.contains("+");
      String whole = local ? context + number : number;
      if (isDialled(whole)) {
        return whole;
      }
    }
    throw new InvalidIdException("is not one phone number, and nothing else");
  }

  private static boolean isDialled(String text) {
    int start = text.startsWith("(+") ? 2 : text.startsWith("+") ? 1 : 0;
    return DIALLED.matchesAllOf(text.substring(start));
  }

  private static String digitsOf(String written) {
    return (written.contains("+") ? "+" : "") + DIGIT.retainFrom(written);
  }

  /** Where numbers vary in length, {@code 0664 1234567 12} is valid with and without its end. */
  private boolean mayEndInAValue(String written) {
    int space = written.lastIndexOf(' ');
    if (space < 0) {
      return false;
    }
    String head = written.substring(0, space).stripTrailing();
    int groupBefore = DIGIT.countIn(head.substring(head.lastIndexOf(' ') + 1));
    return 2 * BRACKETS.trimFrom(written.substring(space + 1)).length() <= groupBefore
        && plans.match(digitsOf(head)) != null;
  }

  /** Takes digits, perhaps after a plus. */
  private String valid(String digits) {
    String number = validOrNull(digits);
    if (number == null) {
      throw new InvalidIdException(
          "is no valid phone number of %s, nor of another country with its code"
              .formatted(country));
    }
    if (digits.startsWith("00") && dialsAnother(digits, number)) {
      throw new InvalidIdException("may be either of two numbers; write it with a plus");
    }
    return number;
  }

  /** In Hong Kong, 0081 is both a carrier's exit code and the way to Japan. */
  private boolean dialsAnother(String digits, String number) {
    String abroad = plans.match("+" + digits.substring(2));
    PhoneNumber other = abroad == null || current(abroad).equals(number) ? null : read(abroad);
    return other != null
        && DIGIT.retainFrom(NUMBERS.formatOutOfCountryCallingNumber(other, country)).equals(digits);
  }

  private @Nullable String validOrNull(String digits) {
    String number = byPlans(digits);
    return number == null ? byLibrary(digits) : number;
  }

  /** What {@link #byLibrary} gives, or null if that takes the library. */
  @Nullable String byPlans(String digits) {
    String number = plans.match(digits);
    if (number != null) {
      return current(number);
    }
    boolean hasCode = digits.startsWith("+") || digits.regionMatches(0, homeCode, 1, 2);
    String current = hasCode ? SecondForms.current(digits, digits.startsWith("+") ? 1 : 0) : null;
    return current == null ? null : plans.match("+" + current);
  }

  /** Digits are read as dialled here, unless only a lost plus makes them a mobile number. */
  @Nullable String byLibrary(String digits) {
    PhoneNumber dialled = read(digits);
    if (!digits.startsWith("+") && (dialled == null || !isMobile(dialled))) {
      // People write 00 for a plus in every country.
      PhoneNumber abroad = read("+" + (digits.startsWith("00") ? digits.substring(2) : digits));
      dialled = dialled == null || (abroad != null && isMobile(abroad)) ? abroad : dialled;
    }
    return dialled == null ? null : NUMBERS.format(dialled, PhoneNumberFormat.E164);
  }

  /** A valid number in its current form, or null. */
  private @Nullable PhoneNumber read(String digits) {
    try {
      PhoneNumber number = NUMBERS.parse(digits, country);
      String written = "+" + number.getCountryCode() + NUMBERS.getNationalSignificantNumber(number);
      String current = current(written);
      number = current.equals(written) ? number : NUMBERS.parse(current, country);
      return NUMBERS.isValidNumber(number) ? number : null;
    } catch (NumberParseException e) {
      return null;
    }
  }

  private String current(String number) {
    if (number.length() == SHORT_GABONESE_LENGTH && number.startsWith(GABON)) {
      String whole = GABON + "0" + number.substring(GABON.length());
      return plans.match(whole) == null ? number : whole;
    }
    String other = SecondForms.current(number, 1);
    return other == null || plans.match("+" + other) == null ? number : "+" + other;
  }

  static boolean isMobile(PhoneNumber number) {
    PhoneNumberType type = NUMBERS.getNumberType(number);
    return type == PhoneNumberType.MOBILE || type == PhoneNumberType.FIXED_LINE_OR_MOBILE;
  }
}
