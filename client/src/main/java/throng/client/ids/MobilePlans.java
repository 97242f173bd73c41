package throng.client.ids;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonemetadata.PhoneMetadata;
import com.google.i18n.phonenumbers.Phonemetadata.PhoneNumberDesc;
import com.google.i18n.phonenumbers.metadata.DefaultMetadataDependenciesProvider;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A short way to libphonenumber's answer for a mobile number in one of its usual forms. It tests
 * the library's own patterns, without the parsing and the shared lock that cost microseconds. It
 * remembers no number, and leaves whatever is in doubt to the library.
 */
final class MobilePlans {
  private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();
  private static final int MAX_CODE_DIGITS = 3;

  /** The plan of each country's code, by that number, once it has been needed. */
  private static final AtomicReferenceArray<@Nullable Plan> ABROAD =
      new AtomicReferenceArray<>(1000);

  private final Plan home;
  private final String homeCode;
  private final DigitPattern exitCode;
  private final boolean hasSecondForms;

  /** Those of the mobile numbers of other countries that have the same code, a bit for each. */
  private final long sharedLengths;

  /**
   * @param lengths a bit for each that a mobile number may have
   * @param prefix what is dialled before a national number, and the library takes off
   * @param rewrites whether the library puts some of that back
   * @param quick null for a roamer's, since making all countries' takes most of a second
   */
  private record Plan(
      long lengths,
      Pattern mobile,
      @Nullable Pattern prefix,
      boolean rewrites,
      @Nullable Automata quick) {
    static final Plan NONE = new Plan(0, Pattern.compile(""), null, false, null);

    static long lengthsOf(PhoneMetadata region) {
      PhoneNumberDesc mobile = region.getMobile();
      long lengths = 0;
      for (int length :
          (mobile.getPossibleLengthCount() > 0 ? mobile : region.getGeneralDesc())
              .getPossibleLengthList()) {
        lengths |= length < 0 ? 0 : 1L << length;
      }
      return lengths;
    }

    static Plan of(PhoneMetadata region, boolean quick) {
      String mobile = region.getMobile().getNationalNumberPattern();
      String prefix = region.getNationalPrefixForParsing();
      return new Plan(
          lengthsOf(region),
          Pattern.compile(mobile),
          prefix.isEmpty() ? null : Pattern.compile(prefix),
          !region.getNationalPrefixTransformRule().isEmpty(),
          quick ? new Automata(DigitPattern.of(mobile), DigitPattern.of(prefix)) : null);
    }

    /** Whether a text is a mobile number from some place on, with no prefix. */
    boolean isMobile(String digits, int from) {
      int length = digits.length() - from;
      return length < Long.SIZE
          && (lengths >>> length & 1) == 1
          && (quick == null
              ? mobile.matcher(digits).region(from, digits.length()).matches()
              : quick.mobile.matches(digits, from))
          && afterPrefix(digits, from) == from;
    }

    /** Where the national number begins; negative if the library would rewrite it. */
    int afterPrefix(String digits, int from) {
      if (prefix == null || (quick != null && !quick.prefix.begins(digits, from))) {
        return from;
      }
      Matcher match = prefix.matcher(digits).region(from, digits.length());
      if (!match.lookingAt()) {
        return from;
      }
      return rewrites && match.start(match.groupCount()) >= 0 ? -1 : match.end();
    }
  }

  private record Automata(DigitPattern mobile, DigitPattern prefix) {}

  MobilePlans(String country) {
    PhoneMetadata metadata = metadata(country);
    home = Plan.of(metadata, true);
    homeCode = String.valueOf(metadata.getCountryCode());
    exitCode = DigitPattern.of(metadata.getInternationalPrefix());
    hasSecondForms = SecondForms.COUNTRIES.contains(country);
    sharedLengths =
        NUMBERS.getRegionCodesForCountryCode(metadata.getCountryCode()).stream()
            .filter(region -> !region.equals(country))
            .mapToLong(region -> Plan.lengthsOf(metadata(region)))
            .reduce(0, (some, more) -> some | more);
  }

  /** What is dialled in a country in place of a plus. */
  static Pattern exitCode(String country) {
    return Pattern.compile(metadata(country).getInternationalPrefix());
  }

  private static PhoneMetadata metadata(String region) {
    return DefaultMetadataDependenciesProvider.getInstance()
        .getPhoneNumberMetadataSource()
        .getMetadataForRegion(region);
  }

  /** Takes digits, perhaps after a plus. Gives the number in E.164, or null if it can't tell. */
  @Nullable String match(String digits) {
    int start = startAtHome(digits);
    if (start >= 0) {
      return "+" + homeCode + digits.substring(start);
    }
    if (digits.startsWith("+")) {
      return isMobileAbroad(digits) ? digits : null;
    }
    return mayHaveLostItsPlus(digits) && isMobileAbroad("+" + digits) ? "+" + digits : null;
  }

  /**
   * Where the national part begins, if a text is a mobile number of this country in plain digits.
   * It is negative if the text is not, or if that is in doubt.
   */
  int startAtHome(String text) {
    if (text.startsWith("+")) {
      return afterHomeCode(text, 1);
    }
    int start = exitCode.begins(text, 0) ? -1 : home.afterPrefix(text, 0);
    if (start < 0 || home.isMobile(text, start)) {
      return start;
    }
    return mayHaveLostItsPlus(text) ? afterHomeCode(text, 0) : -1;
  }

  private int afterHomeCode(String text, int code) {
    int start = code + homeCode.length();
    return text.startsWith(homeCode, code) && home.isMobile(text, start) ? start : -1;
  }

  /** Whether digits that are no mobile number as dialled here can only begin with a code. */
  private boolean mayHaveLostItsPlus(String digits) {
    return !exitCode.begins(digits, 0)
        && home.afterPrefix(digits, 0) == 0
        && (sharedLengths >>> digits.length() & 1) == 0
        && !(hasSecondForms && SecondForms.current(homeCode + digits, 0) != null);
  }

  private boolean isMobileAbroad(String number) {
    if (number.startsWith(homeCode, 1)) {
      return false;
    }
    for (int end = 2; end <= 1 + MAX_CODE_DIGITS && end < number.length(); end++) {
      Plan plan = abroad(Integer.parseInt(number, 1, end, 10));
      if (plan.lengths != 0) {
        return number.charAt(1) != '0' && plan.isMobile(number, end);
      }
    }
    return false;
  }

  private static Plan abroad(int code) {
    Plan plan = ABROAD.get(code);
    if (plan == null) {
      String region = NUMBERS.getRegionCodeForCountryCode(code);
      plan =
          NUMBERS.getSupportedRegions().contains(region)
              ? Plan.of(metadata(region), false)
              : Plan.NONE;
      ABROAD.set(code, plan);
    }
    return plan;
  }
}
