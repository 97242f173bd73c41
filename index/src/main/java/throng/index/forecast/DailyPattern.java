package throng.index.forecast;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The latest times that show what some weekday and time of day is like with no event. Each is so
 * many milliseconds ago, the latest first.
 *
 * <p>An event's crowd comes on top of the daily pattern. So an earlier event teaches today only
 * with its own time's pattern taken out, and today's put in.
 *
 * @param otherDays stand in if none of the same weekday has data
 */
public record DailyPattern(List<Long> sameWeekday, List<Long> otherDays) {
  static final DailyPattern UNKNOWN = new DailyPattern(List.of(), List.of());

  private static final int DAYS = 3;

  /** Two patterns that differ by less, in roots, may do so by chance. */
  private static final double CHANCE = 6;

  /** A few days' medians are noisy, so their difference is smoothed over so many slots each way. */
  private static final int SMOOTHED = 2;

  /** That of the hour so long before another, from at most so many days back. */
  static DailyPattern of(
      Instant hour, long millisAgo, ZoneId zone, List<Event> events, int mostDays) {
    ZonedDateTime then = hour.minusMillis(millisAgo).atZone(zone);
    Instant earliest = hour.atZone(zone).minusDays(mostDays).toInstant();
    List<Long> same = new ArrayList<>();
    List<Long> others = new ArrayList<>();
    for (long later = Duration.ofMillis(millisAgo).toDays(); same.size() < DAYS; later--) {
      Instant day = then.plusDays(later).toInstant();
      if (day.isBefore(earliest)) {
        break;
      }
      long ago = Duration.between(day, hour).toMillis();
      List<Long> kind = later % Experience.WEEK == 0 ? same : others;
      if (kind.size() < DAYS && Precedents.isOver(ago) && isOrdinary(day, events)) {
        kind.add(ago);
      }
    }
    return new DailyPattern(List.copyOf(same), List.copyOf(others));
  }

  /** An hour's forecasts reach to the end of the next. */
  private static boolean isOrdinary(Instant hour, List<Event> events) {
    Instant end = hour.plus(Duration.ofHours(2));
    return events.stream().noneMatch(event -> event.shapes(hour) || event.shapes(end));
  }

  Stream<Long> all() {
    return Stream.concat(sameWeekday.stream(), otherDays.stream());
  }

  /** With one day of each kind. */
  DailyPattern fewest() {
    return new DailyPattern(
        sameWeekday.stream().limit(1).toList(), otherDays.stream().limit(1).toList());
  }

  /** The medians of the days' roots, or NaN. Takes those of the time so long ago. */
  double[] row(LongFunction<double[]> rows, int length) {
    double[] weekly = medians(sameWeekday, rows, length);
    return Arrays.stream(weekly).anyMatch(Double::isFinite)
        ? weekly
        : medians(otherDays, rows, length);
  }

  private static double[] medians(List<Long> days, LongFunction<double[]> rows, int length) {
    List<double[]> all = days.stream().map(rows::apply).toList();
    return IntStream.range(0, length)
        .mapToDouble(at -> Rows.medianOfKnown(all.stream().mapToDouble(row -> row[at])))
        .toArray();
  }

  /**
   * An event's row, had it been on top of another pattern. If its own is not known at all, it is
   * taken to be as the other's quietest. Where a part of either is not, their difference stays as
   * it was.
   */
  static double[] moved(double[] row, double[] from, double[] to) {
    double quietest = Arrays.stream(to).filter(Double::isFinite).min().orElse(Double.NaN);
    boolean hasOwn = Arrays.stream(from).anyMatch(Double::isFinite);
    double[] noisy = new double[row.length];
    for (int i = 0; i < row.length; i++) {
      double own = hasOwn ? from[i] : quietest;
      noisy[i] = (Rows.square(to[i]) - Rows.square(own)) * Course.belief(to[i] - own, CHANCE);
    }
    // A heat map's row has only its two ends, which are no neighbours.
    double[] more = row.length == Experience.ROW_LENGTH ? smoothed(noisy) : noisy;
    double known = Arrays.stream(more).filter(Double::isFinite).findFirst().orElse(0);
    double[] moved = new double[row.length];
    for (int i = 0; i < row.length; i++) {
      known = Double.isNaN(more[i]) ? known : more[i];
      moved[i] = Math.sqrt(Math.max(0, Rows.square(row[i]) + known));
    }
    return moved;
  }

  /** A running median, which leaves a rush's rise as steep as it is. */
  private static double[] smoothed(double[] row) {
    return IntStream.range(0, row.length)
        .mapToDouble(
            at ->
                Rows.medianOfKnown(
                    IntStream.rangeClosed(at - SMOOTHED, at + SMOOTHED)
                        .filter(near -> !Double.isNaN(row[at] + Rows.at(row, 2 * at - near)))
                        .mapToDouble(near -> Rows.at(row, near))))
        .toArray();
  }
}
