package throng.gateway.camara;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import throng.gateway.question.Fields;
import throng.gateway.question.Moment;
import throng.gateway.question.When;

/** The time from {@code start} up to {@code end}, in Unix milliseconds; if equal, that instant. */
record Period(long start, long end) {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  /** Reads two times that must both be there. CAMARA has no relative ones. */
  static Period read(
      Fields fields, String startField, String endField, CamaraException.Code backwards) {
    Period period =
        new Period(
            fields.instant(startField).toEpochMilli(), fields.instant(endField).toEpochMilli());
    if (period.millis() < 0) {
      throw backwards.because(endField + ": is before " + startField);
    }
    return period;
  }

  long millis() {
    return end - start;
  }

  When when() {
    return When.between(Moment.at(start), Moment.at(end));
  }

  /** The whole hours of UTC that cover this period. */
  List<Period> hours() {
    List<Period> hours = new ArrayList<>();
    long from = start - Math.floorMod(start, HOUR_MILLIS);
    do {
      hours.add(new Period(from, from + HOUR_MILLIS));
      from += HOUR_MILLIS;
    } while (from < end);
    return hours;
  }
}
