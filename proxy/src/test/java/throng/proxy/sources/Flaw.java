package throng.proxy.sources;

import java.util.function.UnaryOperator;
import throng.client.Report;

/** A way in which a report is spoiled. */
enum Flaw implements UnaryOperator<Report> {
  LATE(-40_000),
  HOURS_LATE(-7_200_000),
  FUTURE(3_600_000),
  NO_PHONE(0),
  NO_PLACE(0),
  NO_FIX(0),
  POOR_FIX(0);

  private final long shiftMillis;

  Flaw(long shiftMillis) {
    this.shiftMillis = shiftMillis;
  }

  @Override
  public Report apply(Report good) {
    return new Report(
        this == NO_PHONE ? "NULL" : good.phone(),
        good.timeMillis() + shiftMillis,
        this == NO_PLACE ? 95 : good.lat(),
        good.lon(),
        0,
        0,
        this == POOR_FIX ? 30_000 : this == NO_FIX ? -1 : Double.NaN);
  }
}
