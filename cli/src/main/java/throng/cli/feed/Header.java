package throng.cli.feed;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import throng.client.ids.IdText;
import throng.client.input.ColumnAdvice;
import throng.client.input.CsvRow;
import throng.client.input.Numbers;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.RowParser;

/** The line of a report CSV that names its columns. A title or blank lines may come before it. */
final class Header {
  private static final int MAX_LINE = 20;

  /** The parser takes no more in one line. */
  static final int MAX_FIELDS = 16_384;

  private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('"'));
  private static final CharMatcher NOT_TEXT = CharMatcher.anyOf("\0\uFFFD");
  private static final List<ReportField> MEASURES =
      List.of(ReportField.SPEED, ReportField.HEADING, ReportField.ACCURACY);
  private static final Comparator<Header> LIKELIER =
      Comparator.<Header>comparingInt(header -> header.layout.size())
          .thenComparingInt(header -> header.names.size());

  /** Its number, from 1. */
  final long line;

  final char separator;
  final List<String> names;
  final ReportLayout layout;

  /** How many fields a row needs: those up to the last that has a name. */
  final int width;

  private final Choices choices;

  Header(long line, char separator, List<String> fields, Choices choices) {
    this.line = line;
    this.choices = choices;
    this.separator = separator;
    names = fields.stream().map(field -> PADDING.trimFrom(field.replace("\uFEFF", ""))).toList();
    layout = new ReportLayout(names, choices);
    int named = names.size();
    while (named > 0 && names.get(named - 1).isEmpty()) {
      named--;
    }
    width = named;
  }

  /** Reads up to the start of the header, or throws an {@link IllegalArgumentException}. */
  static Header find(CsvText text, Choices choices) throws IOException {
    Header best = of(1, "", choices);
    List<String> read = new ArrayList<>();
    while (read.size() < MAX_LINE && !best.layout.missing().isEmpty()) {
      String line = text.markedLine();
      if (line == null) {
        break;
      }
      read.add(line);
      Header header = of(read.size(), line, choices);
      best = LIKELIER.compare(header, best) > 0 ? header : best;
    }
    if (best.names.isEmpty()) {
      throw new IllegalArgumentException("found no header: the input is empty");
    }
    if (best.layout.size() == 0 && best.names.stream().anyMatch(NOT_TEXT::matchesAnyOf)) {
      throw new IllegalArgumentException(
          "found no header: the input is not UTF-8 text. Save it as CSV in UTF-8");
    }
    best.check();
    for (int above = 1; above < best.line; above++) {
      if (of(above, read.get(above - 1), choices).looksLikeRow()) {
        throw new IllegalArgumentException(
            "line %d looks like a row, but stands above the header on line %d; put the header first"
                .formatted(above, best.line));
      }
    }
    text.reset();
    return best;
  }

  /** A line as a header, with the separator that makes the most of it. */
  static Header of(long number, String line, Choices choices) {
    Header best = new Header(number, ',', List.of(), choices);
    for (char separator : ReportLayout.SEPARATORS) {
      if (CharMatcher.is(separator).countIn(line) < MAX_FIELDS) {
        // A title may have quotes anywhere.
        CsvReader.CsvReaderBuilder parser =
            parser(separator).allowExtraCharsAfterClosingQuote(true);
        for (CsvRecord fields : parser.ofCsvRecord(line.replace("\uFEFF", ""))) {
          Header header = new Header(number, separator, fields.getFields(), choices);
          best = LIKELIER.compare(header, best) > 0 ? header : best;
        }
      }
    }
    return best;
  }

  /** How many values a row needs: a phone, a time, and a cell or two numbers for a position. */
  int required() {
    return choices.cells() == null ? 4 : 3;
  }

  /** Whether a line has room for a phone, and the other values that a row needs. */
  private boolean looksLikeRow() {
    return width >= required()
        && (names.stream().filter(Header::isNumber).count() >= 2
            || (choices.cells() != null && names.stream().anyMatch(RowParser::isTime)));
  }

  /** Whether a text is made of what numbers are. */
  static boolean isNumber(String text) {
    return Numbers.isNumeric(text, 0, text.length());
  }

  static CsvReader.CsvReaderBuilder parser(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .allowExtraFields(true)
        .allowMissingFields(true);
  }

  /** Throws an {@link IllegalArgumentException}, with what to do, if no row can be read by it. */
  void check() {
    Optional<String> problem = problem();
    if (problem.isPresent()) {
      throw new IllegalArgumentException("line " + line + ": " + problem.get());
    }
  }

  /**
   * Whether a row gives the units, as some exports do under the header. Throws an {@link
   * IllegalArgumentException} if they are not the units that would be read.
   */
  boolean isUnits(CsvRow row, long number) {
    boolean units =
        IdText.isNoValue(text(row, ReportField.PHONE).strip())
            || Arrays.stream(ReportField.values())
                .anyMatch(field -> field.looksLikeUnit(text(row, field)));
    if (!units || isNumber(text(row, ReportField.LAT)) || isNumber(text(row, ReportField.LON))) {
      return false;
    }
    for (ReportField field : MEASURES) {
      String unit = text(row, field).strip();
      if (IdText.isNoValue(unit) || isNumber(unit)) {
        continue;
      }
      boolean told = field == ReportField.SPEED && choices.speedUnit() != null;
      if (!field.unit(unit).map(size -> size == layout.convert(field, 1)).orElse(told)) {
        throw new IllegalArgumentException(
            "line %d gives the %s in %s, and a row of units is not read. Put the unit in the column's name%s"
                .formatted(
                    number,
                    field,
                    ReportLayout.quoted(unit),
                    field == ReportField.SPEED ? ", or give --speed-unit" : ""));
      }
    }
    return true;
  }

  /** Why no row can be read by it, and what to do. */
  Optional<String> problem() {
    if (!layout.missing().isEmpty()) {
      return Optional.of("the header lacks the columns " + ColumnAdvice.missing(layout, names));
    }
    return layout.doubts().stream()
        .map(ColumnAdvice::doubt)
        .reduce((first, second) -> first + "; " + second);
  }

  /** The columns that hold no value of a report. */
  List<String> unused() {
    return layout.unused().stream()
        .map(index -> names.get(index).isEmpty() ? "column " + (index + 1) : names.get(index))
        .toList();
  }

  /** Whether a row has a field for each name, and nothing beyond the last column. */
  boolean fits(CsvRow row) {
    return row.size() >= width && row.isBlankFrom(names.size());
  }

  /** A row's text for a field; empty if the column is not there, or the row is too short. */
  String text(CsvRow row, ReportField field) {
    return row.field(layout.index(field));
  }
}
