package throng.index.places;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import throng.index.counts.Approximation;
import throng.index.forecast.Course;
import throng.model.Epochs;

/** How fast phones have lately come to a named place, for a forecast of its visitors. */
public final class Arrivals {
  /** It goes by the last quarter of an hour. */
  public static final int SLOTS = 3;

  private static final long MINUTE_MILLIS = 60_000;

  /** The error's deviation, as a share of those who are expected. */
  private static final double ERROR = 0.25;

  /** Arrivals of so many times their range's reach are half believed. */
  private static final double CLEAR = 1.5;

  private Arrivals() {}

  /**
   * Those who come in an epoch, unless the place has too short a past to tell. As much of the time
   * as is unbroken is taken in parts: they come at the middle one's rate, and may come at any's.
   *
   * @param history only the samples that a forecast may learn from
   */
  public static Optional<Approximation> anEpoch(
      Epochs epochs, PlaceHistory history, PlaceSample newest) {
    long minute = Math.max(1, MINUTE_MILLIS / epochs.lengthMillis());
    PlaceSample first = newest;
    while (first.epoch() > newest.epoch() - (long) SLOTS * epochs.perSlot()) {
      PlaceSample before = history.last(first.epoch() - minute, first.epoch());
      if (before == null || !first.follows(before)) {
        break;
      }
      first = before;
    }
    if (newest.epoch() - first.epoch() < Course.PARTS) {
      return Optional.empty();
    }
    VisitFlow flow = new VisitFlow(epochs, history);
    List<Approximation> rates = new ArrayList<>();
    PlaceSample from = first;
    for (int part = 1; part <= Course.PARTS; part++) {
      long end = Course.part(first.epoch(), newest.epoch(), part);
      PlaceSample to = Objects.requireNonNullElse(history.first(end, newest.epoch()), newest);
      Approximation came = flow.arrivals(from, to).max(Approximation.NOBODY);
      double clear = Course.belief(came.value(), came.above() * CLEAR);
      long length = Math.max(1, to.epoch() - from.epoch());
      rates.add(came.at(clear * came.value()).times(1 / newest.admitted() / length));
      from = to;
    }
    rates.sort(Comparator.comparingDouble(Approximation::value));
    Approximation middle = rates.get(Course.PARTS / 2);
    return Optional.of(
        rates.stream().reduce(middle.blurred(ERROR * middle.value()), Approximation::holding));
  }
}
