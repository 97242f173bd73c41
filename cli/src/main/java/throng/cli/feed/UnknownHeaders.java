package throng.cli.feed;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import throng.cli.feed.ReportCsv.Fields;
import throng.client.PhoneNames;
import throng.client.input.ReportField;

/**
 * Tells a header in which no name is known from a bad row, by the rows below it. They wait here
 * until one reads like the rows above, so that none is sent by the wrong header.
 */
final class UnknownHeaders {
  /** So many more rows in other columns than not are no longer a few bad ones. */
  private static final int MAX_UNLIKE = 10;

  /** So many rows above show where the phones are, and so many lines below are looked at. */
  private static final int SAMPLE_ROWS = 100;

  /** What a row shows of its columns. One that lacks a value or is from elsewhere shows nothing. */
  private enum Columns {
    SAME,
    OTHER,
    UNCLEAR
  }

  /** A position's whole degrees, as they are written. */
  private record Square(String lat, String lon) {
    static final Square NO_FIX = new Square("0", "0");

    private static final Splitter POINT = Splitter.on(CharMatcher.anyOf(".,")).trimResults();

    static Square of(Fields row) {
      return of(row.text(ReportField.LAT), row.text(ReportField.LON));
    }

    static Square of(String lat, String lon) {
      return new Square(POINT.splitToList(lat).get(0), POINT.splitToList(lon).get(0));
    }
  }

  private final Consumer<Fields> next;
  private final List<Fields> held = new ArrayList<>();
  private final Queue<Fields> above = EvictingQueue.create(SAMPLE_ROWS);

  /** The line that may be a header, or 0. */
  private long suspect;

  /** Where the phones are above the suspect. */
  private Set<Square> seen = Set.of();

  private OddPart unlike = new OddPart(MAX_UNLIKE);

  UnknownHeaders(Consumer<Fields> next) {
    this.next = next;
  }

  /** Takes a row that may be a header. */
  void addSuspect(Fields row) {
    if (held.isEmpty()) {
      suspect = row.line();
      seen =
          above.stream()
              .map(Square::of)
              .filter(square -> !square.equals(Square.NO_FIX))
              .collect(Collectors.toSet());
      unlike = new OddPart(MAX_UNLIKE);
      next.accept(row);
    } else {
      add(row);
    }
  }

  /** Throws an {@link IllegalArgumentException} once the rows show that a suspect is a header. */
  void add(Fields row) {
    Columns columns = suspect == 0 ? Columns.SAME : columnsOf(row);
    if (columns == Columns.OTHER) {
      unlike.addOdd(row.line());
    } else if (row.hasPosition()) {
      unlike.addOther();
      above.add(row);
    }
    if (unlike.isFound()) {
      throw new IllegalArgumentException(
          ("line %d seems to be a header, since the rows below it don't read like those above."
                  + " None of its names is known; feed that part apart, with --column")
              .formatted(suspect));
    }
    held.add(row);
    if (columns == Columns.SAME || row.line() - suspect > SAMPLE_ROWS) {
      release();
    } else if (!unlike.mayHaveBegun()) {
      passOn();
    }
  }

  /** Ends the doubt and passes on the rows that wait, as at a header or the end of the input. */
  void release() {
    suspect = 0;
    passOn();
  }

  private void passOn() {
    held.forEach(next);
    held.clear();
  }

  private Columns columnsOf(Fields row) {
    if (row.problem() != null
        || !isBlankOr(row, ReportField.TIME, RowParser::isTime)
        || !isBlankOr(row, ReportField.LAT, Header::isNumber)
        || !isBlankOr(row, ReportField.LON, Header::isNumber)) {
      return Columns.OTHER;
    }
    if (seen.contains(Square.of(row))) {
      return Columns.SAME;
    }
    List<String> numbers = row.record().getFields().stream().filter(Header::isNumber).toList();
    boolean moved =
        IntStream.range(1, numbers.size())
            .anyMatch(
                i ->
                    seen.contains(Square.of(numbers.get(i - 1), numbers.get(i)))
                        || seen.contains(Square.of(numbers.get(i), numbers.get(i - 1))));
    return moved ? Columns.OTHER : Columns.UNCLEAR;
  }

  private static boolean isBlankOr(Fields row, ReportField field, Predicate<String> readable) {
    String text = row.text(field).strip();
    return PhoneNames.isNoValue(text) || readable.test(text);
  }
}
