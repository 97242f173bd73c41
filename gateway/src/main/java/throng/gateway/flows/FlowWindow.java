package throng.gateway.flows;

import com.google.common.collect.Iterables;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import throng.gateway.flows.FlowCalendar.Period;
import throng.gateway.partner.ScopeCheck;
import throng.gateway.question.FlowQuestion;
import throng.gateway.question.KeyClock;
import throng.gateway.question.Moment;
import throng.gateway.question.Problem;
import throng.gateway.question.Series;
import throng.gateway.question.Terms;
import throng.gateway.question.When;
import throng.gateway.question.Window;
import throng.gateway.read.StoredRange;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.FlowProgress;
import throng.model.Place;
import throng.model.flows.FlowPeriod;

/**
 * A question's hours or days.
 *
 * @param points the index of each step's first period, and then the number of periods
 * @param closed how many of the periods have been released, or never will be
 * @param newest the epoch as of which that is so
 */
record FlowWindow(List<Period> periods, List<Integer> points, int closed, long newest) {
  /**
   * A period is a gap if no epoch has carried it so long after its end: a wait, the longest carry,
   * and an hour to decide. A block that comes later is passed over, since the answer has closed.
   */
  static final int CARRIED_WITHIN_SLOTS = (int) (3 * 3_600_000 / Epochs.SLOT_MILLIS);

  /** What a gateway knows as a question is asked. */
  record Known(Catalog catalog, List<Place> places, StoredRange range, FlowProgress progress) {}

  /** Widens the asked epochs to whole periods, or throws a {@link Problem}. */
  static FlowWindow of(
      FlowCalendar calendar, Known known, FlowQuestion question, Window asked, ScopeCheck scope) {
    KeyClock clock = scope.clock();
    Epochs epochs = clock.epochs();
    clock.requireWholeSteps("from", asked.first(), asked.end());
    long newest = known.range.newest();
    long decided =
        Math.max(known.progress.decidedUntil(), epochs.slot(newest + 1) - CARRIED_WITHIN_SLOTS);
    // Or the same step, asked for twice, would give a coarse key one of its hours.
    long closedUntil = epochs.slot(clock.startOfStep(decided * epochs.perSlot()));
    When when = question.terms().when();
    Moment start = when.from();
    long from = epochs.slot(asked.first());
    long until = epochs.slot(asked.end() - 1) + 1;
    if (start == null && when.to() == null) {
      until = FlowCalendar.startOfPeriod(known.catalog, question.level(), closedUntil);
      from = epochs.slot(clock.startOfStep(until * epochs.perSlot() - 1));
    }
    List<Period> periods =
        calendar.periods(known.catalog, known.places, question.level(), from, until);
    long earliest = clock.earliest(scope.newest());
    // So a key with a week's history can ask for -7d, and anybody for all that is kept.
    if (start != null && start.relative() && asked.first() >= earliest) {
      while (periods.size() > 1
          && (periods.get(0).time().fromSlot() * epochs.perSlot() < earliest
              || periods.get(0).time().followedFromSlot() * epochs.perSlot()
                  < known.range.expiredBefore())) {
        periods = periods.subList(1, periods.size());
      }
    }
    int closed = 0;
    for (int at = 0; at < periods.size(); at++) {
      long end = periods.get(at).time().untilSlot();
      boolean endsStep = clock.startOfStep(end * epochs.perSlot()) == end * epochs.perSlot();
      closed = end <= closedUntil && endsStep ? at + 1 : closed;
    }
    FlowWindow window =
        new FlowWindow(periods, points(periods, question.terms(), epochs), closed, newest);
    window.check(known, scope);
    return window;
  }

  /** A period belongs to the step that holds its middle, since a day need not have 24 hours. */
  private static List<Integer> points(List<Period> periods, Terms terms, Epochs epochs) {
    Window all =
        new Window(
            periods.get(0).time().fromSlot() * epochs.perSlot(),
            Iterables.getLast(periods).time().untilSlot() * epochs.perSlot(),
            Epochs.NONE);
    Series series = Series.of(terms, epochs, all);
    List<Integer> points = new ArrayList<>();
    for (int at = 0, last = -1; at < periods.size(); at++) {
      FlowPeriod time = periods.get(at).time();
      int point = series.pointOf(all, (time.fromSlot() + time.untilSlot()) * epochs.perSlot() / 2);
      if (point != last) {
        points.add(at);
      }
      last = point;
    }
    points.add(periods.size());
    return points;
  }

  private void check(Known known, ScopeCheck scope) {
    KeyClock clock = scope.clock();
    int perSlot = clock.epochs().perSlot();
    scope.caller().extent().add(start(0), start(periods.size()));
    clock.requireRecent("from", slot(0) * perSlot, scope.newest());
    clock.requireWholeSteps("from", slot(0) * perSlot, slot(periods.size()) * perSlot);
    clock.requireWholeSteps("step", points.stream().mapToLong(at -> slot(at) * perSlot).toArray());
    if (followedFrom() * perSlot < known.range.expiredBefore()) {
      throw Problem.of(
          Problem.Kind.EXPIRED,
          "from",
          "these flows rest on the data from %s, and data before %s has expired"
              .formatted(
                  FlowCalendar.start(followedFrom()),
                  clock.epochs().start(known.range.expiredBefore())));
    }
    if (layouts().isEmpty()) {
      throw FlowCalendar.off(known.catalog, "from");
    }
  }

  /** The first slot of a period or, after the last, the window's end. */
  long slot(int period) {
    return period < periods.size()
        ? periods.get(period).time().fromSlot()
        : Iterables.getLast(periods).time().untilSlot();
  }

  /** The first slot whose faults can cost it a trip. */
  long followedFrom() {
    return periods.get(0).time().followedFromSlot();
  }

  Instant start(int period) {
    return FlowCalendar.start(slot(period));
  }

  boolean isDaily() {
    return periods.get(0).time().daily();
  }

  int steps() {
    return points.size() - 1;
  }

  int stepOf(int period) {
    int found = Collections.binarySearch(points, period);
    return found >= 0 ? found : -found - 2;
  }

  List<Layout> layouts() {
    return periods.stream().map(Period::layout).filter(Objects::nonNull).distinct().toList();
  }
}
