package throng.model;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Instants as people write them. */
public final class Times {
  /** RFC 3339, and what databases export: a space for the T, and +01, +0100 or UTC. */
  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendValue(ChronoField.YEAR, 4)
          .appendPattern("-MM-dd['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ]")
          .parseLenient()
          .optionalStart()
          .appendOffset("+HH", "Z")
          .optionalEnd()
          .parseStrict()
          .appendPattern("[ ]")
          .optionalStart()
          .appendText(ChronoField.OFFSET_SECONDS, Map.of(0L, "UTC"))
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final String NOT_A_TIME = "is not an RFC 3339 time such as 2027-01-05T17:00:00Z";

  /** It is read as second 59, since Unix time has no leap seconds. */
  private static final Pattern LEAP_SECOND = Pattern.compile("(?<=[Tt ]\\d\\d:\\d\\d:)60");

  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern LOCAL = Pattern.compile(DATE + "([Tt ]+[\\d:.]+ ?)?");
  private static final int UNIX_DIGITS = 10;
  private static final int NANOS_DIGITS = 19;
  private static final Pattern RELATIVE = Pattern.compile("(?i:now)|(?i:now)?([+-])(.+)");

  private Times() {}

  /**
   * The distance from now that {@code now}, {@code +15m} or {@code -1h} names; empty for a text of
   * another form. Throws as {@link Durations#parse} does.
   */
  public static Optional<Duration> fromNow(String text) {
    Matcher parts = RELATIVE.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    Duration distance = parts.group(2) == null ? Duration.ZERO : Durations.parse(parts.group(2));
    return Optional.of("-".equals(parts.group(1)) ? distance.negated() : distance);
  }

  /**
   * Throws a {@link DateTimeException} whose message completes "this text ...". It leaves the text
   * out, since only the caller knows how much of it is safe to show.
   */
  public static Instant parse(String text) {
    return parse(text, null);
  }

  /**
   * As {@link #parse(String)}, but a time without an offset is in {@code zone}, if there is one.
   */
  public static Instant parse(String text, @Nullable ZoneId zone) {
    Matcher leap = LEAP_SECOND.matcher(text);
    boolean leaps = leap.find();
    TemporalAccessor time;
    try {
      time = FORMAT.parse(leaps ? leap.replaceFirst("59") : text);
    } catch (DateTimeParseException e) {
      throw new DateTimeException(NOT_A_TIME, e);
    }
    Instant instant =
        time.isSupported(ChronoField.OFFSET_SECONDS)
            ? Instant.from(time)
            : inZone(LocalDateTime.from(time), zone);
    if (leaps && (instant.getEpochSecond() + 1) % Duration.ofDays(1).toSeconds() != 0) {
      throw new DateTimeException(NOT_A_TIME);
    }
    return instant;
  }

  /** As {@link #parse(String, ZoneId)}, and a date alone is the start of that day. */
  public static Instant parseLocal(String text, ZoneId zone) {
    if (!isDate(text)) {
      return parse(text, zone);
    }
    try {
      return LocalDate.parse(text).atStartOfDay(zone).toInstant();
    } catch (DateTimeParseException e) {
      throw new DateTimeException("is not a date such as 2027-01-05", e);
    }
  }

  /** Whether a text has the form of a date alone. */
  public static boolean isDate(String text) {
    return DATE.matcher(text).matches();
  }

  /** Whether a text has the form of a date, or of a time with no offset. */
  public static boolean isLocal(String text) {
    return LOCAL.matcher(text).matches();
  }

  private static Instant inZone(LocalDateTime time, @Nullable ZoneId zone) {
    if (zone == null) {
      throw new NoOffsetException();
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
    if (offsets.size() != 1) {
      throw new DateTimeException(
          "%s in its time zone, where the clocks change then; give it an offset"
              .formatted(offsets.isEmpty() ? "does not exist" : "comes twice"));
    }
    return time.toInstant(offsets.get(0));
  }

  /**
   * The millisecond of a Unix time from 2001 to 2096, in seconds, milliseconds, microseconds or
   * nanoseconds. In those years its length tells its unit. Empty for any other text.
   */
  public static Optional<Instant> unix(String text) {
    int whole = endOfDigits(text, 0);
    if (whole < UNIX_DIGITS
        || whole > NANOS_DIGITS
        || (whole - UNIX_DIGITS) % 3 != 0
        || text.charAt(0) == '0'
        || text.charAt(0) > '3'
        || (whole < text.length() && !isFraction(text, whole))) {
      return Optional.empty();
    }
    // Whatever the unit, the first ten digits are the second and the next three the millisecond.
    long millis = 0;
    for (int digit = 0; digit < UNIX_DIGITS + 3; digit++) {
      int at = digit < whole ? digit : digit + 1;
      millis = 10 * millis + (at < text.length() ? text.charAt(at) - '0' : 0);
    }
    return Optional.of(Instant.ofEpochMilli(millis));
  }

  /** Whether a text ends, from some place on, in a point or a comma and digits. */
  private static boolean isFraction(String text, int from) {
    return (text.charAt(from) == '.' || text.charAt(from) == ',')
        && from + 1 < text.length()
        && endOfDigits(text, from + 1) == text.length();
  }

  private static int endOfDigits(String text, int from) {
    int end = from;
    while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
      end++;
    }
    return end;
  }

  /** A time that would be right, given its zone. */
  public static final class NoOffsetException extends DateTimeException {
    private static final long serialVersionUID = 1;

    NoOffsetException() {
      super("needs an offset: add Z for UTC, or one such as +01:00");
    }
  }
}
