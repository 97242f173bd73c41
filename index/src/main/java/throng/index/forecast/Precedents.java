package throng.index.forecast;

import com.google.common.collect.ContiguousSet;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import throng.model.Epochs;

/**
 * The earlier times that a forecast compares with now: the same local time on earlier days, or the
 * same moment of earlier events.
 *
 * @param all the latest first
 */
public record Precedents(boolean ofEvents, List<Precedent> all) {
  public static final Precedents NONE = new Precedents(false, List.of());

  /** Twelve weeks, since four hold too few of a club's home matches. */
  public static final List<Integer> ALL_DAYS = ContiguousSet.closed(1, 84).asList();

  /** For a heat map or a very large area, where each day is dear to read. */
  public static final List<Integer> FEW_DAYS = List.of(1, 7, 14);

  private static final int MAX_EVENTS = 20;

  /** An event shapes the crowd from so long before its start to so long after its end. */
  private static final Duration BEFORE = Duration.ofHours(4);

  private static final Duration AFTER = Duration.ofHours(3);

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
            .toList());
  }

  /**
   * The events before the one that shapes the crowd now, if any does. They are lined up by their
   * starts until its middle, and then by their ends.
   */
  public static Optional<Precedents> events(Instant now, List<Event> events) {
    return events.stream()
        .filter(event -> !now.isBefore(event.start().minus(BEFORE)))
        .filter(event -> now.isBefore(event.end().plus(AFTER)))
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
        // What followed an earlier event must itself be over.
        .filter(millisAgo -> millisAgo > Experience.SLOTS_AFTER * Epochs.SLOT_MILLIS)
        .distinct()
        .sorted()
        .limit(MAX_EVENTS)
        .forEachOrdered(millisAgo -> earlier.add(new Precedent(earlier.size() + 1, millisAgo)));
    return new Precedents(true, List.copyOf(earlier));
  }

  /** Only those that lie at most so far back. */
  public Precedents within(long millis) {
    return only(each -> each.millisAgo <= millis);
  }

  public Precedents only(Predicate<Precedent> wanted) {
    return new Precedents(ofEvents, all.stream().filter(wanted).toList());
  }

  /** Only the latest so many. */
  public Precedents latest(int most) {
    return new Precedents(ofEvents, all.stream().limit(most).toList());
  }
}
