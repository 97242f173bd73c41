package throng.cli.feed;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The text of a CSV. Its first lines can be read one by one, to find the header and its separator.
 * It also tells how the input ended, which the parser does not.
 */
final class CsvText extends BufferedReader {
  /** The longest row. */
  static final int MAX_CHARS = 1 << 16;

  private boolean ended;
  private char last = '\n';
  private boolean afterCarriageReturn;

  CsvText(InputStream in) {
    super(new InputStreamReader(in, StandardCharsets.UTF_8));
  }

  /** The next line, or null at the end. {@link #reset} then goes back to its start. */
  @Nullable String markedLine() throws IOException {
    mark(MAX_CHARS + 2);
    int c = read();
    if (c == '\n' && afterCarriageReturn) {
      mark(MAX_CHARS + 2);
      c = read();
    }
    if (c == '\uFEFF') {
      // The parser would take a quote after a byte-order mark for text.
      mark(MAX_CHARS + 2);
      c = read();
    }
    StringBuilder line = new StringBuilder();
    for (; c >= 0 && !isLineBreak((char) c); c = read()) {
      if (line.length() == MAX_CHARS) {
        throw new IllegalArgumentException(
            "found no header: a line is longer than " + MAX_CHARS + " characters");
      }
      line.append((char) c);
    }
    afterCarriageReturn = c == '\r';
    return c < 0 && line.isEmpty() ? null : line.toString();
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    int count = super.read(into, offset, length);
    ended = count < 0;
    last = count > 0 ? into[offset + count - 1] : last;
    return count;
  }

  /** Whether the parser has reached the end of the input, and no line break came before it. */
  boolean endedInLine() {
    return ended && !isLineBreak(last);
  }

  /** Whether the parser took the line break that ends the input for part of this field. */
  boolean endedInQuotes(String field) {
    return ended && isLineBreak(last) && field.endsWith(String.valueOf(last));
  }

  private static boolean isLineBreak(char c) {
    return c == '\n' || c == '\r';
  }
}
