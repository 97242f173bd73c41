package throng.proxy.flows;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import throng.model.flows.FlowPairs;

/** Turns trips into legs, between zones and through the flow places that they visit. */
final class TripLegs {
  private static final Comparator<Visit> BY_START =
      Comparator.comparingLong(Visit::from).thenComparingInt(Visit::place);

  private final FlowSchedule schedule;
  private final LegWriter writer;
  private final BiFunction<StayRule.Trip, FlowSchedule.Day, List<Visit>> during;
  private final LongUnaryOperator cells;

  /**
   * Begins a sweep.
   *
   * @param during gives a trip's visits to its day's flow places, in any order
   * @param cells gives a fix's cell, or a negative number if it is not served or is excluded
   */
  TripLegs(
      FlowSchedule schedule,
      LegWriter writer,
      BiFunction<StayRule.Trip, FlowSchedule.Day, List<Visit>> during,
      LongUnaryOperator cells) {
    this.schedule = schedule;
    this.writer = writer;
    this.during = during;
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
    List<Visit> visits = during.apply(trip, day);
    if (visits.isEmpty()) {
      return;
    }
    Visit first = Collections.min(visits, BY_START);
    Visit last = Collections.max(visits, BY_START);
    int firstEnd = FlowPairs.place(first.place());
    int lastEnd = FlowPairs.place(last.place());
    // It did not travel to a place that it had been in since before it left.
    if (first.from() >= trip.left()) {
      offer(trip, origin, firstEnd, first.from() - trip.start());
    }
    if (lastEnd != firstEnd && last.from() >= trip.left()) {
      offer(trip, origin, lastEnd, last.from() - trip.start());
      offer(trip, firstEnd, lastEnd, last.from() - first.until());
    }
  }

  private void offer(StayRule.Trip trip, int origin, int destination, long length) {
    writer.offer(trip.phone(), trip.end(), FlowPairs.of(origin, destination), length);
  }
}
