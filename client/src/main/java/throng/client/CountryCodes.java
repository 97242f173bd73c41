package throng.client;

import com.google.common.collect.Range;
import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.ValidationResult;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Gives a number one form, however it is dialled. A plus and leading zeros are often lost. */
final class CountryCodes {
  private static final int MIN_DIGITS = 10;

  /** An IMSI or an IMEI has more. */
  private static final int MAX_DIGITS = 14;

  private static final int MAX_CODE_DIGITS = 3;
  private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();
  private static final Set<Integer> CODES = NUMBERS.getSupportedCallingCodes();

  /**
   * Numbering plans go by leading digits, so numbers that differ only in so many last ones are a
   * block.
   */
  private static final int TAIL_DIGITS = 4;

  /** Longer names are mostly IMSIs, which lie far apart. */
  private static final int LONG_TAIL_DIGITS = 7;

  /** In a shorter number the last digits may matter, and a longer one is no phone's. */
  private static final Range<Integer> IN_BLOCKS = Range.closed(9, 17);

  private static final Range<Integer> IN_BLOCKS_WITH_CODE = Range.closed(11, MAX_DIGITS);

  /**
   * The library takes microseconds for a number, so blocks are remembered. Threads may overwrite
   * each other's.
   */
  private static final AtomicReferenceArray<@Nullable Block> BLOCKS =
      new AtomicReferenceArray<>(1 << 19);

  /** What the leading digits of a block's numbers become; null if its first and last disagree. */
  private record Block(long head, int tail, String country, @Nullable String name) {
    static Block of(long head, int tail, String country) {
      String first = byLibrary(head + "0".repeat(tail), country);
      String last = byLibrary(head + "9".repeat(tail), country);
      String name = first.substring(0, Math.max(0, first.length() - tail));
      return new Block(
          head,
          tail,
          country,
          last.equals(name + "9".repeat(tail)) && !name.isEmpty() ? name : null);
    }
  }

  private CountryCodes() {}

  /** Takes digits with no leading zeros, and returns the same. The country may be empty. */
  static String without(String digits, String country) {
    if (digits.length() > IN_BLOCKS.upperEndpoint()) {
      return digits;
    }
    if (!(country.isEmpty() ? IN_BLOCKS_WITH_CODE : IN_BLOCKS).contains(digits.length())) {
      return byLibrary(digits, country);
    }
    int tail = digits.length() > MAX_DIGITS ? LONG_TAIL_DIGITS : TAIL_DIGITS;
    int split = digits.length() - tail;
    long head = Long.parseLong(digits, 0, split, 10);
    int slot = (int) (head % (BLOCKS.length() - 1));
    Block block = BLOCKS.get(slot);
    if (block == null
        || block.head != head
        || block.tail != tail
        || !block.country.equals(country)) {
      block = Block.of(head, tail, country);
      BLOCKS.set(slot, block);
    }
    return block.name == null ? byLibrary(digits, country) : block.name + digits.substring(split);
  }

  static String byLibrary(String digits, String country) {
    return country.isEmpty() ? withoutAnyCode(digits) : asDialledIn(country, digits);
  }

  /** Whether a text is as long as a whole number that is dialled in a country. */
  static boolean isNumber(String text, String country) {
    try {
      return fits(NUMBERS.parse(text, country));
    } catch (NumberParseException e) {
      return false;
    }
  }

  /** A number of that country without its code or prefix, and a foreign one with its code. */
  private static String asDialledIn(String country, String digits) {
    int home = NUMBERS.getCountryCodeForRegion(country);
    for (String dialled : List.of(digits, "0" + digits, "+" + digits)) {
      PhoneNumber number;
      try {
        number = NUMBERS.parse(dialled, country);
      } catch (NumberParseException e) {
        continue;
      }
      boolean isHome = number.getCountryCode() == home;
      String name =
          (isHome ? "" : String.valueOf(number.getCountryCode())) + number.getNationalNumber();
      // Operators issue numbers that the library has yet to list.
      boolean unlisted = isHome && dialled.startsWith("+") && fits(number);
      if (name.length() < digits.length() && (unlisted || NUMBERS.isValidNumber(number))) {
        // What is left must get the same name as when it is written alone.
        return asDialledIn(country, name);
      }
    }
    return digits;
  }

  /**
   * With no country to go by, the digits must show that they have a code: they are a valid mobile
   * number with one. Ids that are counted up seldom are.
   */
  private static String withoutAnyCode(String digits) {
    return international(digits, MIN_DIGITS)
        .filter(Dialling::isMobile)
        .map(number -> withoutAnyCode(Long.toString(number.getNationalNumber())))
        .orElse(digits);
  }

  /**
   * What follows a country's code, if some digits are such a code and a number of a fitting length.
   * Few digits are often so by chance. Unless they had a plus, the library must list them.
   */
  static Optional<String> national(String digits, boolean plus) {
    return international(digits, plus ? Spellings.FEWEST_DIGITS : IN_BLOCKS.lowerEndpoint())
        .filter(
            number ->
                fits(number)
                    || fits(
                        number.setItalianLeadingZero(
                            digits.startsWith(number.getCountryCode() + "0"))))
        .filter(number -> plus || digits.length() > MIN_DIGITS || NUMBERS.isValidNumber(number))
        .map(number -> Long.toString(number.getNationalNumber()));
  }

  private static boolean fits(PhoneNumber number) {
    return NUMBERS.isPossibleNumberWithReason(number) == ValidationResult.IS_POSSIBLE;
  }

  private static Optional<PhoneNumber> international(String digits, int fewest) {
    if (digits.length() < fewest || digits.length() > MAX_DIGITS) {
      return Optional.empty();
    }
    for (int length = 1; length <= MAX_CODE_DIGITS; length++) {
      int code = Integer.parseInt(digits, 0, length, 10);
      if (CODES.contains(code)) {
        long national = Long.parseLong(digits, length, digits.length(), 10);
        return Optional.of(new PhoneNumber().setCountryCode(code).setNationalNumber(national));
      }
    }
    return Optional.empty();
  }
}
