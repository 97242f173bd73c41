package throng.cli.feed;

import com.google.common.base.Splitter;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.client.ids.IdText;
import throng.client.input.CsvRow;
import throng.client.input.Numbers;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.RowParser;

/**
 * Cuts a CSV into rows, and tells which header each stands under. There are several in files that
 * were joined, and they may order their columns differently. Every line below the first header is a
 * header, blank, or part of a row. The grammar is RFC 4180's, and what could be read in two ways is
 * refused.
 */
final class ReportCsv {
  private static final int MAX_UNUSED = 100;

  /** So many rows show how long the values of a column are. */
  private static final int SAMPLE_ROWS = 10;

  /**
   * A row that is not blank.
   *
   * @param problem why its fields can't be told apart, if so
   */
  record Fields(Header header, CsvRow record, long line, @Nullable String problem)
      implements RowParser.Fields {
    @Override
    public ReportLayout layout() {
      return header.layout;
    }

    @Override
    public String text(ReportField field) {
      return header.text(record, field);
    }

    @Override
    public double number(ReportField field) {
      return record.number(header.layout.index(field));
    }

    boolean hasNumber(ReportField field) {
      return record.isNumeric(header.layout.index(field));
    }

    /** Whether it is a row that has no fix. No header has blanks there. */
    boolean lacksPosition() {
      return problem == null
          && IdText.isNoValue(text(ReportField.CELL).strip())
          && IdText.isNoValue(text(ReportField.LAT).strip())
          && IdText.isNoValue(text(ReportField.LON).strip());
    }

    boolean hasPosition() {
      return problem == null
          && (hasCell() || (hasNumber(ReportField.LAT) && hasNumber(ReportField.LON)));
    }

    /** A cell's id may be any word, so its time is what tells a row from a header. */
    boolean hasCell() {
      return record.length(header.layout.index(ReportField.CELL)) > 0
          && Numbers.isDigit(record.first(header.layout.index(ReportField.TIME)));
    }
  }

  private final CsvText text;
  private final Choices choices;
  private final Header first;
  private final Set<String> unused = new LinkedHashSet<>();
  private Header header;

  /** The lines of words since the last row, by their widths. Each may be a header. */
  private final Map<Integer, Header> possibleHeaders = new TreeMap<>();

  /** How many rows with a position stand under the header, and their shortest last field. */
  private long rowsUnderHeader;

  private int shortestEnd;

