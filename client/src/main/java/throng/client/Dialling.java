package throng.client;

import com.google.common.base.CharMatcher;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The digits that may be dialled before or inside a number, and are no part of it. */
final class Dialling {
  private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();
  private static final int LONGEST_EXIT_CODE = 5;

  /** An exit code that is not all zeros, a country's code and the shortest of numbers. */
  private static final int FEWEST_DIGITS_ABROAD = 12;

  /** The library does not list exit codes, but shows which digits reach this number. */
  private static final String ABROAD = "447400123456";

  private static final LoadingCache<Head, String> EXIT_CODES =
      CacheBuilder.newBuilder().maximumSize(20_000).build(CacheLoader.from(Head::exitCode));

  private static final LoadingCache<String, String> USUAL_EXIT_CODES =
      CacheBuilder.newBuilder().build(CacheLoader.from(Dialling::usualExitCode));

  /** 011, 0011, 010 and 810, where the country is not stated or a spreadsheet dropped the zeros. */
  private static final Pattern AFTER_USUAL_EXIT_CODE =
      Pattern.compile("(?:11|8?10)([1-9]\\d{10,12})");

  /**
   * Mobile numbers have gained or lost a digit in these countries, and networks use both forms. The
   * library knows only one.
   */
  private static final List<OtherForm> OTHER_FORMS =
      List.of(
          new OtherForm(
              "MX",
              "52",
              Pattern.compile("(?:1|4[45])([2-9]\\d{9})"),
              "$1",
              Pattern.compile("\\d{10}"),
              List.of("521$0", "44$0")),
          new OtherForm(
              "AR",
              "54",
              Pattern.compile("([1-3]\\d{9})"),
              "9$1",
              Pattern.compile("9(\\d{10})"),
              List.of("54$1")),
          new OtherForm(
              "BR",
              "55",
              Pattern.compile("(?<a>[1-9]{2})([6-9]\\d{7})"),
              "${a}9$2",
              Pattern.compile("(\\d\\d)9([6-9]\\d{7})"),
              List.of("55$1$2")));

  private static final int TAIL_DIGITS = 4;

  /** The library takes microseconds for a number, and a list may have millions. */
  private static final LoadingCache<Head, Boolean> VALID_BLOCKS =
      CacheBuilder.newBuilder()
          .maximumSize(100_000)
          .build(CacheLoader.from(Head::beginsValidBlock));

  /** {@code national} becomes {@code current}, and {@code back} becomes each of {@code others}. */
  private record OtherForm(
      String country,
      String code,
      Pattern national,
      String current,
      Pattern back,
      List<String> others) {
    void addOthers(String digits, List<String> to) {
      Matcher match = back.matcher(digits);
      if (match.matches()) {
        others.forEach(other -> to.add(match.replaceFirst(other)));
      }
    }

    Optional<String> international(String digits) {
      Matcher match = national.matcher(digits);
      return match.matches() ? Optional.of(code + match.replaceFirst(current)) : Optional.empty();
    }
  }

  private record Head(String digits, String country) {
    boolean beginsValidBlock() {
      return isValid(digits + "0".repeat(TAIL_DIGITS), country)
          && isValid(digits + "9".repeat(TAIL_DIGITS), country);
    }

    String exitCode() {
      String code = digits;
      while (!code.isEmpty()
          && !parse(code + ABROAD, country).equals(parse("+" + ABROAD, country))) {
        code = code.substring(0, code.length() - 1);
      }
      return code;
    }
  }

  private Dialling() {}

  /** Takes the digits of a number with no plus. An exit code of zeros alone may be left on. */
  static String withoutExitCode(String digits, String country) {
    if (country.isEmpty() || digits.length() < FEWEST_DIGITS_ABROAD || !digits.startsWith("0")) {
      return digits;
    }
    String code =
        EXIT_CODES.getUnchecked(new Head(digits.substring(0, LONGEST_EXIT_CODE), country));
    if (CharMatcher.is('0').matchesAllOf(code)) {
      return digits;
    }
    String rest = digits.substring(code.length());
    // People write 00 for a plus in every country.
    boolean plus = digits.startsWith("00") && isValid("+" + digits.substring(2), "");
    return !plus && isPossible("+" + rest, "") ? rest : digits;
  }

