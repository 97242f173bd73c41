package throng.client.input;

import com.fasterxml.jackson.core.io.NumberInput;
import java.util.stream.DoubleStream;

/** Reads a number as tables write it. */
public final class Numbers {
  /** A double holds so many exactly, and so one division rounds rightly. */
  private static final int EXACT_DIGITS = 15;

  private static final double[] TENS =
      DoubleStream.iterate(1, ten -> 10 * ten).limit(EXACT_DIGITS + 1).toArray();

  private Numbers() {}

  /** NaN unless the text is one finite number. A comma is a decimal one. */
  public static double parse(String written) {
    double plain = plain(written, 0, written.length());
    return Double.isNaN(plain) ? byLibrary(written) : plain;
  }

  /** What {@link #byLibrary} gives for a few digits with at most a minus and a mark; else NaN. */
  static double plain(String text, int from, int to) {
    boolean negative = from < to && text.charAt(from) == '-';
    int start = negative ? from + 1 : from;
    int mark = -1;
    long value = 0;
    for (int at = start; at < to; at++) {
      char c = text.charAt(at);
      if (isDigit(c)) {
        value = 10 * value + (c - '0');
      } else if (isMark(c) && mark < 0) {
        mark = at;
      } else {
        return Double.NaN;
      }
    }
    int digits = to - start - (mark < 0 ? 0 : 1);
    if (digits == 0 || digits > EXACT_DIGITS) {
      return Double.NaN;
    }
    double size = mark < 0 ? (double) value : value / TENS[to - mark - 1];
    return negative ? -size : size;
  }

  static double byLibrary(String written) {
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

  /** Whether a stretch of text is made of what numbers are. */
  public static boolean isNumeric(String text, int from, int to) {
    boolean hasDigit = false;
    for (int at = from; at < to; at++) {
      char c = text.charAt(at);
      if (isDigit(c)) {
        hasDigit = true;
      } else if (!isMark(c) && "+-−eE ".indexOf(c) < 0) {
        return false;
      }
    }
    return hasDigit;
  }

  /** The point or comma that stands where one for thousands would, as in 2,200; else 0. */
  static char thousandsMark(String text, int from, int to) {
    int at = to - ",000".length();
    return at > from && isMark(text.charAt(at)) ? text.charAt(at) : 0;
  }

  public static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isMark(char c) {
    return c == '.' || c == ',';
  }
}
