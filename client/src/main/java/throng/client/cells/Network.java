package throng.client.cells;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.List;

/**
 * A cell's country, operator and radio, packed in one number. Each takes 16 bits, which are 0 if it
 * is not given.
 */
final class Network {
  static final int MCC_DIGITS = 3;

  private static final int PART = 0xffff;
  private static final int NO_NUMBER = 0x8000;
  private static final int NUMBERS = 1000;

  private static final CharMatcher OF_PLMN = CharMatcher.anyOf("0123456789-.");

  /** As in {@code 3GPP-E-UTRAN-FDD}, where the radio's name follows. */
  private static final String STANDARD = "3gpp";

  /** How the names of each radio begin. */
  private static final List<List<String>> RADIOS =
      List.of(
          List.of("lte", "4g", "eutra", "e-utra"),
          List.of("gsm", "2g", "geran", "gprs", "edge"),
          List.of("umts", "3g", "utra", "wcdma", "w-cdma", "hspa", "hsdpa", "hsupa"),
          List.of("nr", "5g"),
          List.of("cdma"));

  private Network() {}

  static long of(String mcc, String net, String radio) {
    return (long) radio(radio) << Integer.SIZE | (long) code(net) << Short.SIZE | code(mcc);
  }

  /** Takes the country and operator from a PLMN, such as {@code 22201} or {@code 222-01}. */
  static long ofPlmn(String plmn, String radio) {
    return of(plmn.substring(0, MCC_DIGITS), plmn.substring(MCC_DIGITS).replace("-", ""), radio);
  }

  static boolean isPlmn(String text) {
    return text.length() >= MCC_DIGITS + 2 && text.charAt(0) >= '2' && OF_PLMN.matchesAllOf(text);
  }

  static int country(long network) {
    return (int) network & PART;
  }

  /** Whether each part that both give is the same. */
  static boolean agree(long one, long other) {
    for (; one != other; one >>>= Short.SIZE, other >>>= Short.SIZE) {
      if ((one & PART) != 0 && (other & PART) != 0 && (one & PART) != (other & PART)) {
        return false;
      }
    }
    return true;
  }

  private static int code(String text) {
    if (!CellIds.isGiven(text)) {
      return 0;
    }
    int end = text.endsWith(".0") ? text.length() - 2 : text.length();
    int number = 0;
    for (int i = 0; i < end; i++) {
      char c = text.charAt(i);
      number = 10 * number + c - '0';
      if (c < '0' || c > '9' || number >= NUMBERS) {
        return ((int) (CellIds.key(text) >>> Integer.SIZE) & PART) | NO_NUMBER;
      }
    }
    return number + 1;
  }

  /** Each maker numbers the radios in its own way, so only a name counts as given. */
  private static int radio(String text) {
    if (text.isEmpty()) {
      return 0;
    }
    String name = Ascii.toLowerCase(text);
    // 5G that is not standalone has an LTE cell too, and either may be named.
    if (name.contains("nsa")) {
      return 0;
    }
    int from = name.startsWith(STANDARD) ? STANDARD.length() + 1 : 0;
    for (int i = 0; i < RADIOS.size(); i++) {
      for (String start : RADIOS.get(i)) {
        if (name.startsWith(start, from)) {
          return i + 1;
        }
      }
    }
    return 0;
  }
}
