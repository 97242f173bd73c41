package throng.cli.feed;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads lines of bounded length, and lets its caller look ahead. */
final class Lines {
  static final int MAX_CHARS = 1 << 16;

  /** Stands in for a longer line. */
  static final String TOO_LONG = "\0too long";

  private final Reader in;
  private final char[] buffer = new char[MAX_CHARS];
  private final List<String> ahead = new ArrayList<>();
  private int start;
  private int end;
  private boolean afterCarriageReturn;
  private boolean unbroken;

  Lines(Reader in) {
    this.in = in;
  }

  /** The next line without its ending, or null at the end of the input. */
  @Nullable String next() throws IOException {
    return ahead.isEmpty() ? read() : ahead.remove(0);
  }

  /** What {@link #next} will return after {@code skip} other lines. */
  @Nullable String peek(int skip) throws IOException {
    while (ahead.size() <= skip) {
      String line = read();
      if (line == null) {
        return null;
      }
      ahead.add(line);
    }
    return ahead.get(skip);
  }

  /** Whether the line that {@link #next} last gave ends the input, with no line break. */
  boolean endedInLine() {
    return unbroken && ahead.isEmpty();
  }

  private @Nullable String read() throws IOException {
    if (afterCarriageReturn && (start < end || fill()) && buffer[start] == '\n') {
      start++;
    }
    boolean tooLong = false;
    int length = 0;
    while ((length = lineBreak(buffer, start + length, end) - start) == end - start) {
      if (length == buffer.length) {
        tooLong = true;
        start = end;
        length = 0;
      }
      if (!fill()) {
        break;
      }
    }
    boolean last = start + length == end;
    String line = tooLong ? TOO_LONG : new String(buffer, start, length);
    afterCarriageReturn = !last && buffer[start + length] == '\r';
    start = last ? end : start + length + 1;
    unbroken |= last && !line.isEmpty();
    return last && line.isEmpty() ? null : line;
  }

  private static int lineBreak(char[] text, int from, int to) {
    for (int at = from; at < to; at++) {
      if (text[at] == '\n' || text[at] == '\r') {
        return at;
      }
    }
    return to;
  }

  /** Moves what is unread to the front and reads more; false at the end of the input. */
  private boolean fill() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    int count = in.read(buffer, end, buffer.length - end);
    end += Math.max(0, count);
    return count > 0;
  }
}
