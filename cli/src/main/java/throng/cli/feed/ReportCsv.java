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
import throng.client.input.ReportField;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.SpeedUnit;

/**
 * Cuts a CSV into rows, and tells which header each stands under. There are several in files that
 * were joined, and they may order their columns differently.
 */
final class ReportCsv {
  private static final int MAX_UNUSED = 100;

  /** A line with digits is a header only if it names this many fields. */
  private static final int SURE_NAMES = 3;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /**
   * A row that is not blank.
   *
   * @param problem why its fields can't be told apart, if so
   */
  record Fields(Header header, CsvRecord record, long line, @Nullable String problem) {}

  private final Lines lines;
  private final Choices choices;
  private final Header first;
  private final Set<String> unused = new LinkedHashSet<>();
  private Header header;

  /** Why the rows under the newest header can't be read, if so. */
  private @Nullable String unreadable;

  /** Reads the header, or throws an {@link IllegalArgumentException} that says what is wrong. */
  ReportCsv(InputStream in, Choices choices) throws IOException {
    this.choices = choices;
    lines = new Lines(new InputStreamReader(in, StandardCharsets.UTF_8));
    first = Header.find(lines, choices);
    header = first;
    noteUnused();
  }

  /** Whether the first header has a column for a field. */
  boolean has(ReportField field) {
    return first.layout.has(field);
  }

  /** The columns that were not read. It is complete when {@link #split} has returned. */
  List<String> unused() {
    return List.copyOf(unused);
  }

  /** Reads to the end. */
  void split(Consumer<Fields> rows) {
    char separator = first.separator;
    for (CsvRecord row :
        Header.parser(separator).ofCsvRecord(new UnclosedQuoteFilter(lines, separator))) {
      long line = first.line + row.getStartingLineNumber();
      if (Header.blankFrom(row, 0)) {
        continue;
      }
      boolean fits = header.fits(row);
      if (fits && hasDigit(row, ReportField.LAT)) {
        rows.accept(new Fields(header, row, line, unreadable));
        continue;
      }
      Header next = asHeader(row, line);
      if (next == null) {
        checkUnit(row, line);
        rows.accept(new Fields(header, row, line, fits ? unreadable : misfit(row)));
      } else if (!fits && hasDigit(row, ReportField.TIME)) {
        String cause = "it runs into the header of another file, with no line break";
        rows.accept(new Fields(header, row, line, cause));
        if (!endsLikeHeader(next)) {
          unreadable = "its header, on line " + line + ", does not start a line";
        }
      } else {
        follow(next);
      }
    }
  }

  /** Some exports give the units in a row of their own, under the header. */
  private void checkUnit(CsvRecord row, long line) {
    SpeedUnit unit = SpeedUnit.named(header.text(row, ReportField.SPEED)).orElse(null);
    if (unit != null && unit.metresASecond() != header.layout.convert(ReportField.SPEED, 1)) {
      unreadable = "line %d gives speeds in %s; say so with --speed-unit".formatted(line, unit);
    }
  }

  private boolean hasDigit(CsvRecord row, ReportField field) {
    return DIGIT.matchesAnyOf(header.text(row, field));
  }

  private @Nullable Header asHeader(CsvRecord row, long line) {
    List<String> fields = row.getFields();
    int needed = fields.stream().anyMatch(DIGIT::matchesAnyOf) ? SURE_NAMES : 1;
    if (fields.stream().filter(f -> !f.isBlank() && DIGIT.matchesNoneOf(f)).count() < needed) {
      return null;
    }
    Header next = new Header(line, first.separator, fields, choices);
    return next.layout.size() >= needed ? next : null;
  }

  /** Whether a line ends in the current header, whose first name is then fused with a value. */
  private boolean endsLikeHeader(Header line) {
    return String.join("\n", line.names).endsWith(String.join("\n", header.names));
  }

  private void follow(Header next) {
    unreadable = next.problem().map(cause -> "on line " + next.line + ", " + cause).orElse(null);
    if (unreadable == null) {
      header = next;
      noteUnused();
    }
  }

  private void noteUnused() {
    header.unused().stream().takeWhile(name -> unused.size() < MAX_UNUSED).forEach(unused::add);
  }

  private String misfit(CsvRecord row) {
    if (row.getField(0).equals(Lines.TOO_LONG)) {
      return "the line is longer than " + Lines.MAX_CHARS + " characters";
    }
    if (row.getField(0).equals(UnclosedQuoteFilter.UNCLOSED)) {
      return "a quote is not closed at the end of its field";
    }
    return unreadable != null
        ? unreadable
        : "it has " + row.getFieldCount() + " fields, and the header " + header.names.size();
  }
}
