package throng.client;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/**
 * The kinds of id that a name may be, as bits. A phone has a number, an IMSI and pseudonyms, and
 * none can be worked out from another. So a list says nothing of a name whose kind it lacks.
 */
final class NameKinds {
  static final long NUMBER = 1;

  /** An IMSI, IMEI or ICCID. */
  static final long LONG_NUMBER = 1 << 1;

  static final long ANY_NUMBER = NUMBER | LONG_NUMBER;

  /** A UUID, a MAC address or a digest. */
  static final long HEXADECIMAL = 1 << 2;

  static final long TEXT = 1 << 3;

  /** A text with no digit. In a list it may be a footer, which says nothing of other texts. */
  static final long WORD = 1 << 4;

  /**
   * Each further bit is a width. A hexadecimal id may have no letter by chance, and is then still
   * as wide as its fellows.
   */
  private static final int FIRST_WIDTH = 5;

  static final long WIDTHS = -1L << FIRST_WIDTH;

  /** So many digits are a long international number, or an IMEI without its check digit. */
  private static final int EITHER_NUMBER = 14;

  /** Shorter texts, such as c1234567, are often hexadecimal by chance. */
  private static final int SURELY_HEXADECIMAL = 12;

  static final CharMatcher HEX = CharMatcher.anyOf("0123456789abcdefABCDEF").precomputed();
  private static final CharMatcher HEX_LETTER = HEX.and(PhoneNames.LETTER).precomputed();
  private static final CharMatcher MARK = CharMatcher.anyOf("xX-:.").precomputed();
  private static final Pattern MARKED_HEX =
      Pattern.compile(
          "(?i)0xH+|(urn:uuid:)?\\{?H{8}(-H{4}){3}-H{12}}?|HH([:-]HH){5,7}|H{4}(\\.H{4}){2}"
              .replace("H", "\\p{XDigit}"));

  private NameKinds() {}

  static long of(String text, String country) {
    long kinds = byAlphabet(text, country);
    boolean word = (kinds & TEXT) != 0 && Spellings.DIGIT.matchesNoneOf(Spellings.bare(text));
    return word ? kinds | WORD : kinds;
  }

  private static long byAlphabet(String text, String country) {
    if (text.length() < EITHER_NUMBER && PhoneNames.plainNumberStart(text) >= 0) {
      return NUMBER | (text.startsWith("+") ? 0 : width(text.length()));
    }
    String name = Spellings.bare(text);
    long marked = marked(name);
    long kinds = name.equals(text) ? marked : marked | marked(text);
    if (marked != 0 && HEX_LETTER.matchesAnyOf(name)) {
      return kinds;
    }
    if (HEX.matchesAllOf(name)) {
      kinds |= width(name.length());
      if (!Spellings.DIGIT.matchesAllOf(name)) {
        return kinds | HEXADECIMAL | (name.length() < SURELY_HEXADECIMAL ? TEXT : 0);
      }
    }
    String canonical = Spellings.canonical(text, country);
    if (Spellings.DIGIT.matchesAllOf(canonical)) {
      // An IMEI that begins with 0 has lost that digit, and may also be a number dialled abroad.
      boolean imei =
          !name.contains("+")
              && PhoneNames.LETTER.matchesNoneOf(name)
              && SignallingForms.mayBeImei(Spellings.DIGIT.retainFrom(name));
      return kinds
          | (canonical.length() <= EITHER_NUMBER && (!imei || name.startsWith("0")) ? NUMBER : 0)
          | (canonical.length() >= EITHER_NUMBER || imei ? LONG_NUMBER : 0);
    }
    // Half of all random 64-bit ids are negative.
    if (name.startsWith("-") && PhoneNames.plainNumberStart(name.substring(1)) == 0) {
      return of(name.substring(1), country);
    }
    return marked == 0 ? kinds | TEXT : kinds;
  }

  private static long marked(String name) {
    if (MARK.matchesNoneOf(name) || !MARKED_HEX.matcher(name).matches()) {
      return 0;
    }
    // Both 0x and urn:uuid: have one hexadecimal digit of their own.
    boolean prefixed = CharMatcher.anyOf("xXuU").matchesAnyOf(name);
    return HEXADECIMAL | width(HEX.countIn(name) - (prefixed ? 1 : 0));
  }

  private static long width(int digits) {
    return 1L << Math.min(Long.SIZE - 1, FIRST_WIDTH + digits);
  }
}
