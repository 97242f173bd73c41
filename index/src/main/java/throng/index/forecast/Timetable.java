package throng.index.forecast;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import throng.index.counts.Approximation;
import throng.index.forecast.Precedents.Precedent;

/**
 * What comes and goes between the five-minute marks, by the {@link Ripple}s of a few earlier times.
 * They are few because every epoch of each has to be read.
 *
 * @param events the latest, if one shapes the crowd now
 * @param weekly the latest days with today's weekday
 * @param daily the latest other days
 */
record Timetable(List<Ripple> events, List<Ripple> weekly, List<Ripple> daily) {
  static final Timetable NONE = new Timetable(List.of(), List.of(), List.of());

  /** The fewest whose median one odd day does not move. */
  private static final int FEW = 3;

  /** How many milliseconds ago each of them is. */
  record Times(List<Long> events, List<Long> weekly, List<Long> daily) {
    static Times of(Precedents precedents, Predicate<Long> hasData) {
      DailyPattern days =
          precedents.ofEvents()
              ? precedents.pattern(0)
              : new DailyPattern(
                  times(precedents.only(day -> day.ago() % Experience.WEEK == 0)),
                  times(precedents.only(day -> day.ago() % Experience.WEEK != 0)));
      List<Long> weekly = days.sameWeekday().stream().filter(hasData).limit(FEW).toList();
      // The latest day is always among them, since it is the first to show a new timetable.
      return new Times(
          times(precedents).stream()
              .filter(hasData)
              .limit(precedents.ofEvents() ? FEW : 0)
              .toList(),
          weekly,
          days.otherDays().stream()
              .filter(hasData)
              .limit(Math.max(1, FEW - weekly.size()))
              .toList());
    }

    private static List<Long> times(Precedents some) {
      return some.all().stream().map(Precedent::millisAgo).toList();
    }

    Stream<Long> all() {
      return Stream.of(events, weekly, daily).flatMap(List::stream);
    }

    Timetable read(Function<Long, Ripple> ofEvent, Function<Long, Ripple> ofDay) {
      return new Timetable(
          events.stream().map(ofEvent).toList(),
          weekly.stream().map(ofDay).toList(),
          daily.stream().map(ofDay).toList());
    }
  }

  /** The change in roots between two epochs, beyond that of the rows. */
  double between(long now, long then) {
    ToDoubleFunction<Ripple> change = ripple -> ripple.between(now, then);
    double ofEvents = Rows.orZero(Rows.medianOfKnown(events.stream().mapToDouble(change)));
    double ofDays = onMostDays(change);
    // An event at the same time of day has the day's trains in it, so the two are not added.
    return Math.abs(ofEvents) > Math.abs(ofDays) ? ofEvents : ofDays;
  }

  /** How far an epoch's root usually is over the line between its marks. */
  double height(long epoch) {
    return onMostDays(ripple -> ripple.height(epoch));
  }

  /** Trains run early and late, so a range holds what any one of the days had at that moment. */
  Approximation widen(Approximation people, long epoch) {
    Approximation wide = people.holding(people.value() + usualAbove(people.value(), epoch));
    for (Ripple day : Iterables.concat(weekly, daily)) {
      if (Math.abs(day.height(epoch)) > Ripple.CHANCE) {
        double then = Rows.square(day.root(epoch));
        wide =
            wide.holding(Forecast.people(then, Approximation.normal(0, 1)))
                .holding(then + day.above(epoch));
      }
    }
    return wide;
  }

  /**
   * A drawn area may read a crowd far too low, which its present range can't show before the crowd
   * has come. So this is the range of the earlier time that was nearest to so many people.
   */
  private double usualAbove(double people, long epoch) {
    double nearest = Double.POSITIVE_INFINITY;
    double above = 0;
    for (Ripple time : Iterables.concat(events, weekly, daily)) {
      double then = Rows.square(time.root(epoch));
      if (Math.abs(then - people) < nearest) {
        nearest = Math.abs(then - people);
        above = time.above(epoch) * (people < then ? people / then : 1);
      }
    }
    return above;
  }

  /** As much as over half of the days had, as far as that is beyond chance. */
  private double onMostDays(ToDoubleFunction<Ripple> roots) {
    Stream<Ripple> days =
        weekly.size() > 1 ? weekly.stream() : Stream.concat(weekly.stream(), daily.stream());
    double[] sorted = days.mapToDouble(roots).map(Rows::orZero).sorted().toArray();
    if (sorted.length == 0) {
      return 0;
    }
    double agreed =
        Doubles.constrainToRange(0, sorted[(sorted.length - 1) / 2], sorted[sorted.length / 2]);
    return agreed * Course.belief(agreed, Ripple.CHANCE);
  }
}
