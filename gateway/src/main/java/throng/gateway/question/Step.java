package throng.gateway.question;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The length of each point of a series.
 *
 * @param millis 0 for no series. A month counts as 30 days.
 * @param calendar the days, weeks or months of a time zone that it is in, which are not all equally
 *     long; null if it is a fixed length
 */
public record Step(long millis, @Nullable ChronoUnit calendar) {
  public static final Step NONE = new Step(0, null);

  static final String FIELD = "step";

  private static final Pattern WEEKS_OR_MONTHS = Pattern.compile("(?i) *(\\d{1,3}) *(w|mo) *");
  private static final int DAYS_OF_A_WEEK = 7;
  private static final int DAYS_OF_A_MONTH = 30;

  static boolean isWeeksOrMonths(JsonNode step) {
    return step.isTextual() && WEEKS_OR_MONTHS.matcher(step.asText()).matches();
  }

  boolean isWeeksOrMonths() {
    return calendar == ChronoUnit.WEEKS || calendar == ChronoUnit.MONTHS;
  }

  static Step read(Fields fields) {
    JsonNode step = fields.get(FIELD);
    if (step == null) {
      return NONE;
    }
    Matcher parts = WEEKS_OR_MONTHS.matcher(step.asText());
    if (!parts.matches()) {
      boolean days =
          fields.zone() != null && Ascii.toLowerCase(step.asText().strip()).endsWith("d");
      return new Step(fields.millis(FIELD), days ? ChronoUnit.DAYS : null);
    }
    long count = Long.parseLong(parts.group(1));
    if (count == 0) {
      throw Problem.invalid(FIELD, "must be longer than zero");
    }
    return Ascii.equalsIgnoreCase(parts.group(2), "w")
        ? new Step(Duration.ofDays(count * DAYS_OF_A_WEEK).toMillis(), ChronoUnit.WEEKS)
        : new Step(Duration.ofDays(count * DAYS_OF_A_MONTH).toMillis(), ChronoUnit.MONTHS);
  }

  /**
   * The starts of a calendar's points, without end. Days start at the window's local time of day,
   * weeks on Mondays and months on the 1st. Some zones' days do not all have a 00:00.
   */
  Stream<ZonedDateTime> startsFrom(ZonedDateTime first) {
    long days = Duration.ofMillis(millis).toDays();
    LocalDate date = first.toLocalDate();
    LongStream later = LongStream.iterate(1, point -> point + 1);
    if (!isWeeksOrMonths() && !first.equals(first.truncatedTo(ChronoUnit.DAYS))) {
      return Stream.concat(Stream.of(first), later.mapToObj(point -> first.plusDays(point * days)));
    }
    LocalDate from = calendar == ChronoUnit.WEEKS ? date.with(DayOfWeek.MONDAY) : date;
    return Stream.concat(
        Stream.of(first),
        later
            .mapToObj(
                point ->
                    calendar == ChronoUnit.MONTHS
                        ? from.withDayOfMonth(1).plusMonths(point * days / DAYS_OF_A_MONTH)
                        : from.plusDays(point * days))
            .map(day -> day.atStartOfDay(first.getZone())));
  }
}
