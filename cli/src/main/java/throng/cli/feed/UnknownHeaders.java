package throng.cli.feed;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Multiset;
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
  /** So many rows with no good one among them are no longer a few bad ones. */
  private static final int MAX_UNLIKE = 10;

  /** So many rows above show where the phones are, and so many below are looked at. */
  private static final int SAMPLE_ROWS = 100;

  /** What a row shows of its columns. One that lacks a value or is from elsewhere shows nothing. */
  private enum Columns {
    SAME,
    MOVED,
    UNREADABLE,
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

  /** Where the phones are above the suspect, and what the rows below it have shown. */
  private Set<Square> seen = Set.of();

  private final Multiset<Columns> below = EnumMultiset.create(Columns.class);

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
      below.clear();
      next.accept(row);
    } else {
      add(row);
    }
  }

  /** Throws an {@link IllegalArgumentException} once the rows show that a suspect is a header. */
  void add(Fields row) {
    Columns columns = suspect == 0 ? Columns.SAME : columnsOf(row);
    if (columns != Columns.MOVED && row.hasPosition()) {
      above.add(row);
    }
    if (columns == Columns.SAME) {
      suspect = 0;
      passOn();
      next.accept(row);
      return;
    }
    held.add(row);
    below.add(columns);
    if (below.size() == SAMPLE_ROWS || below.count(Columns.MOVED) == MAX_UNLIKE) {
      settle();
    } else if (unlike() == 0) {
      passOn();
    }
  }

  /** Judges the suspect by the rows so far, at a header or at the end of the input. */
  void settle() {
    if (suspect != 0 && unlike() >= MAX_UNLIKE) {
      throw new IllegalArgumentException(
          ("line %d seems to be a header, since the rows below it don't read like those above."
                  + " None of its names is known; feed that part apart, with --column")
              .formatted(suspect));
    }
    suspect = 0;
    passOn();
  }

  /** A header that makes rows unreadable makes them all so. */
  private int unlike() {
    return below.contains(Columns.UNCLEAR) ? below.count(Columns.MOVED) : below.size();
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
      return Columns.UNREADABLE;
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
    return moved ? Columns.MOVED : Columns.UNCLEAR;
  }

  private static boolean isBlankOr(Fields row, ReportField field, Predicate<String> readable) {
    String text = row.text(field).strip();
    return PhoneNames.isNoValue(text) || readable.test(text);
  }
}
