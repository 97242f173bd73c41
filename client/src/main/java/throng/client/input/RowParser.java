package throng.client.input;

import com.google.common.collect.Lists;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import throng.client.Feed;
import throng.client.Remains;
import throng.client.Report;
import throng.client.ids.IdText;
import throng.client.ids.InvalidIdException;
import throng.model.Times;

/** Makes reports of a CSV's rows or a topic's records, on any thread. A bad row costs no other. */
public final class RowParser {
  /** The values of one row. */
  public interface Fields {
    /** Where the row is: its line in a file, or its offset in a partition. */
    long line();

    /** Why its values can't be told apart, if so. */
    @Nullable String problem();

    ReportLayout layout();

    /** Empty if the row has no such value. */
    String text(ReportField field);

    /** A finite number that no rule about its text could refuse; NaN to have its text read. */
    default double number(ReportField field) {
      return Double.NaN;
    }

    /** How a message names a value. */
    default String shown(ReportField field) {
      return field + " " + ReportLayout.quoted(text(field));
    }
  }

  /** What a row says. */
  public sealed interface Parsed {
    String phone();
  }

  public record Valid(Report report, long phoneId) implements Parsed {
    @Override
    public String phone() {
      return report.phone();
    }
  }

  public record Invalid(String phone, long line, String cause, Flaw flaw, Remains remains)
      implements Parsed {}

  /** What is wrong with a row. Only one that lacks something is surely no good report. */
  public enum Flaw {
    /** It names no phone, or has no time or position. */
    LACKING,
    /** It is written in a way that is not read. */
    UNREADABLE,
    /** Its time has no offset, and no zone is given. */
    NO_ZONE
  }

  private static final class BadRow extends Exception {
    private static final long serialVersionUID = 1;

    final Flaw flaw;

    BadRow(Flaw flaw, String cause) {
      super(cause, null, false, false);
      this.flaw = flaw;
    }

    BadRow(Fields row, ReportField field, String cause) {
      this(Flaw.UNREADABLE, row, field, cause);
    }

    BadRow(Flaw flaw, Fields row, ReportField field, String cause) {
      this(
          IdText.isNoValue(row.text(field).strip()) ? Flaw.LACKING : flaw,
          row.text(field).isBlank() ? field + " is missing" : row.shown(field) + " " + cause);
    }
  }

  private interface Reading<T> {
    T read() throws BadRow;
  }

  private static final ReportTimes ANY_ZONE = new ReportTimes(ZoneOffset.UTC);

  private final ReportTimes times;

  /** Takes the zone of times that have no offset. */
  public RowParser(@Nullable ZoneId zone) {
    times = new ReportTimes(zone);
  }

  /** Takes each phone's id from {@code phoneId}, which is as {@link Feed#parsePhone}. */
  public List<Parsed> parse(List<? extends Fields> rows, ToLongFunction<String> phoneId) {
    List<Parsed> parsed = new ArrayList<>(rows.size());
    for (List<? extends Fields> some : Lists.partition(rows, Cells.BATCH)) {
      Cells.Lookup cells = null;
      for (int i = 0; i < some.size(); i++) {
        Fields row = some.get(i);
        Cells plan = row.layout().cells();
        cells = cells == null && plan != null ? plan.lookUp(some) : cells;
        parsed.add(parse(row, phoneId, plan == null ? null : cells, i));
      }
    }
    return parsed;
  }

  /** A lone row waits for its cell's place in memory, so rows that name one are best in a list. */
  public Parsed parse(Fields row, ToLongFunction<String> phoneId) {
    Cells plan = row.layout().cells();
    return parse(row, phoneId, plan == null ? null : plan.lookUp(List.of(row)), 0);
  }

  private Parsed parse(
      Fields row, ToLongFunction<String> phoneId, Cells.@Nullable Lookup cells, int index) {
    String phone = row.text(ReportField.PHONE);
    try {
      if (row.problem() != null) {
        throw new BadRow(Flaw.UNREADABLE, row.problem());
      }
      long id = phoneId(row, phone, phoneId);
      long time = time(row);
      if (cells != null && goesByCell(row)) {
        return new Valid(atCell(row, phone, time, cells, index), id);
      }
      return new Valid(
          new Report(
              phone,
              time,
              coordinate(row, ReportField.LAT, 90),
              coordinate(row, ReportField.LON, 180),
              measure(row, ReportField.SPEED),
              measure(row, ReportField.HEADING),
              measure(row, ReportField.ACCURACY)),
          id);
    } catch (BadRow e) {
      Remains remains =
          row.problem() == null ? remains(row, phoneId, cells, index) : Remains.NOTHING;
      return new Invalid(phone, row.line(), String.valueOf(e.getMessage()), e.flaw, remains);
    }
  }

