package throng.cli.feed;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import java.io.IOException;
import java.io.Reader;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import throng.client.input.CsvRow;

/**
 * Cuts a text into rows. A plain line is cut in place. The parser gets every other, and those that
 * the buffer's end has cut in two. It is handed one line at a time, so that it never reads ahead.
 */
final class CsvRows {
  private final Reader text;
  private final CsvRow.Cutter cutter;
  private final Iterator<CsvRecord> parser;
  private final char[] chars = new char[CsvRow.MAX_PLAIN_CHARS];
  private String buffer = "";
  private int at;
  private char handedLast;

  /** A carriage return alone makes it look at the next line, so it then gets them all. */
  private boolean parserIsAhead;

  private long plainLines;
  private long parsedLines;
  private long line;

  CsvRows(Reader text, char separator) {
    this.text = text;
    cutter = new CsvRow.Cutter(separator);
    parser =
        Header.parser(separator)
            .trimWhitespacesAroundQuotes(true)
            .maxBufferSize(CsvText.MAX_CHARS)
            .skipEmptyLines(false)
            .build(
                CsvRecordHandler.of(
                    row -> row.maxFieldSize(CsvText.MAX_CHARS).maxRecordSize(CsvText.MAX_CHARS)),
                new Lines())
            .iterator();
  }

  /** The line on which the last row began, from 1. */
  long line() {
    return line;
  }

  /** Null at the end. Throws a {@link CsvParseException} at what is not CSV. */
  @Nullable CsvRow next() {
    CsvRow plain = parserIsAhead ? null : cutter.cut(at);
    int end =
        plain != null && buffer.startsWith("\r", cutter.end()) ? cutter.end() + 1 : cutter.end();
    if (plain != null && buffer.startsWith("\n", end)) {
      at = end + 1;
      line = ++plainLines + parsedLines;
      return plain;
    }
    if (!parser.hasNext()) {
      return null;
    }
    CsvRecord record = parser.next();
    line = plainLines + record.getStartingLineNumber();
    return CsvRow.of(record.getFields());
  }

  private final class Lines extends Reader {
    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      if (at == buffer.length()) {
        int count = text.read(chars, 0, chars.length);
        if (count < 0) {
          return count;
        }
        buffer = new String(chars, 0, count);
        cutter.turnTo(buffer);
        at = 0;
      }
      int count = 0;
      while (count < length && at < buffer.length() && (count == 0 || handedLast != '\n')) {
        char c = buffer.charAt(at++);
        parserIsAhead |= handedLast == '\r' && c != '\n';
        parsedLines += c == '\n' ? 1 : 0;
        handedLast = c;
        into[offset + count++] = c;
      }
      return count;
    }

    @Override
    public void close() {}
  }
}
