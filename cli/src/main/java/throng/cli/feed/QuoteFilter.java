package throng.cli.feed;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.Reader;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands the CSV parser one well-formed row at a time. Left to itself, it takes the rows after a
 * stray quote for the rest of that field, and a quote after a space for text.
 */
final class QuoteFilter extends Reader {
  /** Stands in for a line that opens a quote and never closes it. */
  static final String UNCLOSED = "\0unclosed";

  /** Stands in for a row that has more fields than the parser takes. */
  static final String TOO_WIDE = "\0too wide";

  static final int MAX_FIELDS = 16_000;

  /** The most line breaks in one row's quoted fields. */
  private static final int MAX_BREAKS = 256;

  private static final CharMatcher AROUND_NUMBER = CharMatcher.whitespace().or(CharMatcher.is('"'));

  /** A row without the spaces around its quotes. */
  private record WellFormed(String text, int fields) {}

  private final Lines lines;
  private final char separator;
  private final IntSupplier width;
  private String row = "";
  private int taken;

  /** Takes how many fields a row needs, by the header that is in force. */
  QuoteFilter(Lines lines, char separator, IntSupplier width) {
    this.lines = lines;
    this.separator = separator;
    this.width = width;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (taken == row.length()) {
      String line = lines.next();
      if (line == null) {
        return -1;
      }
      String text = line.indexOf('"') < 0 ? line : wholeRow(line);
      row = (text.length() > MAX_FIELDS && pieces(text) > MAX_FIELDS ? TOO_WIDE : text) + "\n";
      taken = 0;
    }
    int count = Math.min(length, row.length() - taken);
    row.getChars(taken, taken + count, into, offset);
    taken += count;
    return count;
  }

  /**
   * Joins the lines that a quoted field spans. Two stray quotes look like such a field, so they
   * must make a whole row together, and no two of them may look like rows.
   */
  private String wholeRow(String first) throws IOException {
    String text = first;
    int wide = pieces(first) >= width.getAsInt() ? 1 : 0;
    int breaks = 0;
    boolean quoted = true;
    WellFormed whole;
    while ((whole = quoted ? mend(text) : null) == null) {
      String more =
          breaks < MAX_BREAKS && text.length() < Lines.MAX_CHARS ? lines.peek(breaks++) : null;
      if (more == null) {
        return UNCLOSED;
      }
      wide += pieces(more) >= width.getAsInt() && mayBeReport(more) ? 1 : 0;
      if (wide > 1) {
        return UNCLOSED;
      }
      text += "\n" + more;
      quoted = more.indexOf('"') >= 0;
    }
    if (breaks > 0 && whole.fields < width.getAsInt()) {
      return UNCLOSED;
    }
    for (; breaks > 0; breaks--) {
      lines.next();
    }
    return whole.text;
  }

  /** Whether a line has a time, and two numbers for a position. */
  private boolean mayBeReport(String line) {
    List<String> fields = Splitter.on(separator).trimResults(AROUND_NUMBER).splitToList(line);
    return fields.stream().filter(Header::isNumber).count() >= 2
        && fields.stream().anyMatch(RowParser::isTime);
  }

  private int pieces(String text) {
    return CharMatcher.is(separator).countIn(text) + 1;
  }

  /** Null if a quoted field does not end. */
  private @Nullable WellFormed mend(String text) {
    StringBuilder out = new StringBuilder();
    int fields = 0;
    for (int start = 0; start <= text.length(); fields++) {
      int open = skipSpaces(text, start);
      int end = endOfPiece(text, start);
      if (!text.startsWith("\"", open)) {
        if (text.lastIndexOf('\n', end - 1) >= start) {
          return null;
        }
        out.append(text, start, end);
      } else {
        int close = closingQuote(text, open);
        if (close < 0) {
          return null;
        }
        if (skipSpaces(text, close + 1) == endOfPiece(text, close)) {
          end = endOfPiece(text, close);
          out.append(text, open, close + 1);
        } else if (close < end && text.lastIndexOf('\n', end - 1) < start) {
          // As in "Pixel 6" display: the quotes are part of the text.
          out.append('"').append(text.substring(open, end).replace("\"", "\"\"")).append('"');
        } else {
          return null;
        }
      }
      out.append(separator);
      start = end + 1;
    }
    return new WellFormed(out.substring(0, out.length() - 1), fields);
  }

  private int endOfPiece(String text, int from) {
    int end = text.indexOf(separator, from);
    return end < 0 ? text.length() : end;
  }

  private int skipSpaces(String text, int from) {
    int at = from;
    while (at < text.length() && text.charAt(at) != separator && isPadding(text.charAt(at))) {
      at++;
    }
    return at;
  }

  /** A byte-order mark starts each of the files that were joined. */
  private static boolean isPadding(char c) {
    return c == '\uFEFF' || (c != '\n' && CharMatcher.whitespace().matches(c));
  }

  private static int closingQuote(String text, int open) {
    int at = text.indexOf('"', open + 1);
    while (at >= 0 && text.startsWith("\"", at + 1)) {
      at = text.indexOf('"', at + 2);
    }
    return at;
  }

  @Override
  public void close() {}
}
