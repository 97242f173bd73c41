package throng.client.cells;

import com.google.common.base.Ascii;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import throng.client.Report;
import throng.client.ids.IdText;
import throng.client.input.Cells.Site;
import throng.client.input.Numbers;
import throng.client.input.ReportLayout;
import throng.client.input.ReportTimes;
import throng.model.Times;

/** Reads the values of a plan's rows. A bad one gives an {@link IllegalArgumentException}. */
final class PlanRows {
  /** No cell is smaller, so such a range is a placeholder, or is in kilometres. */
  private static final double LEAST_RANGE = 10;

  /**
   * In a plan with {@code samples}, such as OpenCelliD's, a range is only the spread of those. One
   * under this says that they were few, and not that the cell is small.
   */
  private static final double LEAST_SAMPLED_RANGE = 250;

  /** No cell's own number is so long: the longest, 5G's, has 36 bits. */
  private static final int LEAST_WHOLE_ID = 12;

  /** A country's code and an operator's, and then more groups, or a number too long for a cell. */
  private static final Pattern WHOLE_ID =
      Pattern.compile(
          "[2-79]\\d\\d(\\d{%d,}(\\.0)?|[-_:. ]?\\d{1,3}[-_:]\\w.*)"
              .formatted(LEAST_WHOLE_ID - Network.MCC_DIGITS));

  private static final Pattern ROUNDED = Pattern.compile("\\d[.,]\\d+[eE]\\+\\d+");
  private static final Pattern THOUSANDS = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");

  final PlanHeader header;
  private final ZoneId zone;
  private final ReportTimes times;
  private final double defaultRange;

  /** The greatest range so far that has no unit, and is not a spread of samples. */
  double greatestBareRange;

  PlanRows(PlanHeader header, CellPlan.Options options) {
    header.check();
    this.header = header;
    zone = options.zone();
    times = new ReportTimes(zone);
    defaultRange = options.defaultRange();
  }

  String id(List<String> row) {
    String id = header.text(row, PlanColumn.CELL);
    if (id.indexOf('+') > 0 && ROUNDED.matcher(id).matches()) {
      throw bad(row, PlanColumn.CELL, "was rounded by a spreadsheet; export it as text");
    }
    return IdText.isNoValue(id) ? "" : id;
  }

  /**
   * As {@link Network}. An id that holds its own country and operator needs neither from an event,
   * whose columns of those names may be the subscriber's.
   */
  long network(List<String> row, String id) {
    String radio = header.text(row, PlanColumn.RADIO);
    long stated = statedNetwork(row, radio);
    return isWhole(id) && Network.country(stated) == countryOf(id)
        ? Network.of("", "", radio)
        : stated;
  }

  /** As {@link Network#country}; 0 if the row does not say. */
  int country(List<String> row, String id) {
    int stated = Network.country(statedNetwork(row, ""));
    return stated == 0 && isWhole(id) ? countryOf(id) : stated;
  }

  private long statedNetwork(List<String> row, String radio) {
    String plmn = header.text(row, PlanColumn.PLMN);
    return Network.isPlmn(plmn)
        ? Network.ofPlmn(plmn, radio)
        : Network.of(header.text(row, PlanColumn.MCC), header.text(row, PlanColumn.NET), radio);
  }

  private static boolean isWhole(String id) {
    return id.length() >= "222-1-1-1".length() && WHOLE_ID.matcher(id).matches();
  }

  private static int countryOf(String wholeId) {
    return Network.country(Network.of(wholeId.substring(0, Network.MCC_DIGITS), "", ""));
  }

  /** The key of its area and id, or of its id alone if the plan has no areas. */
  long key(List<String> row, String id) {
    if (!header.has(PlanColumn.AREA)) {
      return CellIds.key(id);
    }
    String area = header.text(row, PlanColumn.AREA);
    return CellIds.key(
        IdText.isNoValue(area) ? CellIndex.ANY_AREA : CellIds.add(CellIds.START, area), id);
  }

