package throng.cli.feed;

import java.io.IOException;
import java.io.Reader;

/**
 * Hands lines to the CSV parser, but replaces one that opens a quote and never closes it. The
 * parser would take all the rows after it for the rest of that field.
 */
final class UnclosedQuoteFilter extends Reader {
  /** Stands in for such a line. */
  static final String UNCLOSED = "\0unclosed";

  /** The most line breaks in one row's quoted fields. */
  private static final int MAX_BREAKS = 16;

  private enum State {
    CLOSED,
    OPEN,
    /** A quote was followed by more of its field, so it can't have been meant to close one. */
    BROKEN
  }

  private final Lines lines;
  private final char separator;
  private String row = "";
  private int taken;

  UnclosedQuoteFilter(Lines lines, char separator) {
    this.lines = lines;
    this.separator = separator;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (taken == row.length()) {
      String line = lines.next();
      if (line == null) {
        return -1;
      }
      row = (line.indexOf('"') < 0 ? line : wholeRow(line)) + "\n";
      taken = 0;
    }
    int count = Math.min(length, row.length() - taken);
    row.getChars(taken, taken + count, into, offset);
    taken += count;
    return count;
  }

  private String wholeRow(String first) throws IOException {
    String text = first;
    int breaks = 0;
    for (State state = scan(text); state != State.CLOSED; state = scan(text)) {
      String more = state == State.OPEN && breaks < MAX_BREAKS ? lines.peek(breaks++) : null;
      if (more == null) {
        return UNCLOSED;
      }
      text += "\n" + more;
    }
    for (; breaks > 0; breaks--) {
      lines.next();
    }
    return text;
  }

  private State scan(String text) {
    boolean open = false;
    for (int at = text.indexOf('"'); at >= 0; at = text.indexOf('"', at + 1)) {
      char next = at + 1 < text.length() ? text.charAt(at + 1) : separator;
      if (!open) {
        open = at == 0 || text.charAt(at - 1) == separator;
      } else if (next == '"') {
        at++;
      } else if (next == separator || next == ' ') {
        open = false;
      } else {
        return State.BROKEN;
      }
    }
    return open ? State.OPEN : State.CLOSED;
  }

  @Override
  public void close() {}
}