  /** Takes what {@link CountryCodes} made of a number, and gives it in a form that that knows. */
  static String current(String digits, String country) {
    for (OtherForm form : OTHER_FORMS) {
      Optional<String> current =
          digits.startsWith(form.code)
              ? form.international(digits.substring(form.code.length()))
              : Optional.empty();
      if (current.isEmpty() && country.equals(form.country)) {
        current = form.international(digits);
      }
      if (current.isPresent()) {
        return current.get();
      }
    }
    if (digits.startsWith("1") || digits.startsWith("810")) {
      Matcher exit = AFTER_USUAL_EXIT_CODE.matcher(digits);
      if (exit.matches() && isValid("+" + exit.group(1), "")) {
        return exit.group(1);
      }
    }
    return digits;
  }

  /**
   * The forms that these rules join to a number, and the first rules may keep apart. Takes its
   * {@link #current} digits, with a code if it is not of that country.
   */
  static List<String> otherForms(String digits, String country) {
    List<String> others = new ArrayList<>();
    for (OtherForm form : OTHER_FORMS) {
      if (digits.startsWith(form.code)) {
        form.addOthers(digits.substring(form.code.length()), others);
      }
      if (country.equals(form.country)) {
        form.addOthers(digits, others);
      }
    }
    if (!country.isEmpty() && CountryCodes.national(digits, false).isPresent()) {
      others.add(USUAL_EXIT_CODES.getUnchecked(country) + digits);
    }
    return others;
  }

  private static String usualExitCode(String country) {
    PhoneNumber abroad = parse("+" + ABROAD, "").orElseThrow();
    String dialled =
        Spellings.DIGIT.retainFrom(NUMBERS.formatOutOfCountryCallingNumber(abroad, country));
    return dialled.endsWith(ABROAD) ? dialled.replace(ABROAD, "") : "";
  }

  /** Whether the library lists a number, in this form or its {@link #current} one. */
  static boolean isValid(String text, String country) {
    return parse(text, country).filter(NUMBERS::isValidNumber).isPresent()
        || otherForm(text, country).filter(NUMBERS::isValidNumber).isPresent();
  }

  /** Whether the library lists some digits as a mobile number, at home or after a lost plus. */
  static boolean isMobile(String digits, String country) {
    return Stream.of(digits, "+" + CharMatcher.is('0').trimLeadingFrom(digits))
        .flatMap(text -> parse(text, country).stream())
        .anyMatch(Dialling::isMobile);
  }

  static boolean isMobile(PhoneNumber number) {
    PhoneNumberType type = NUMBERS.getNumberType(number);
    return type == PhoneNumberType.MOBILE || type == PhoneNumberType.FIXED_LINE_OR_MOBILE;
  }

  /** Whether the first and last numbers that differ from it only in their last digits are valid. */
  static boolean isInValidBlock(String number, String country) {
    String digits = (number.contains("+") ? "+" : "") + Spellings.DIGIT.retainFrom(number);
    return VALID_BLOCKS.getUnchecked(
        new Head(digits.substring(0, digits.length() - TAIL_DIGITS), country));
  }

  /** Whether a number has a length that its country uses. */
  static boolean isPossible(String text, String country) {
    return parse(text, country).filter(NUMBERS::isPossibleNumber).isPresent()
        || otherForm(text, country).isPresent();
  }

  private static Optional<PhoneNumber> otherForm(String text, String country) {
    String digits = CharMatcher.is('0').trimLeadingFrom(Spellings.DIGIT.retainFrom(text));
    String current = current(digits, country);
    return current.equals(digits) ? Optional.empty() : parse("+" + current(current, ""), "");
  }

  private static Optional<PhoneNumber> parse(String text, String country) {
    try {
      return Optional.of(NUMBERS.parse(text, country));
    } catch (NumberParseException e) {
      return Optional.empty();
    }
  }
}
