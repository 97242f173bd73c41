package throng.proxy.flows;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowPairs;
import throng.model.flows.LegKind;

/** Turns trips into legs, between zones and through the flow places that they visit. */
final class TripLegs {
  private final FlowSchedule schedule;
  private final LegWriter writer;
  private final OpenVisits open;
  private final LongUnaryOperator cells;

  /** In ticks from 1970. */
  private record Visit(int place, long from, long until) {}

  /** {@code cells} gives a fix's cell, or a negative number if it is not served or is excluded. */
  TripLegs(FlowSchedule schedule, LegWriter writer, OpenVisits open, LongUnaryOperator cells) {
    this.schedule = schedule;
    this.writer = writer;
    this.open = open;
    this.cells = cells;
  }

  void add(StayRule.Trip trip) {
    long from = cells.applyAsLong(trip.origin());
    long to = cells.applyAsLong(trip.destination());
    FlowSchedule.Day day = schedule.dayAt(LegRecord.slot(trip.end()));
    // Ground may have been excluded since the stay began.
    if (from < 0 || to < 0 || !day.settings().on()) {
      return;
    }
    int origin = day.zones().get().locator().zoneOf(from);
    int destination = day.zones().get().locator().zoneOf(to);
    if (origin != destination) {
      offer(trip, origin, destination, trip.end() - trip.start());
    }
    List<Visit> visits = day.settings().places().isEmpty() ? List.of() : during(trip, day);
    if (visits.isEmpty()) {
      return;
    }
    Visit first = visits.get(0);
    Visit last = visits.get(visits.size() - 1);
    // It did not travel to a place that it had been in since before it left.
    if (first.from >= trip.left()) {
      offer(trip, origin, first.place, first.from - trip.start());
    }
    if (last.place != first.place && last.from >= trip.left()) {
      offer(trip, origin, last.place, last.from - trip.start());
      offer(trip, first.place, last.place, last.from - first.until);
    }
  }

  private void offer(StayRule.Trip trip, int origin, int destination, long length) {
    writer.offer(trip.phone(), trip.end(), FlowPairs.of(origin, destination), length);
  }

  /** By their starts. Each place is given as an end of a pair. */
  private List<Visit> during(StayRule.Trip trip, FlowSchedule.Day day) {
    List<Visit> visits = new ArrayList<>();
    open.of(trip.phone())
        .forEach(
            each ->
                visits.add(
                    new Visit(
                        FlowPairs.place(OpenVisits.place(each)),
                        OpenVisits.start(each),
                        writer.now())));
    Stream.of(trip.left(), writer.now())
        .map(time -> schedule.dayAt(LegRecord.slot(time)).calendar())
        .distinct()
        .forEach(calendar -> addEnded(trip.phone(), calendar, visits));
    return visits.stream()
        .filter(visit -> visit.until >= trip.left() && visit.from <= trip.came())
        .filter(visit -> day.settings().places().contains(FlowPairs.placeId(visit.place)))
        .sorted(Comparator.comparingLong(Visit::from).thenComparingInt(Visit::place))
        .toList();
  }

  private void addEnded(long phone, FlowDay day, List<Visit> visits) {
    for (long record : writer.of(phone, day).toLongArray()) {
      long pair = LegRecord.pair(record);
      if (LegKind.of(pair) == LegKind.VISIT) {
        long until = LegRecord.time(day, record);
        visits.add(new Visit(FlowPairs.destination(pair), until - LegRecord.length(record), until));
      }
    }
  }
}
