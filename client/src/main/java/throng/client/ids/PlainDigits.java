package throng.client.ids;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;
import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.ValidationResult;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name that {@link PlainIds} gives to digits: without leading zeros, and mostly without a
 * country's code. It is frozen, faults and all, since it only keeps earlier hashes. Which spellings
 * are one phone is for the stated kind to say.
 */
final class PlainDigits {
  private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();
  private static final Set<Integer> CODES = NUMBERS.getSupportedCallingCodes();
  private static final Pattern AFTER_EXIT_CODE = Pattern.compile("(?:11|8?10)([1-9]\\d{10,12})");
  private static final Range<Integer> WITH_CODE = Range.closed(10, 14);
  private static final int MAX_CODE_DIGITS = 3;
  private static final int FEWEST_DIGITS_ABROAD = 12;

  /**
   * Numbers of these lengths are named by their block, if its first and last agree. A block's
   * numbers differ only in their tail.
   */
  private static final Range<Integer> IN_BLOCKS = Range.closed(9, 17);

  private static final Range<Integer> IN_BLOCKS_WITH_NO_COUNTRY = Range.closed(11, 14);
  private static final int TAIL_DIGITS = 4;
  private static final int LONG_TAIL_DIGITS = 7;

  private static final int SLOTS = (1 << 19) - 1;

  /** A block's head has at most ten digits, and so has what that becomes. */
  private static final int NAME_BITS = 34;

  /**
   * By country, what the heads of recent blocks become, under the bits that tell a slot's blocks
   * apart. That is the same whenever it is worked out, so threads may overwrite each other's.
   */
  private static final Map<String, AtomicLongArray> BLOCKS = new ConcurrentHashMap<>();

  private final String country;
  private final AtomicLongArray blocks;
  private final boolean firstRules;
  private final @Nullable String codeOfSecondForms;
  private final @Nullable Pattern exitCode;

  PlainDigits(String country, boolean firstRules) {
    this.country = country;
    blocks = BLOCKS.computeIfAbsent(country, unused -> new AtomicLongArray(SLOTS));
    this.firstRules = firstRules;
    exitCode =
        firstRules || !NUMBERS.getSupportedRegions().contains(country)
            ? null
            : MobilePlans.exitCode(country);
    codeOfSecondForms =
        SecondForms.COUNTRIES.contains(country)
            ? String.valueOf(NUMBERS.getCountryCodeForRegion(country))
            : null;
  }

  String name(String digits) {
    String name = withoutZeros(digits);
    if (exitCode != null && digits.length() >= FEWEST_DIGITS_ABROAD && digits.startsWith("0")) {
      // Such a code came off some digits and not others, so it must make no difference.
      Matcher code = exitCode.matcher(digits);
      PlainIds.refuseIf(
          code.lookingAt() && !withoutZeros(digits.substring(code.end())).equals(name));
    }
    return name;
  }

  private String withoutZeros(String digits) {
    String trimmed = CharMatcher.is('0').trimLeadingFrom(digits);
    String name = trimmed.isEmpty() ? "0" : byBlock(trimmed);
    String current = firstRules ? null : current(name);
    return current == null ? name : withoutZeros(current);
  }

  /** Whether some bytes, as {@code 0x} and hexadecimal, are a number with two digits in each. */
  boolean isBinaryCoded(String bytes) {
    return IdText.isDigits(bytes, 2) && isValid(bytes.substring(2));
  }

  private @Nullable String current(String digits) {
    String current =
        codeOfSecondForms == null || SecondForms.current(digits, 0) != null
            ? null
            : SecondForms.current(codeOfSecondForms + digits, 0);
    return current == null ? currentAnywhere(digits) : current;
  }

  private static @Nullable String currentAnywhere(String digits) {
    if (digits.startsWith("1") || digits.startsWith("810")) {
      Matcher exit = AFTER_EXIT_CODE.matcher(digits);
      return exit.matches() && isValid(exit.group(1)) ? exit.group(1) : null;
    }
    return SecondForms.current(digits, 0);
  }

  private static boolean isValid(String withCode) {
    String current = currentAnywhere(withCode);
    return parse("+" + withCode, "").filter(NUMBERS::isValidNumber).isPresent()
        || (current != null && isValid(current));
  }

  private String byBlock(String digits) {
    if (digits.length() > IN_BLOCKS.upperEndpoint()) {
      return digits;
    }
    if (!(country.isEmpty() ? IN_BLOCKS_WITH_NO_COUNTRY : IN_BLOCKS).contains(digits.length())) {
      return alone(digits);
    }
    int tail = digits.length() > WITH_CODE.upperEndpoint() ? LONG_TAIL_DIGITS : TAIL_DIGITS;
    int split = digits.length() - tail;
    long head = Long.parseLong(digits, 0, split, 10);
    int slot = (int) (head % SLOTS);
    long tag = 2 * (head / SLOTS) + (tail == TAIL_DIGITS ? 1 : 2);
    long block = blocks.get(slot);
    if (block >>> NAME_BITS != tag) {
      block = tag << NAME_BITS | nameOfBlock(head, tail);
      blocks.set(slot, block);
    }
    long name = block - (tag << NAME_BITS);
    return name == head ? digits : name == 0 ? alone(digits) : name + digits.substring(split);
  }

  /** What a block's head becomes; 0 if its first and last numbers disagree. */
  private long nameOfBlock(long head, int tail) {
    String first = alone(head + "0".repeat(tail));
    String name = first.substring(0, Math.max(0, first.length() - tail));
    boolean even = alone(head + "9".repeat(tail)).equals(name + "9".repeat(tail));
    return even && !name.isEmpty() ? Long.parseLong(name) : 0;
  }

  private String alone(String digits) {
    return country.isEmpty() ? withoutAnyCode(digits) : asDialled(digits);
  }

  private String asDialled(String digits) {
    int home = NUMBERS.getCountryCodeForRegion(country);
    for (String dialled : List.of(digits, "0" + digits, "+" + digits)) {
      PhoneNumber number = parse(dialled, country).orElse(null);
      if (number != null) {
        boolean isHome = number.getCountryCode() == home;
        String name =
            (isHome ? "" : String.valueOf(number.getCountryCode())) + number.getNationalNumber();
        boolean unlisted =
            isHome
                && dialled.startsWith("+")
                && NUMBERS.isPossibleNumberWithReason(number) == ValidationResult.IS_POSSIBLE;
        if (name.length() < digits.length() && (unlisted || NUMBERS.isValidNumber(number))) {
          return asDialled(name);
        }
      }
    }
    return digits;
  }

  private static String withoutAnyCode(String digits) {
    for (int end = 1; end <= MAX_CODE_DIGITS && WITH_CODE.contains(digits.length()); end++) {
      int code = Integer.parseInt(digits, 0, end, 10);
      if (CODES.contains(code)) {
        long national = Long.parseLong(digits, end, digits.length(), 10);
        PhoneNumber number = new PhoneNumber().setCountryCode(code).setNationalNumber(national);
        return NumberParser.isMobile(number) ? withoutAnyCode(Long.toString(national)) : digits;
      }
    }
    return digits;
  }

  private static Optional<PhoneNumber> parse(String text, String country) {
    try {
      return Optional.of(NUMBERS.parse(text, country));
    } catch (NumberParseException e) {
      return Optional.empty();
    }
  }
}