  private Remains remains(
      Fields row, ToLongFunction<String> phoneId, Cells.@Nullable Lookup cells, int index) {
    long id = orElse(() -> phoneId(row, row.text(ReportField.PHONE), phoneId), Feed.NO_PHONE);
    long time = orElse(() -> time(row), Remains.NO_TIME);
    if (cells != null && orElse(() -> goesByCell(row), true)) {
      return orElse(
          () -> new Remains(id, atCell(row, "", time, cells, index)),
          new Remains(id, time, Double.NaN, Double.NaN, Double.NaN));
    }
    return new Remains(
        id,
        time,
        orElse(() -> number(row, ReportField.LAT), Double.NaN),
        orElse(() -> number(row, ReportField.LON), Double.NaN),
        orElse(() -> measure(row, ReportField.ACCURACY), Double.NaN));
  }

  private static <T> T orElse(Reading<T> value, T unread) {
    try {
      return value.read();
    } catch (BadRow e) {
      return unread;
    }
  }

  /** A position with no accuracy may be the mast's, so the cell says more. */
  private static boolean goesByCell(Fields row) throws BadRow {
    if (!row.layout().has(ReportField.LAT)) {
      return true;
    }
    double lat = number(row, ReportField.LAT);
    boolean hasFix =
        !Double.isNaN(lat)
            && measure(row, ReportField.ACCURACY) > 0
            && (lat != 0 || number(row, ReportField.LON) != 0);
    boolean mayBeAbroad = Double.isNaN(lat) && !row.text(ReportField.PLMN).isBlank();
    return mayBeAbroad || (!hasFix && !IdText.isNoValue(row.text(ReportField.CELL).strip()));
  }

  private static Report atCell(Fields row, String phone, long time, Cells.Lookup cells, int index)
      throws BadRow {
    try {
      Cells.Site site = cells.locate(index, time);
      return new Report(
          phone, time, site.lat(), site.lon(), Double.NaN, Double.NaN, site.accuracy());
    } catch (Cells.UnknownCellException e) {
      throw new BadRow(row, ReportField.CELL, String.valueOf(e.getMessage()));
    }
  }

  private static long phoneId(Fields row, String phone, ToLongFunction<String> phoneId)
      throws BadRow {
    try {
      return phoneId.applyAsLong(phone);
    } catch (InvalidIdException e) {
      Flaw flaw = IdText.isPlaceholder(phone) ? Flaw.LACKING : Flaw.UNREADABLE;
      throw new BadRow(flaw, row, ReportField.PHONE, String.valueOf(e.getMessage()));
    }
  }

  /** Whether a text is a time, with or without an offset. */
  public static boolean isTime(String text) {
    try {
      ANY_ZONE.millis(text);
      return true;
    } catch (DateTimeException e) {
      return false;
    }
  }

  private long time(Fields row) throws BadRow {
    try {
      return times.millis(row.text(ReportField.TIME));
    } catch (Times.NoOffsetException e) {
      throw new BadRow(Flaw.NO_ZONE, row, ReportField.TIME, e.getMessage() + ", or give --zone");
    } catch (DateTimeException e) {
      throw new BadRow(row, ReportField.TIME, String.valueOf(e.getMessage()));
    }
  }

  private static double coordinate(Fields row, ReportField field, int limit) throws BadRow {
    double degrees = number(row, field);
    if (Double.isNaN(degrees)) {
      throw new BadRow(Flaw.LACKING, field + " is missing");
    }
    if (Math.abs(degrees) > limit) {
      throw new BadRow(row, field, "is not from -%d to %d".formatted(limit, limit));
    }
    return degrees;
  }

  /** An optional value. Unlike a coordinate it may reach a thousand, and be written 2,200. */
  private static double measure(Fields row, ReportField field) throws BadRow {
    double held = row.number(field);
    if (!Double.isNaN(held)) {
      return row.layout().convert(field, held);
    }
    String text = row.text(field).strip();
    if (text.isEmpty()) {
      return Double.NaN;
    }
    char mark = Numbers.thousandsMark(text, 0, text.length());
    if (mark != 0 && row.text(ReportField.LAT).indexOf(mark == ',' ? '.' : ',') >= 0) {
      throw new BadRow(row, field, "may have a thousands separator; write it without one");
    }
    return row.layout().convert(field, number(row, field));
  }

  /** NaN for no value. A comma is a decimal one. */
  private static double number(Fields row, ReportField field) throws BadRow {
    double held = row.number(field);
    if (!Double.isNaN(held)) {
      return held;
    }
    String text = row.text(field).strip();
    double number = Numbers.parse(text);
    if (Double.isNaN(number) && !IdText.isNoValue(text)) {
      throw new BadRow(row, field, "is not a number");
    }
    return number;
  }
}
