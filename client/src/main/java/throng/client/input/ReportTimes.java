package throng.client.input;

import com.google.common.base.CharMatcher;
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
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private final @Nullable ZoneId zone;

  /** Parsing a time costs more than the rest of a report, and reports share their whole seconds. */
  private final Map<String, Long> known = new ConcurrentHashMap<>();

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
    Optional<Instant> unix = Times.unix(time);
    if (unix.isPresent()) {
      return unix.get().toEpochMilli();
    }
    if (time.length() <= POINT || (time.charAt(POINT) != '.' && time.charAt(POINT) != ',')) {
      return parse(time);
    }
    int end = POINT + 1;
    while (end < time.length() && DIGIT.matches(time.charAt(end))) {
      end++;
    }
    int fraction = Integer.parseInt(time.substring(POINT + 1, end) + "000", 0, 3, 10);
    return parse(time.substring(0, POINT) + time.substring(end)) + fraction;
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
