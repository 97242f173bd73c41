package throng.index.places;

import com.google.common.primitives.Longs;
import java.util.List;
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
  private static final int RECENT_SLOTS = 3;

  /** How unevenly the returns of earlier visitors may be spread over a stretch of time. */
  private static final double RETURNS_ERROR = 0.15;

  private static final double HOUR_MILLIS = 3_600_000;

  private final Epochs epochs;
  private final PlaceHistory history;
  private final VisitFlow flow;
  private final Shedding shedding;
  private final PlaceSample first;
  private final PlaceSample last;

  VisitorWindow(Epochs epochs, PlaceHistory history, PlaceSample first, PlaceSample last) {
    this.epochs = epochs;
    this.history = history;
    this.first = first;
    this.last = last;
    flow = new VisitFlow(epochs, history);
    shedding = new Shedding(epochs, history, first, last);
  }

  PlaceAnswer answer(PlaceErrors errors) {
    long min = Math.max(first.present().stored(), last.present().stored());
    StoredCount peak =
        history
            .between(first.epoch(), last.epoch() + 1)
            .map(PlaceSample::present)
            .reduce(first.present(), StoredCount::higher);
    PlaceSample sample = newestLadder();
    if (sample == null) {
      long max = mostAfter(first.present(), first, peak);
      return of(first.present().stored(), first, min, max, byVisits(), errors);
    }
    Ladder ladder = new Ladder(sample);
    StoredCount seen = peak.higher(ladder.inner);
    long max =
        Math.min(mostAfter(first.present(), first, seen), mostAfter(ladder.outer, sample, seen));
    min = Math.max(min, ladder.inner.stored());
    return of(ladder.storedVisitors(), sample, min, max, ladder.estimate(), errors);
  }

  /**
   * Those of a number, and the most who came after its sample. Phones that wake with no visit left
   * are in neither. If more seem to have been {@code seen} than that allows, all of those may be
   * such.
   */
  private long mostAfter(StoredCount had, PlaceSample sample, StoredCount seen) {
    long most = had.most() + flow.mostArrivals(sample, last);
    boolean woke = sample.epoch() < last.epoch() && seen.stored() + seen.most() > 2 * most;
    return woke ? most + seen.most() : most;
  }

  /** Takes the stored visitors up to a sample, after which only the visits tell who came. */
  private PlaceAnswer of(
      long had, PlaceSample until, long min, long max, Approximation seen, PlaceErrors errors) {
    long retaken = shedding.retaken(until, last);
    long count = had + shedding.came(until, last);
    Approximation staying = first.present().estimate().max(last.present().estimate());
    double again = Math.min((double) retaken, Math.max(0, flow.arrivals(until, last).value()));
    double back = Math.max(0, flow.mayBeBack(until, last) - again);
    Approximation counted =
        seen.plusAlike(new Approximation(-again, back, again + flow.unseenAtMidnight(until, last)))
            .max(staying)
            .within((double) min, (double) max);
    double passing = unit(1 - staying.value() / Math.max(1, counted.value()));
    return new PlaceAnswer(
        Math.max(min, Math.min(max, count)),
        min,
        max,
        withShed(counted, passing, retaken, errors),
        min < last.k() && counted.low() < last.k(),
        1);
  }

  /**
   * Whoever stayed was counted unless shed throughout, and whoever passed unless shed just then.
   * Shed phones that are taken again also look like arrivals.
   */
  private Approximation withShed(
      Approximation counted, double passing, long retaken, PlaceErrors errors) {
    List<PlaceSample> ends = shedding.ends();
    double most =
        ends.stream().mapToDouble(PlaceSample::admitted).reduce(first.kept().value(), Math::max);
    Approximation missed = first.present().estimate().times(1 / first.kept().value() - 1 / most);
    double back = 0;
    PlaceSample from = first;
    for (PlaceSample end : ends) {
      if (end.admitted() < most) {
        Approximation came = flow.arrivals(from, end);
        Approximation fresh = came.at(came.value() - (double) shedding.retaken(from, end));
        missed = missed.plus(fresh.times(1 / end.admitted() - 1 / most));
      }
      back += from.present().expected() * Math.max(0, end.admitted() / from.admitted() - 1) / most;
      from = end;
    }
    double hours = (last.epoch() + 1 - first.epoch()) * epochs.lengthMillis() / HOUR_MILLIS;
    Approximation taken = errors.visitors(counted, passing, hours, most);
    return taken
        .holding(
            taken.low() * most / Math.max(most, first.kept().high())
                - Math.max(0, back - retaken / most))
        .holding(taken.plus(missed).high())
        .at(taken.value() + passing * Math.max(0, missed.value()));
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
  private Approximation byVisits() {
    Approximation arrivals = flow.arrivals(first, last).max(Approximation.NOBODY);
    boolean brief = last.epoch() - first.epoch() < 2L * epochs.perSlot();
    // Over a longer time, any who left may have come back.
    return first.present().estimate().plus(brief ? arrivals : arrivals.holding(0));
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
      Approximation until = outer.blank() ? underThreshold() : untilLadder(early);
      return until.plus(afterLadder(early, until));
    }

    /** A blank ladder still holds those who were present. */
    private Approximation underThreshold() {
      Approximation present = first.present().estimate().max(sample.present().estimate());
      Approximation few = present.holding(outer.estimate().high());
      return few.at(Math.max(present.value(), outer.expected()));
    }

    private Approximation untilLadder(PlaceSample early) {
      if (early.epoch() == first.epoch()) {
        return outer.estimate();
      }
      PlaceSample late =
          Objects.requireNonNullElse(history.first(innerEpoch, sample.epoch()), sample);
      double stayed =
          inner.blank()
              ? Math.min(
                  inner.threshold(),
                  late.present().expected() + flow.arrivals(late, sample).value())
              : inner.expected();
      double gone = outer.expected() - Math.max(0, stayed);
      double departures = Math.max(0, flow.departures(early, late));
      // By the share of the departures that had happened, or by the clock if they were few.
      double few = 1 + first.present().spec().sd();
      double clock = (double) (first.epoch() - early.epoch()) / (late.epoch() - early.epoch());
      // Midnight is one of the starts, so those who left unseen then did so last.
      double all = flow.crossesMidnight(early, late) ? Math.max(departures, gone) : departures;
      double share = unit((flow.departures(early, first) + few * clock) / (all + few));
      double returned = Math.abs(departures - gone);
      double between = 4 * share * (1 - share);
      double guides = first.present().variance() + first.visits().variance();
      double variance =
          outer.variance() * (1 - 0.2 * between)
              + between / 2 * guides
              + between / 4 * (returned + square(RETURNS_ERROR * returned));
      Approximation until =
          Approximation.normal(outer.expected() - share * gone, Math.sqrt(variance));
      // A crowd that was seen to go and come again may be all on one side of the window's start.
      double back = Math.min(departures - gone, flow.mayBeBack(early, sample));
      if (gone > 0 && back > 0) {
        double left = Math.max(0, flow.departures(early, first));
        double fewer = Math.min(gone, left) - share * gone;
        double more = share * gone - Math.max(0, left - returned);
        until =
            until.plus(new Approximation(0, back * unit(fewer / back), back * unit(more / back)));
      }
      // A blank may stand for nobody.
      return inner.blank() ? until.holding(until.low() - share * Math.max(0, stayed)) : until;
    }

    /**
     * The arrivals that are new to the window. All may be, and only those who had left can return.
     * As many as came lately are taken to be like those; of the others nothing is known.
     */
    private Approximation afterLadder(PlaceSample early, Approximation until) {
      Approximation arrivals = flow.arrivals(sample, last);
      long end = epochs.slot(sample.epoch() + 1) - RECENT_SLOTS;
      PlaceSample before = end > outerSlot ? ladderBefore(end * epochs.perSlot()) : early;
      double came = 0;
      double returning = 0;
      if (before != null) {
        StoredCount had =
            end > outerSlot
                ? before.visitors(Longs.indexOf(VisitorLadder.starts(end), outerSlot))
                : early.present();
        double few = 1 + outer.spec().sd();
        came = Math.max(0, flow.arrivals(before, sample).value());
        returning =
            had.blank() ? 0 : 1 - unit((outer.expected() - had.expected() + few) / (came + few));
      }
      double all = Math.max(0, arrivals.value());
      double again = returning * Math.min(all, came);
      double away = Math.max(0, until.value() - sample.present().expected());
      double unknown = Math.min(away, all - Math.min(all, came));
      Approximation fresh =
          arrivals
              .plus(Approximation.normal(-again, Math.sqrt(again + square(RETURNS_ERROR * again))))
              .holding(arrivals.high());
      return fresh.holding(fresh.low() - unknown).at(fresh.value() - returning * unknown / 2);
    }
  }

  private static double unit(double share) {
    return Math.max(0, Math.min(1, share));
  }
}
