package throng.model;

import java.text.Normalizer;

/** Gives one spelling to letters with accents, in a time that goes by the text's length. */
public final class Accents {
  /** Unicode's limit for a text that is safe to stream (UAX 15). No language comes near it. */
  private static final int MAX_IN_A_ROW = 30;

  private Accents() {}

  /** The text in NFC. One with too many marks in a row is left as it is: sorting them is slow. */
  public static String compose(String text) {
    int inARow = 0;
    for (int at = 0; at < text.length(); at += Character.charCount(text.codePointAt(at))) {
      inARow = isMark(text.codePointAt(at)) ? inARow + 1 : 0;
      if (inARow > MAX_IN_A_ROW) {
        return text;
      }
    }
    return Normalizer.normalize(text, Normalizer.Form.NFC);
  }

  private static boolean isMark(int codePoint) {
    int type = Character.getType(codePoint);
    return type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK;
  }
}
