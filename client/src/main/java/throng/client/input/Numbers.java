package throng.client.input;

import com.fasterxml.jackson.core.io.NumberInput;

/** Reads a number as tables write it. */
public final class Numbers {
  private Numbers() {}

  /** NaN unless the text is one finite number. A comma is a decimal one. */
  public static double parse(String written) {
    String text = written.replace(',', '.').replace('−', '-');
    char last = text.isEmpty() ? ' ' : text.charAt(text.length() - 1);
    // The parser would also take NaN, Infinity, and suffixes as in 3d.
    if (!Character.isDigit(last) && last != '.') {
      return Double.NaN;
    }
    try {
      double number = NumberInput.parseDouble(text, true);
      return Double.isFinite(number) ? number : Double.NaN;
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }
}
