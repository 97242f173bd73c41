package throng.index.forecast;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.model.Epochs;

/**
 * The earlier times that a forecast compares with now: the same local time on earlier days, or the
 * same moment of earlier events.
 *
 * @param all the latest first
 * @param patterns those of today and of each event, by how many milliseconds ago it is
 */
public record Precedents(boolean ofEvents, List<Precedent> all, Map<Long, DailyPattern> patterns) {
  public static final Precedents NONE = new Precedents(false, List.of(), Map.of());

  /** Twelve weeks, since four hold too few of a club's home matches. */
  public static final List<Integer> ALL_DAYS = IntStream.rangeClosed(1, 84).boxed().toList();

  /** For a heat map or a very large area, where each day is dear to read. */
  public static final List<Integer> FEW_DAYS = List.of(1, 7, 14);

  private static final int MAX_EVENTS = 20;

  /**
   * One earlier time.
   *
   * @param ago in days, or in events
   */
  public record Precedent(int ago, long millisAgo) {
    /** Its epoch that matches one of today. */
    public long matching(Epochs epochs, long epoch) {
      return epochs.at(epochs.startMillis(epoch) - millisAgo);
    }
  }

  /** A day on which the clocks changed has 23 or 25 hours. */
  public static Precedents days(Instant now, ZoneId zone, List<Integer> daysAgo) {
    ZonedDateTime local = now.atZone(zone);
    return new Precedents(
        false,
        daysAgo.stream()
            .map(
                ago -> new Precedent(ago, Duration.between(local.minusDays(ago), local).toMillis()))
            .toList(),
        Map.of());
  }

  /**
   * The events before the one that shapes the crowd now, if any does. They are lined up by their
   * starts until its middle, and then by their ends.
   */
  public static Optional<Precedents> events(Instant now, List<Event> events) {
    return events.stream()
        .filter(event -> event.shapes(now))
        .min(
            Comparator.comparing((Event event) -> distance(now, event)).thenComparing(Event::start))
        .map(current -> before(now, current, events))
        .filter(earlier -> !earlier.all.isEmpty());
  }

  private static Duration distance(Instant now, Event event) {
    Duration toStart = Duration.between(now, event.start());
    Duration sinceEnd = Duration.between(event.end(), now);
    return toStart.compareTo(sinceEnd) > 0 ? toStart : sinceEnd;
  }

  private static Precedents before(Instant now, Event current, List<Event> events) {
    boolean byStart =
        Duration.between(current.start(), now).compareTo(Duration.between(now, current.end())) < 0;
    List<Precedent> earlier = new ArrayList<>();
    events.stream()
        .map(
            event ->
                byStart
                    ? Duration.between(event.start(), current.start())
                    : Duration.between(event.end(), current.end()))
        .map(Duration::toMillis)
        .filter(Precedents::isOver)
        .distinct()
        .sorted()
        .limit(MAX_EVENTS)
        .forEachOrdered(millisAgo -> earlier.add(new Precedent(earlier.size() + 1, millisAgo)));
    return new Precedents(true, List.copyOf(earlier), Map.of());
  }

  /** Whether all that is read of a time so long ago is over. */
  static boolean isOver(long millisAgo) {
    return millisAgo > Experience.SLOTS_AFTER * Epochs.SLOT_MILLIS;
  }

  /** These events with their daily patterns, from at most so many days before an hour. */
  public Precedents withPatterns(Instant hour, ZoneId zone, List<Event> events, int mostDays) {
    List<Long> times =
        Stream.concat(Stream.of(0L), all.stream().map(Precedent::millisAgo)).toList();
    return new Precedents(
        ofEvents,
        all,
        Maps.toMap(times, ago -> DailyPattern.of(hour, ago, zone, events, mostDays)));
  }

  /** For a reader to whom each day is dear. */
  public Precedents withFewestPatternDays() {
    return new Precedents(
        ofEvents, all, ImmutableMap.copyOf(Maps.transformValues(patterns, DailyPattern::fewest)));
  }

  DailyPattern pattern(long millisAgo) {
    return patterns.getOrDefault(millisAgo, DailyPattern.UNKNOWN);
  }

  /** A precedent's roots, on top of today's pattern. Takes the patterns' by how long ago. */
  double[] asOfToday(Precedent precedent, double[] row, LongFunction<double[]> rows) {
    return ofEvents
        ? DailyPattern.moved(
            row,
            pattern(precedent.millisAgo).row(rows, row.length),
            pattern(0).row(rows, row.length))
        : row;
  }

  /** How many milliseconds ago each time is that must be read, the patterns' days included. */
  public List<Long> timesRead() {
    return all.isEmpty()
        ? List.of()
        : Stream.concat(
                all.stream().map(Precedent::millisAgo),
                patterns.values().stream().flatMap(DailyPattern::all))
            .distinct()
            .toList();
  }

  /** Only those that lie at most so far back. */
  public Precedents within(long millis) {
    return only(each -> each.millisAgo <= millis);
  }

  public Precedents only(Predicate<Precedent> wanted) {
    return new Precedents(ofEvents, all.stream().filter(wanted).toList(), patterns);
  }

  /** Only the latest so many. */
  public Precedents latest(int most) {
    return new Precedents(ofEvents, all.stream().limit(most).toList(), patterns);
  }
}
