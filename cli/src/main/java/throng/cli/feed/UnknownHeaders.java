package throng.cli.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.cli.feed.ReportCsv.Fields;
import throng.client.input.ReportField;

/**
 * Tells a header in which no name is known from a bad row, by the rows below it. They wait here
 * until one reads like the row above, so that none is sent by the wrong header.
 */
final class UnknownHeaders {
  /** So many rows in turn are no longer a few bad ones. */
  private static final int MAX_UNLIKE = 10;

  /** A position that is this many degrees from the one above is read from other columns. */
  private static final double FAR_DEGREES = 10;

  private final Consumer<Fields> next;
  private final List<Fields> held = new ArrayList<>();
  private @Nullable Fields above;
  private long suspect;

  UnknownHeaders(Consumer<Fields> next) {
    this.next = next;
  }

  /** Takes a row that may be a header. */
  void addSuspect(Fields row) {
    if (suspect == 0) {
      suspect = row.line();
      next.accept(row);
    } else {
      add(row);
    }
  }

  /** Throws an {@link IllegalArgumentException} once the rows show that a suspect is a header. */
  void add(Fields row) {
    if (suspect != 0 && !isLikeTheRowAbove(row)) {
      held.add(row);
      if (held.size() == MAX_UNLIKE) {
        throw new IllegalArgumentException(
            ("line %d seems to be a header, since the rows below it don't read like those above."
                    + " None of its names is known; feed that part apart, with --column")
                .formatted(suspect));
      }
      return;
    }
    release();
    if (row.hasPosition()) {
      above = row;
    }
    next.accept(row);
  }

  /** Passes on the rows that wait, at a header or at the end of the input. */
  void release() {
    held.forEach(next);
    held.clear();
    suspect = 0;
  }

  private boolean isLikeTheRowAbove(Fields row) {
    if (!row.hasPosition() || !RowParser.isTime(row.text(ReportField.TIME))) {
      return false;
    }
    if (above == null) {
      return true;
    }
    double lat = RowParser.degrees(row, ReportField.LAT);
    double lon = RowParser.degrees(row, ReportField.LON);
    double latAbove = RowParser.degrees(above, ReportField.LAT);
    double lonAbove = RowParser.degrees(above, ReportField.LON);
    double apart = Math.hypot(lat - latAbove, lon - lonAbove);
    return apart < FAR_DEGREES && apart <= Math.hypot(lon - latAbove, lat - lonAbove);
  }
}