  /** Null if it has no position. */
  @Nullable Site site(List<String> row) {
    double lat = within(row, PlanColumn.LAT, -90, 90);
    double lon = within(row, PlanColumn.LON, -180, 180);
    if (Double.isNaN(lat) || Double.isNaN(lon) || (lat == 0 && lon == 0)) {
      return null;
    }
    double azimuth = within(row, PlanColumn.AZIMUTH, -Sectors.FULL_CIRCLE, Sectors.FULL_CIRCLE);
    double width = within(row, PlanColumn.BEAM_WIDTH, Report.UNKNOWN, Sectors.FULL_CIRCLE);
    double directionality = within(row, PlanColumn.DIRECTIONALITY, 0, 1);
    boolean allRound =
        directionality == 0
            || (width == 0 && directionality != 1)
            || Ascii.toLowerCase(header.text(row, PlanColumn.ANTENNA_TYPE)).contains("omni")
            || Double.isNaN(azimuth)
            || azimuth == Report.UNKNOWN;
    double range = range(row);
    if (Double.isNaN(range)) {
      return new Site(lat, lon, Double.POSITIVE_INFINITY);
    }
    return allRound
        ? Sectors.of(lat, lon, 0, Sectors.FULL_CIRCLE, range)
        : Sectors.of(lat, lon, azimuth, width > 0 ? width : Sectors.USUAL_WIDTH, range);
  }

  private double range(List<String> row) {
    String text = header.text(row, PlanColumn.RANGE);
    int mark = text.length() - ",000".length();
    if (mark > 0
        && !Character.isDigit(text.charAt(mark))
        && header.text(row, PlanColumn.LAT).indexOf(text.charAt(mark)) < 0
        && THOUSANDS.matcher(text).matches()) {
      throw bad(row, PlanColumn.RANGE, "may have a thousands separator; write it without one");
    }
    double range = number(row, PlanColumn.RANGE);
    if (header.has(PlanColumn.SAMPLES)) {
      return range >= LEAST_SAMPLED_RANGE ? range : defaultRange;
    }
    if (range > greatestBareRange && !header.namesUnit(PlanColumn.RANGE)) {
      greatestBareRange = range;
    }
    return range >= LEAST_RANGE ? range : defaultRange;
  }

  /** As {@link CellTable#period}. A date alone, as the end, is the last day. */
  long period(List<String> row) {
    long from = time(row, PlanColumn.VALID_DATE_START, Long.MIN_VALUE, 0);
    long until = time(row, PlanColumn.VALID_DATE_END, Long.MAX_VALUE, 1);
    if (until < from) {
      throw bad(row, PlanColumn.VALID_DATE_END, "is before its start");
    }
    return CellTable.period(from, until);
  }

  private long time(List<String> row, PlanColumn column, long ifNone, int daysOn) {
    String text = header.text(row, column);
    if (IdText.isNoValue(text) || text.equals("NaT")) {
      return ifNone;
    }
    try {
      return text.length() == "2027-01-05".length() && Times.isDate(text)
          ? LocalDate.parse(text).plusDays(daysOn).atStartOfDay(zone).toInstant().toEpochMilli()
          : times.millis(text);
    } catch (DateTimeException e) {
      throw bad(row, column, "is not one time, such as 2027-01-05 or 2027-01-05T17:00:00Z");
    }
  }

  private double within(List<String> row, PlanColumn column, double least, double most) {
    double value = number(row, column);
    if (value < least || value > most) {
      throw bad(row, column, "is not from %.0f to %.0f".formatted(least, most));
    }
    return value;
  }

  /** NaN for no value. A comma is a decimal one. */
  private double number(List<String> row, PlanColumn column) {
    String text = header.text(row, column);
    double number = Numbers.parse(text);
    if (Double.isNaN(number) && !IdText.isNoValue(text)) {
      throw bad(row, column, "is not a number");
    }
    return number == Report.UNKNOWN ? number : number * header.unit(column);
  }

  private IllegalArgumentException bad(List<String> row, PlanColumn column, String cause) {
    return new IllegalArgumentException(
        column + " " + ReportLayout.quoted(header.text(row, column)) + " " + cause);
  }
}