  /** Reads the header, or throws an {@link IllegalArgumentException} that says what is wrong. */
  ReportCsv(InputStream in, Choices choices) throws IOException {
    this.choices = choices;
    text = new CsvText(in);
    first = Header.find(text, choices);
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
   * @throws IllegalArgumentException at a line that could be read in two ways
   */
  void split(Consumer<Fields> rows) throws IOException {
    CsvRows input = new CsvRows(text, first.separator);
    long line = first.line - 1;
    CsvRow last = CsvRow.of(List.of());
    try {
      for (CsvRow row = input.next(); row != null; row = input.next()) {
        line = first.line - 1 + input.line();
        last = row;
        if (line == first.line) {
          // A spreadsheet may have wrapped a name, with its unit on the next line.
          unused.clear();
          follow(new Header(line, first.separator, row.fields(), choices));
        } else if (!row.isBlankFrom(0)) {
          take(new Fields(header, row, line, header.fits(row) ? null : misfit(row)), rows);
        }
      }
    } catch (CsvParseException e) {
      throw new IllegalArgumentException(
          ("line %d is not CSV: it has a stray quote, over %d characters, or over %d fields."
                  + " A quote inside a quoted field is written twice, not with a backslash")
              .formatted(
                  line + (String.join(",", last.fields()) + ",").lines().count(),
                  CsvText.MAX_CHARS,
                  Header.MAX_FIELDS),
          e);
    }
  }

  private void take(Fields fields, Consumer<Fields> rows) throws IOException {
    CsvRow row = fields.record;
    boolean placed = fields.hasPosition();
    if (!placed && row.fields().stream().anyMatch(Gzip::startsIn)) {
      throw new IOException(
          "line " + fields.line + " starts gzip data; unpack files before joining them");
    }
    checkQuotes(fields);
    if (placed) {
      checkWhole(row, fields.line);
      shortestEnd = Math.min(shortestEnd, row.length(header.width - 1));
      rowsUnderHeader++;
      checkPossibleHeaders(fields);
      rows.accept(fields);
      return;
    }
    Header names =
        row.size() == 1
            ? Header.of(fields.line, row.field(0), choices)
            : new Header(fields.line, first.separator, row.fields(), choices);
    boolean hasValue =
        fields.hasCell() || fields.hasNumber(ReportField.LAT) || fields.hasNumber(ReportField.LON);
    if (hasValue && fields.problem != null && names.layout.size() >= header.required() - 1) {
      // The header's first name is fused with the row's last value.
      String cause = "it runs into the header of another file, with no line break";
      if (!String.join("\n", names.names).endsWith(String.join("\n", header.names))) {
        throw new IllegalArgumentException("line " + fields.line + ": " + cause);
      }
      rows.accept(new Fields(header, row, fields.line, cause));
    } else if (names.layout.missing().isEmpty()) {
      follow(names);
    } else {
      checkWhole(row, fields.line);
      boolean units = rowsUnderHeader == 0 && header.isUnits(row, fields.line);
      // With another separator, a row's values run together and may pass for words.
      String joined = String.join(String.valueOf(first.separator), row.fields());
      if (!units
          && !fields.lacksPosition()
          && isWords(names)
          && isWords(Header.of(fields.line, joined, choices))) {
        possibleHeaders.put(names.width, names);
      } else if (!units) {
        checkPossibleHeaders(fields);
      }
      rows.accept(fields);
    }
  }

  /** Two stray quotes make one field of all that is between them, just as a note of many lines. */
  private void checkQuotes(Fields fields) {
    if (!fields.record.hasLineBreak()) {
      return;
    }
    List<String> values = fields.record.fields();
    String joined = String.join(String.valueOf(first.separator), values);
    if (fields.problem != null
        || text.endedInQuotes(values.get(values.size() - 1))
        || joined.lines().filter(this::looksLikeRow).count() > 1) {
      throw new IllegalArgumentException(
          ("line %d opens a quote that takes in the lines below it, which may be rows. Remove the"
                  + " stray quote, or the line breaks in that field")
              .formatted(fields.line));
    }
  }

  /** Whether a line has a time, and room for a cell or two numbers for a position. */
  private boolean looksLikeRow(String line) {
    List<String> values = Splitter.on(first.separator).trimResults().splitToList(line);
    return values.size() >= header.width
        && (header.layout.cells() != null || values.stream().filter(Header::isNumber).count() >= 2)
        && values.stream().anyMatch(RowParser::isTime);
  }

  /** A line of words is only a bad row if the row below it fits the header, and not that line. */
  private void checkPossibleHeaders(Fields next) {
    if (possibleHeaders.isEmpty()) {
      return;
    }
    for (Header words : possibleHeaders.values()) {
      if (next.problem != null || words.fits(next.record)) {
        throw new IllegalArgumentException(
            "line %d: this may be the header of the rows below it. If it is not, remove it. If it is, feed that part apart: %s"
                .formatted(words.line, words.problem().orElseThrow()));
      }
    }
    possibleHeaders.clear();
  }

  /**
   * A last line with no line break is whole only if it has every field, and its last value is as
   * long as one above.
   */
  private void checkWhole(CsvRow row, long line) throws IOException {
    int last = header.width - 1;
    if (text.endedInLine()
        && (row.size() <= last
            || (rowsUnderHeader >= SAMPLE_ROWS
                && row.length(last) < shortestEnd
                && !header.layout.unused().contains(last)))) {
      throw new IOException(
          ("the input seems cut short: line %d is shorter than the rows above, and has no line"
                  + " break. If it is whole, add one")
              .formatted(line));
    }
  }

  /** Whether a line has a name for each value that a report needs, and no value. */
  private static boolean isWords(Header line) {
    return line.names.stream().noneMatch(name -> Header.isNumber(name) || RowParser.isTime(name))
        && line.names.stream().filter(name -> !IdText.isNoValue(name)).distinct().count()
            >= line.required();
  }

  private void follow(Header next) {
    if (next.separator != first.separator) {
      throw new IllegalArgumentException(
          "line "
              + next.line
              + ": this header has another separator than the first; feed it apart");
    }
    next.check();
    header = next;
    possibleHeaders.clear();
    rowsUnderHeader = 0;
    shortestEnd = Integer.MAX_VALUE;
    header.unused().stream().takeWhile(name -> unused.size() < MAX_UNUSED).forEach(unused::add);
  }

  private String misfit(CsvRow row) {
    return "it has " + row.size() + " fields, and the header " + header.names.size();
  }
}
