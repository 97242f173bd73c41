package throng.client.input;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import throng.model.Times;

/** Reads the times of reports, in CSV and JSON alike, to the millisecond. Any thread may use it. */
public final class ReportTimes {
  private static final int MAX_KNOWN = 1 << 16;
  private static final int POINT = "2027-01-05T17:00:00".length();
  private static final int SECOND = POINT - "00".length();
  private static final int MINUTES_KEPT = 1024;
  private static final long WHOLE_MINUTES_SINCE =
      Instant.parse("1973-01-01T00:00:00Z").toEpochMilli();

  private final @Nullable ZoneId zone;

  /** Parsing a time costs more than the rest of a report, and reports share their whole seconds. */
  private final Map<String, Long> known = new ConcurrentHashMap<>();

  /** By their last digits. An entry never changes, so threads may overwrite each other's. */
  private final @Nullable Minute[] minutes = new Minute[MINUTES_KEPT];

  /** What a time has before and after its seconds, and when that minute starts. */
  private record Minute(String before, String after, long millis) {}

  /** Takes the zone of times that have no offset. */
  public ReportTimes(@Nullable ZoneId zone) {
    this.zone = zone;
  }

  /**
   * The Unix time of a text, in milliseconds.
   *
   * @throws DateTimeException as {@link Times#parse} does
   */
  public long millis(String text) {
    String time = text.strip();
    if (time.length() < POINT
        || time.charAt(SECOND - 1) != ':'
        || !Numbers.isDigit(time.charAt(SECOND))
        || time.charAt(SECOND) > '5'
        || !Numbers.isDigit(time.charAt(SECOND + 1))) {
      return inFull(time);
    }
    int end = endOfFraction(time);
    int slot =
        (60 * twoDigits(time, SECOND - 6) + twoDigits(time, SECOND - 3)) & (MINUTES_KEPT - 1);
    int intoMinute = 1000 * twoDigits(time, SECOND) + fraction(time, end);
    Minute minute = minutes[slot];
    if (minute != null
        && time.length() - end == minute.after.length()
        && time.startsWith(minute.before)
        && time.endsWith(minute.after)) {
      return minute.millis + intoMinute;
    }
    long millis = inFull(time);
    // Until 1972 some zones changed their clocks within a minute.
    if (millis > WHOLE_MINUTES_SINCE) {
      minutes[slot] =
          new Minute(time.substring(0, SECOND), time.substring(end), millis - intoMinute);
    }
    return millis;
  }

  /** As {@link #millis}, for a text with no spaces around it, and with no use of its minute. */
  long inFull(String time) {
    Optional<Instant> unix = Times.unix(time);
    if (unix.isPresent()) {
      return unix.get().toEpochMilli();
    }
    int end = endOfFraction(time);
    return end == POINT
        ? parse(time)
        : parse(time.substring(0, POINT) + time.substring(end)) + fraction(time, end);
  }

  private static int endOfFraction(String time) {
    if (time.length() <= POINT || (time.charAt(POINT) != '.' && time.charAt(POINT) != ',')) {
      return POINT;
    }
    int end = POINT + 1;
    while (end < time.length() && Numbers.isDigit(time.charAt(end))) {
      end++;
    }
    return end;
  }

  /** In milliseconds. */
  private static int fraction(String time, int end) {
    int millis = 0;
    for (int at = POINT + 1; at <= POINT + "000".length(); at++) {
      millis = 10 * millis + (at < end ? time.charAt(at) - '0' : 0);
    }
    return millis;
  }

  private static int twoDigits(String time, int at) {
    return 10 * (time.charAt(at) - '0') + (time.charAt(at + 1) - '0');
  }

  private long parse(String time) {
    Long millis = known.get(time);
    if (millis == null) {
      if (known.size() >= MAX_KNOWN) {
        known.clear();
      }
      millis = Times.parse(time, zone).toEpochMilli();
      known.put(time, millis);
    }
    return millis;
  }
}
