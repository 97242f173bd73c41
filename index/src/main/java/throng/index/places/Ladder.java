package throng.index.places;

import java.util.Objects;
import throng.index.counts.Approximation;
import throng.model.Epochs;
import throng.model.VisitorLadder;

/**
 * The different visitors from a window's first sample to one that has a ladder. The ladder has a
 * start on each side of the window's own, and departures say where between them that lies.
 */
final class Ladder {
  /** How unevenly the returns of earlier visitors may be spread over a stretch of time. */
  private static final double RETURNS_ERROR = 0.15;

  final PlaceSample sample;
  final StoredCount outer;

  /** Where no start is inside the window, those present in the ladder's own epoch. */
  final StoredCount inner;

  private final VisitFlow flow;
  private final PlaceSample first;
  private final long outerEpoch;
  private final long innerEpoch;

  Ladder(VisitFlow flow, PlaceSample first, PlaceSample sample) {
    this.flow = flow;
    this.first = first;
    this.sample = sample;
    Epochs epochs = flow.epochs();
    long[] starts = VisitorLadder.starts(epochs.slot(sample.epoch() + 1));
    int start = 0;
    while (starts[start] > epochs.slot(first.epoch())) {
      start++;
    }
    outerEpoch = starts[start] * epochs.perSlot();
    outer = sample.visitors(start);
    int within = outerEpoch == first.epoch() ? start : start - 1;
    innerEpoch = within < 0 ? sample.epoch() : starts[within] * epochs.perSlot();
    inner = within < 0 ? sample.present() : sample.visitors(within);
  }

  /** A straight line between the two stored numbers. */
  long storedVisitors() {
    long more = Math.max(0, outer.stored() - inner.stored());
    return inner.stored()
        + more * (innerEpoch - first.epoch()) / Math.max(1, innerEpoch - outerEpoch);
  }

  /** The value of the {@link #estimate}, which takes no walk through the window. */
  double expected() {
    return estimate(false).value();
  }

  Approximation estimate() {
    return estimate(true);
  }

  private Approximation estimate(boolean withSwings) {
    if (outer.blank()) {
      // A blank ladder still holds those who were present.
      Approximation present = first.present().estimate().max(sample.present().estimate());
      return present.max(outer.estimate());
    }
    PlaceHistory history = flow.history();
    PlaceSample early = Objects.requireNonNullElse(history.first(outerEpoch, first.epoch()), first);
    if (early.epoch() == first.epoch()) {
      return outer.estimate();
    }
    PlaceSample late =
        Objects.requireNonNullElse(history.first(innerEpoch, sample.epoch()), sample);
    double stayed =
        inner.blank()
            ? Math.min(
                inner.threshold(), late.present().expected() + flow.arrivals(late, sample).value())
            : inner.expected();
    double gone = outer.expected() - Math.max(0, stayed);
    double departures = Math.max(0, flow.departures(early, late));
    double left = flow.departures(early, first);
    // By the share of the departures that had happened, or by the clock if they were few.
    double few = 1 + first.present().spec().sd();
    double clock = (double) (first.epoch() - early.epoch()) / (late.epoch() - early.epoch());
    // Midnight is one of the starts, so those who left unseen then did so last.
    double all = flow.crossesMidnight(early, late) ? Math.max(departures, gone) : departures;
    double share = unit((left + few * clock) / (all + few));
    double returned = Math.abs(departures - gone);
    double between = 4 * share * (1 - share);
    double guides = first.present().variance() + first.visits().variance();
    double uneven = RETURNS_ERROR * returned;
    double variance =
        outer.variance() * (1 - 0.2 * between)
            + between / 2 * guides
            + between / 4 * (returned + uneven * uneven);
    Approximation until =
        Approximation.normal(outer.expected() - share * gone, Math.sqrt(variance));
    // A crowd that was seen to go and come again may be all on one side of the window's start.
    double back = withSwings && gone > 0 ? flow.mayBeBack(early, sample, departures - gone) : 0;
    if (back > 0) {
      double fewer = Math.min(gone, Math.max(0, left)) - share * gone;
      double more = share * gone - Math.max(0, left - returned);
      until =
          until.plusAlike(
              new Approximation(0, back * unit(fewer / back), back * unit(more / back)));
    }
    // A blank may stand for nobody.
    return inner.blank() ? until.holding(until.low() - share * Math.max(0, stayed)) : until;
  }

  private static double unit(double share) {
    return Math.max(0, Math.min(1, share));
  }
}
