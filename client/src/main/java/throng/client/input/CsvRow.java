package throng.client.input;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A CSV's row, as places in one text. A field becomes a string only if somebody asks for that. */
public final class CsvRow {
  /** The longest text that a {@link Cutter} takes. No row of it can reach a parser's limits. */
  public static final int MAX_PLAIN_CHARS = 8192;

  private final String text;

  /** Where each field starts and ends. */
  private final int[] bounds;

  private final boolean hasLineBreak;

  /**
   * Cuts the lines that can be read in only one way, at a fifth of a parser's cost. Such a line has
   * several fields, and no quotes but those right around a field. Only one thread may use it.
   */
  public static final class Cutter {
    private final char separator;
    private final int[] bounds = new int[2 * (MAX_PLAIN_CHARS + 1)];
    private String text = "";
    private int end;

    /** The next of each, as far as they have been sought; the text's length if there is none. */
    private int quote;

    private int carriageReturn;

    public Cutter(char separator) {
      this.separator = separator;
    }

    /** Takes a text, whose lines must be asked for in order. */
    public void turnTo(String lines) {
      text = lines.length() <= MAX_PLAIN_CHARS ? lines : "";
      quote = -1;
      carriageReturn = -1;
    }

    /** The line from some place on; null if it takes a parser. */
    public @Nullable CsvRow cut(int from) {
      carriageReturn = carriageReturn < from ? next('\r', from) : carriageReturn;
      end = Math.min(carriageReturn, next('\n', from));
      int count = 0;
      for (int at = from; at <= end; at++) {
        quote = quote < at ? next('"', at) : quote;
        if (quote == at && at < end) {
          bounds[count++] = at + 1;
          quote = next('"', at + 1);
          bounds[count++] = quote;
          at = quote + 1;
          if (at > end || (at < end && text.charAt(at) != separator)) {
            return null;
          }
        } else {
          bounds[count++] = at;
          at = Math.min(end, next(separator, at));
          bounds[count++] = at;
          if (quote < at) {
            return null;
          }
        }
      }
      return count > 2 ? new CsvRow(text, Arrays.copyOf(bounds, count), false) : null;
    }

    /** Where the last row ended: at a line break, or with its text. */
    public int end() {
      return end;
    }

    /** Java searches many characters at a time. */
    private int next(char sought, int from) {
      int at = text.indexOf(sought, from);
      return at < 0 ? text.length() : at;
    }
  }

  private CsvRow(String text, int[] bounds, boolean hasLineBreak) {
    this.text = text;
    this.bounds = bounds;
    this.hasLineBreak = hasLineBreak;
  }

  /** A row that a parser has cut. */
  public static CsvRow of(List<String> fields) {
    int[] bounds = new int[2 * fields.size()];
    for (int i = 0, at = 0; i < fields.size(); i++) {
      bounds[2 * i] = at;
      at += fields.get(i).length();
      bounds[2 * i + 1] = at;
    }
    String text = String.join("", fields);
    return new CsvRow(text, bounds, text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0);
  }

  public int size() {
    return bounds.length / 2;
  }

  public boolean hasLineBreak() {
    return hasLineBreak;
  }

  public List<String> fields() {
    return IntStream.range(0, size()).mapToObj(this::field).toList();
  }

  /** Empty if the row has no such field, as for the index -1. */
  public String field(int index) {
    return has(index) ? text.substring(bounds[2 * index], bounds[2 * index + 1]) : "";
  }

  public int length(int index) {
    return has(index) ? bounds[2 * index + 1] - bounds[2 * index] : 0;
  }

  /** A field's first character that is no whitespace; a space if it has none. */
  public char first(int index) {
    for (int i = 0; i < length(index); i++) {
      char c = text.charAt(bounds[2 * index] + i);
      if (!Character.isWhitespace(c)) {
        return c;
      }
    }
    return ' ';
  }

  /** Whether its fields from some index on hold only whitespace. */
  public boolean isBlankFrom(int index) {
    for (int i = index; i < size(); i++) {
      if (first(i) != ' ') {
        return false;
      }
    }
    return true;
  }

  /** As {@link Numbers#isNumeric}. */
  public boolean isNumeric(int index) {
    return has(index) && Numbers.isNumeric(text, bounds[2 * index], bounds[2 * index + 1]);
  }

  /** As {@link RowParser.Fields#number}. */
  public double number(int index) {
    if (!has(index) || Numbers.thousandsMark(text, bounds[2 * index], bounds[2 * index + 1]) != 0) {
      return Double.NaN;
    }
    return Numbers.plain(text, bounds[2 * index], bounds[2 * index + 1]);
  }

  private boolean has(int index) {
    return index >= 0 && index < size();
  }
}
