package throng.cli.feed;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.client.PhoneNames;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout.Choices;

/**
 * Cuts a CSV into rows, and tells which header each stands under. There are several in files that
 * were joined, and they may order their columns differently. Every line below the first header is a
 * header, blank, or part of a row.
 */
final class ReportCsv {
  private static final int MAX_UNUSED = 100;

  /** A line with digits is a header only if it names this many fields. */
  private static final int SURE_NAMES = 3;

  /** So many rows show how long the values of a column are. */
  private static final int SAMPLE_ROWS = 10;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /**
   * A row that is not blank.
   *
   * @param problem why its fields can't be told apart, if so
   */
  record Fields(Header header, CsvRecord record, long line, @Nullable String problem) {
    String text(ReportField field) {
      return header.text(record, field);
    }

    boolean hasNumber(ReportField field) {
      return Header.isNumber(text(field));
    }

    boolean hasPosition() {
      return problem == null && hasNumber(ReportField.LAT) && hasNumber(ReportField.LON);
    }
  }

  private final Lines lines;
  private final Choices choices;
  private final Header first;
  private final Set<String> unused = new LinkedHashSet<>();
  private Header header;

  /** How many rows with a position stand under the header, and their shortest last field. */
  private long rowsUnderHeader;

  private int shortestEnd;

  /** Reads the header, or throws an {@link IllegalArgumentException} that says what is wrong. */
  ReportCsv(InputStream in, Choices choices) throws IOException {
    this.choices = choices;
    lines = new Lines(new InputStreamReader(in, StandardCharsets.UTF_8));
    first = Header.find(lines, choices);
    header = first;
    follow(first);
  }

  /** Whether the first header has a column for a field. */
  boolean has(ReportField field) {
    return first.layout.has(field);
  }

  /** The columns that were not read. It is complete when {@link #split} has returned. */
  List<String> unused() {
    return List.copyOf(unused);
  }

  /**
   * Reads to the end.
   *
   * @throws IOException if the input is cut short or damaged
   * @throws IllegalArgumentException at a line that the rows below it can't be read by
   */
  void split(Consumer<Fields> consumer) throws IOException {
    UnknownHeaders rows = new UnknownHeaders(consumer);
    char separator = first.separator;
    QuoteFilter text = new QuoteFilter(lines, separator, () -> header.width);
    for (CsvRecord row : Header.parser(separator).ofCsvRecord(text)) {
      long line = first.line + row.getStartingLineNumber();
      if (Header.blankFrom(row, 0)) {
        continue;
      }
      Fields fields = new Fields(header, row, line, header.fits(row) ? null : misfit(row));
      if (fields.hasPosition()) {
        checkWhole(row, line);
        shortestEnd = Math.min(shortestEnd, row.getField(header.width - 1).length());
        rowsUnderHeader++;
        rows.add(fields);
      } else {
        odd(fields, rows);
      }
    }
    rows.release();
  }

  /** Takes a line that is no plain row. */
  private void odd(Fields fields, UnknownHeaders rows) throws IOException {
    CsvRecord row = fields.record;
    long line = fields.line;
    if (row.getFields().stream().anyMatch(field -> field.contains(Gzip.AS_TEXT))) {
      throw new IOException("line " + line + " starts gzip data; unpack files before joining them");
    }
    Header next = asHeader(row, line);
    if (next == null) {
      checkWhole(row, line);
      if (rowsUnderHeader == 0) {
        header.checkUnits(row, line);
      }
      if (isWords(row)) {
        rows.addSuspect(fields);
      } else {
        rows.add(fields);
      }
    } else if (next.separator != first.separator) {
      throw new IllegalArgumentException(
          "line " + line + ": this header has another separator than the first; feed it apart");
    } else if (fields.problem != null
        && (fields.hasNumber(ReportField.LAT) || fields.hasNumber(ReportField.LON))) {
      String cause = "it runs into the header of another file, with no line break";
      if (!endsLikeHeader(next)) {
        throw new IllegalArgumentException("line " + line + ": " + cause);
      }
      rows.add(new Fields(header, row, line, cause));
    } else {
      rows.release();
      follow(next);
    }
  }

  /**
   * A last line with no line break is whole only if it has every field, and its last value is as
   * long as one above.
   */
  private void checkWhole(CsvRecord row, long line) throws IOException {
    int last = header.width - 1;
    if (lines.endedInLine()
        && (row.getFieldCount() <= last
            || (rowsUnderHeader >= SAMPLE_ROWS
                && row.getField(last).length() < shortestEnd
                && !header.layout.unused().contains(last)))) {
      throw new IOException(
          ("the input seems cut short: line %d is shorter than the rows above, and has no line"
                  + " break. If it is whole, add one")
              .formatted(line));
    }
  }

  /** Whether a line has a name for each value that a report needs, and no value. */
  private boolean isWords(CsvRecord row) {
    List<String> fields =
        row.getFieldCount() == 1 ? Header.of(0, row.getField(0), choices).names : row.getFields();
    return fields.stream().noneMatch(Header::isNumber)
        && fields.stream().filter(field -> !PhoneNames.isNoValue(field.strip())).distinct().count()
            >= Header.REQUIRED
        && fields.stream().noneMatch(RowParser::isTime);
  }

  private @Nullable Header asHeader(CsvRecord row, long line) {
    List<String> fields = row.getFields();
    String text = String.join(String.valueOf(first.separator), fields);
    if (fields.size() == 1) {
      Header other = Header.of(line, text, choices);
      return other.layout.size() >= SURE_NAMES ? other : null;
    }
    long words =
        fields.stream()
            .filter(field -> DIGIT.matchesNoneOf(field) && !PhoneNames.isNoValue(field.strip()))
            .count();
    if (words < SURE_NAMES) {
      return null;
    }
    Header next = new Header(line, first.separator, fields, choices);
    return next.layout.size() >= (DIGIT.matchesAnyOf(text) ? SURE_NAMES : 1) ? next : null;
  }

  /** Whether a line ends in the current header, whose first name is then fused with a value. */
  private boolean endsLikeHeader(Header line) {
    return String.join("\n", line.names).endsWith(String.join("\n", header.names));
  }

  private void follow(Header next) {
    next.check();
    header = next;
    rowsUnderHeader = 0;
    shortestEnd = Integer.MAX_VALUE;
    header.unused().stream().takeWhile(name -> unused.size() < MAX_UNUSED).forEach(unused::add);
  }

  private String misfit(CsvRecord row) {
    return switch (row.getField(0)) {
      case Lines.TOO_LONG -> "the line is longer than " + Lines.MAX_CHARS + " characters";
      case QuoteFilter.TOO_WIDE -> "it has over " + QuoteFilter.MAX_FIELDS + " fields";
      case QuoteFilter.UNCLOSED -> "a quote is not closed at the end of its field";
      default -> "it has " + row.getFieldCount() + " fields, and the header " + header.names.size();
    };
  }
}
