package throng.cli.feed;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;

/** The line of a report CSV that names its columns. A title or blank lines may come before it. */
final class Header {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int MAX_LINE = 20;
  private static final int MAX_LISTED_CHARS = 400;
  private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('"'));
  private static final CharMatcher NOT_TEXT = CharMatcher.anyOf("\0\uFFFD");
  private static final Comparator<Header> LIKELIER =
      Comparator.<Header>comparingInt(header -> header.layout.size())
          .thenComparingInt(header -> header.names.size());

  /** Its number, from 1. */
  final long line;

  final char separator;
  final List<String> names;
  final ReportLayout layout;

  /** How many fields a row needs: those up to the last that has a name. */
  private final int width;

  Header(long line, char separator, List<String> fields, Choices choices) {
    this.line = line;
    this.separator = separator;
    names = fields.stream().map(field -> PADDING.trimFrom(field.replace("\uFEFF", ""))).toList();
    layout = new ReportLayout(names, choices);
    int named = names.size();
    while (named > 0 && names.get(named - 1).isEmpty()) {
      named--;
    }
    width = named;
  }

  /** Reads up to the header and past it, or throws an {@link IllegalArgumentException}. */
  static Header find(Lines lines, Choices choices) throws IOException {
    Header best = new Header(1, ',', List.of(), choices);
    for (int number = 1; number <= MAX_LINE && !best.layout.missing().isEmpty(); number++) {
      String line = lines.next();
      if (line == null) {
        break;
      }
      for (char separator : SEPARATORS) {
        for (CsvRecord fields : parser(separator).ofCsvRecord(line.replace("\uFEFF", ""))) {
          Header header = new Header(number, separator, fields.getFields(), choices);
          best = LIKELIER.compare(header, best) > 0 ? header : best;
        }
      }
    }
    if (best.names.isEmpty()) {
      throw new IllegalArgumentException("found no header: the input is empty");
    }
    if (best.layout.size() == 0 && best.names.stream().anyMatch(NOT_TEXT::matchesAnyOf)) {
      throw new IllegalArgumentException(
          "found no header: the input is not UTF-8 text. Save it as CSV in UTF-8");
    }
    Optional<String> problem = best.problem();
    if (problem.isPresent()) {
      throw new IllegalArgumentException("line " + best.line + ": " + problem.get());
    }
    return best;
  }

  static CsvReader.CsvReaderBuilder parser(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .allowExtraCharsAfterClosingQuote(true);
  }

  /** Why no row can be read by it, and what to do. */
  Optional<String> problem() {
    List<ReportField> missing = layout.missing();
    if (!missing.isEmpty()) {
      String found = names.stream().map(ReportLayout::quoted).collect(Collectors.joining(", "));
      return Optional.of(
          "the header lacks the columns %s, and has %s. Name each with --column, as in --column %s=NAME"
              .formatted(missing, Ascii.truncate(found, MAX_LISTED_CHARS, "..."), missing.get(0)));
    }
    return layout.doubts().stream()
        .map(
            doubt -> Ascii.truncate(doubt.cause(), MAX_LISTED_CHARS, "...") + advice(doubt.field()))
        .reduce((first, second) -> first + "; " + second);
  }

  private static String advice(ReportField field) {
    return " (name its column with --column %s=NAME%s%s)"
        .formatted(
            field,
            field == ReportField.SPEED ? " and its unit with --speed-unit" : "",
            field.required() ? "" : ", or read none with --column " + field + "=");
  }

  /** The columns that hold no value of a report. */
  List<String> unused() {
    return layout.unused().stream()
        .map(index -> names.get(index).isEmpty() ? "column " + (index + 1) : names.get(index))
        .toList();
  }

  /** Whether a row has a field for each name, and nothing beyond the last column. */
  boolean fits(CsvRecord row) {
    return row.getFieldCount() >= width && blankFrom(row, names.size());
  }

  static boolean blankFrom(CsvRecord row, int first) {
    for (int i = first; i < row.getFieldCount(); i++) {
      if (!row.getField(i).isBlank()) {
        return false;
      }
    }
    return true;
  }

  /** A row's text for a field; empty if the column is not there, or the row is too short. */
  String text(CsvRecord row, ReportField field) {
    int index = layout.index(field);
    return index < 0 || index >= row.getFieldCount() ? "" : row.getField(index);
  }
}
