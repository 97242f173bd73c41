package throng.client;

import static throng.client.Spellings.DIGIT;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The ids that a name may stand for in a network's signalling. Another id can look like one by
 * chance, so they make no two names one phone. They only let a phone meet its opt-out.
 */
final class SignallingForms {
  /** No name has more. */
  static final int MOST = 4;

  /** A check digit, a spare 0 or a software version may follow these. */
  private static final int IMEI_DIGITS = 14;

  /** IMSIs hardly ever begin so. Those that differ in their last digit are different phones. */
  private static final Pattern IMEI = Pattern.compile("(?!999)(01|35|4[89]|86|9[1-9])\\d{12,14}");

  /** Digits in swapped pairs, with an F to fill the last byte. */
  private static final Pattern TBCD = Pattern.compile("(?i)0x(\\d\\d){4,10}(f\\d)?");

  /** The byte 0x91, swapped. It says that an international number follows. */
  private static final String INTERNATIONAL = "19";

  private SignallingForms() {}

  /** Two names that share one of these are the same phone. */
  static List<String> of(String name, String country) {
    List<String> forms = new ArrayList<>();
    if (name.startsWith("0x") && TBCD.matcher(name).matches()) {
      StringBuilder swapped = new StringBuilder();
      for (int i = 2; i < name.length(); i += 2) {
        swapped.append(name.charAt(i + 1)).append(name.charAt(i));
      }
      String digits = DIGIT.retainFrom(swapped);
      forms.add(Spellings.canonical(digits, country));
      if (digits.startsWith(INTERNATIONAL)) {
        forms.add(Spellings.canonical(digits.substring(INTERNATIONAL.length()), country));
      }
      addImei(digits, forms);
    }
    String number = name.length() < IMEI_DIGITS ? null : Spellings.dialled(Spellings.bare(name));
    if (number != null && !number.contains("+")) {
      addImei(DIGIT.retainFrom(number), forms);
    }
    return forms;
  }

  static boolean mayBeImei(String digits) {
    return IMEI.matcher(digits).matches();
  }

  private static void addImei(String digits, List<String> forms) {
    if (mayBeImei(digits)) {
      forms.add("imei " + digits.substring(0, IMEI_DIGITS));
    }
  }
}
