package throng.client;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.Set;

/**
 * Takes the country code off a mobile number. A plus is often lost, so digits alone must show that
 * they have one: they are a valid mobile number of that country. Ids that are counted up seldom
 * are.
 */
final class CountryCodes {
  private static final int MIN_DIGITS = 10;

  /** An IMSI or an IMEI has more. */
  private static final int MAX_DIGITS = 14;

  private static final int MAX_CODE_DIGITS = 3;
  private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();
  private static final Set<Integer> CODES = NUMBERS.getSupportedCallingCodes();

  private CountryCodes() {}

  /** Takes digits with no leading zeros, and returns the same. */
  static String without(String digits) {
    if (digits.length() < MIN_DIGITS || digits.length() > MAX_DIGITS) {
      return digits;
    }
    for (int length = 1; length <= MAX_CODE_DIGITS; length++) {
      int code = Integer.parseInt(digits, 0, length, 10);
      if (CODES.contains(code)) {
        long national = Long.parseLong(digits, length, digits.length(), 10);
        PhoneNumber number = new PhoneNumber().setCountryCode(code).setNationalNumber(national);
        PhoneNumberType type = NUMBERS.getNumberType(number);
        // What is left must get the same name as when it is written alone.
        return type == PhoneNumberType.MOBILE || type == PhoneNumberType.FIXED_LINE_OR_MOBILE
            ? without(Long.toString(national))
            : digits;
      }
    }
    return digits;
  }
}
