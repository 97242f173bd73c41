package throng.index.places;

import com.google.common.primitives.Longs;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;
import throng.model.Epochs;
import throng.model.VisitorLadder;

/**
 * The different visitors from one sample to another, within the reach of one ladder and of the
 * proxies' memory. The newest ladder inside the window has a start on each side of the window's
 * own. Departures say where between them it lies, and arrivals are added for the epochs after the
 * ladder. Nothing later than the window is used, so its answer is final as it ends.
 */
final class VisitorWindow {
  /** The share of the arrivals that were new to the window is taken from so many slots. */
  static final int RECENT_SLOTS = 3;

  /** How unevenly the returns of earlier visitors may be spread over a stretch of time. */
  private static final double RETURNS_ERROR = 0.15;

  private final Epochs epochs;
  private final PlaceHistory history;
  private final VisitFlow flow;
  private final PlaceSample first;
  private final PlaceSample last;

  VisitorWindow(Epochs epochs, PlaceHistory history, PlaceSample first, PlaceSample last) {
    this.epochs = epochs;
    this.history = history;
    this.first = first;
    this.last = last;
    flow = new VisitFlow(epochs, history);
  }

  PlaceAnswer answer(long minStayMillis) {
    long min = Math.max(first.present().stored(), last.present().stored());
    long max = first.present().most() + flow.mostArrivals(first, last);
    PlaceSample sample = newestLadder();
    if (sample == null) {
      return of(
          first.present().stored() + flow.storedArrivals(first, last),
          min,
          max,
          byVisits(),
          minStayMillis);
    }
    Ladder ladder = new Ladder(sample);
    min = Math.max(min, ladder.inner.stored());
    max = Math.min(max, ladder.outer.most() + flow.mostArrivals(sample, last));
    return of(
        ladder.storedVisitors() + flow.storedArrivals(sample, last),
        min,
        max,
        ladder.outer.blank() ? byVisits() : ladder.estimate(),
        minStayMillis);
  }

  private PlaceAnswer of(
      long count, long min, long max, @Nullable Approximation counted, long minStayMillis) {
    Approximation estimate = null;
    if (counted != null) {
      double value = Math.max((double) min, Math.min((double) max, counted.value()));
      double admitted = (first.admitted() + last.admitted()) / 2;
      double staying = Math.max(first.present().expected(), last.present().expected());
      estimate =
          PlaceErrors.visitors(
              new Approximation(value, counted.sd()),
              minStayMillis > 0 ? 0 : unit(1 - staying / Math.max(1, value)),
              admitted);
    }
    return new PlaceAnswer(Math.max(min, Math.min(max, count)), min, max, estimate, 1);
  }

  private @Nullable PlaceSample newestLadder() {
    int perSlot = epochs.perSlot();
    for (long end = epochs.slot(last.epoch() + 1) * perSlot; end > first.epoch(); end -= perSlot) {
      PlaceSample sample = ladderBefore(end);
      if (sample != null) {
        return sample;
      }
    }
    return null;
  }

  private @Nullable PlaceSample ladderBefore(long end) {
    PlaceSample sample = history.first(end - 1, end);
    return sample != null && sample.hasLadder() ? sample : null;
  }

  /** For a window with no ladder: few phones come twice in a short one. */
  private @Nullable Approximation byVisits() {
    StoredCount present = first.present();
    double value = present.expected() + Math.max(0, flow.arrivals(first, last));
    boolean brief = last.epoch() - first.epoch() < 2L * epochs.perSlot();
    if (present.blank() && (last.visits().blank() || value < present.threshold() || !brief)) {
      return null;
    }
    double arrivals = value - present.expected();
    double returns = brief ? 0 : square(RETURNS_ERROR * arrivals);
    return new Approximation(
        value, Math.sqrt(present.variance() + arrivalsVariance(first) + returns));
  }

  private double arrivalsVariance(PlaceSample after) {
    return after.epoch() == last.epoch()
        ? 0
        : (after.visits().variance() + last.visits().variance()) / 2;
  }

  private static double square(double value) {
    return value * value;
  }

  /** A ladder's two starts around the window's first epoch. */
  private final class Ladder {
    private final PlaceSample sample;
    private final long outerSlot;
    private final long outerEpoch;
    private final long innerEpoch;
    private final StoredCount outer;

    /** Where no start is inside the window, those present in the ladder's own epoch. */
    private final StoredCount inner;

    Ladder(PlaceSample sample) {
      this.sample = sample;
      long[] starts = VisitorLadder.starts(epochs.slot(sample.epoch() + 1));
      int start = 0;
      while (starts[start] > epochs.slot(first.epoch())) {
        start++;
      }
      outerSlot = starts[start];
      outerEpoch = outerSlot * epochs.perSlot();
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

    Approximation estimate() {
      PlaceSample early =
          Objects.requireNonNullElse(history.first(outerEpoch, first.epoch()), first);
      return untilLadder(early).plus(afterLadder(early));
    }

    private Approximation untilLadder(PlaceSample early) {
      if (early.epoch() == first.epoch()) {
        return new Approximation(outer.expected(), outer.spec().sd());
      }
      PlaceSample late =
          Objects.requireNonNullElse(history.first(innerEpoch, sample.epoch()), sample);
      double stayed =
          inner.blank()
              ? Math.min(inner.threshold(), late.present().expected() + flow.arrivals(late, sample))
              : inner.expected();
      double gone = outer.expected() - Math.max(0, stayed);
      double departures = Math.max(0, flow.departures(early, late));
      // By the share of the departures that had happened, or by the clock if they were few.
      double few = 1 + first.present().spec().sd();
      double clock = (double) (first.epoch() - early.epoch()) / (late.epoch() - early.epoch());
      double share = unit((flow.departures(early, first) + few * clock) / (departures + few));
      double returned = Math.abs(departures - gone);
      double between = 4 * share * (1 - share);
      double guides = first.present().variance() + first.visits().variance();
      double variance =
          outer.variance() * (1 - 0.2 * between)
              + between / 2 * guides
              + between / 4 * (returned + square(RETURNS_ERROR * returned));
      return new Approximation(outer.expected() - share * gone, Math.sqrt(variance));
    }

    /** Arrivals, by the share of them that had lately been new to the window. */
    private Approximation afterLadder(PlaceSample early) {
      if (sample.epoch() == last.epoch()) {
        return new Approximation(0, 0);
      }
      long end = epochs.slot(sample.epoch() + 1) - RECENT_SLOTS;
      PlaceSample before = end > outerSlot ? ladderBefore(end * epochs.perSlot()) : early;
      double share = 1;
      if (before != null) {
        StoredCount had =
            end > outerSlot
                ? before.visitors(Longs.indexOf(VisitorLadder.starts(end), outerSlot))
                : early.present();
        double few = 1 + outer.spec().sd();
        double came = Math.max(0, flow.arrivals(before, sample));
        share = had.blank() ? 1 : unit((outer.expected() - had.expected() + few) / (came + few));
      }
      double arrivals = flow.arrivals(sample, last);
      double again = Math.abs(arrivals) * (1 - share);
      double variance =
          square(share) * arrivalsVariance(sample) + again + square(RETURNS_ERROR * again);
      return new Approximation(share * arrivals, Math.sqrt(variance));
    }
  }

  private static double unit(double share) {
    return Math.max(0, Math.min(1, share));
  }
}
