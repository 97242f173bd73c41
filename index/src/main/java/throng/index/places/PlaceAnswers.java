package throng.index.places;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.VisitorLadder;

/** How many phones were at a named place, from its stored numbers. */
public record PlaceAnswers(Epochs epochs, PlaceHistory history, PlaceErrors errors) {
  /** The phones present in one epoch. */
  public PlaceAnswer present(PlaceSample sample) {
    StoredCount present = sample.present();
    return new PlaceAnswer(
        present.stored(),
        present.stored(),
        (double) sample.most(),
        PresenceSum.of(sample, errors).estimate(),
        present.blank(),
        1);
  }

  /**
   * The different phones in the epochs {@code [from, to)}. A window is cut into parts where no
   * ladder reaches its start, and where the proxies lost their memory.
   */
  public PlaceAnswer visitors(long from, long to) {
    return join(parts(from, to).stream().map(this::count).toList());
  }

  /**
   * The visits that began in the epochs {@code [from, to)}. Without a sample of the epoch before
   * them, those of the first sample are not among them.
   */
  public Approximation arrivals(long from, long to) {
    PlaceSample before = history.first(from - 1, to);
    PlaceSample last = history.last(from, to);
    if (before == null || last == null) {
      return Approximation.NOBODY;
    }
    VisitFlow flow = new VisitFlow(epochs, history);
    Approximation counted =
        flow.arrivals(before, last)
            .plusAlike(new Approximation(0, 0, flow.unseenAtMidnight(before, last)));
    double refused = 0;
    if (last.estimator() >= ArrivalWindow.FIRST_ESTIMATOR) {
      ArrivalWindow window = new ArrivalWindow(flow, errors.minStayMillis(), before, last);
      counted = window.lessSeated(counted);
      refused = window.mostRefused();
    }
    Approximation all =
        errors.visitors(
            counted.within(0, Double.POSITIVE_INFINITY),
            1,
            flow.shareAtEdge(before, last),
            (double) (to - from) * epochs.lengthMillis() / Duration.ofHours(1).toMillis(),
            Math.max(before.kept().value(), last.kept().value()));
    return all.plusAlike(new Approximation(0, 0, refused));
  }

  /** Those parts, in order. Each can be counted on a thread of its own, and then all joined. */
  public List<Part> parts(long from, long to) {
    Deque<Part> parts = new ArrayDeque<>();
    for (PlaceSample last = history.last(from, to); last != null; ) {
      long start = Math.max(last.since(), partStart(epochs, from, last.epoch() + 1));
      parts.addFirst(
          new Part(Objects.requireNonNullElse(history.first(start, last.epoch()), last), last));
      last = history.last(from, start);
    }
    return List.copyOf(parts);
  }

  public Counted count(Part part) {
    return count(part, 0, /* quickly= */ true);
  }

  /** Takes the most who were present at once before the proxies last lost their memory. */
  private Counted count(Part part, long known, boolean quickly) {
    VisitorWindow window = new VisitorWindow(epochs, history, part.first);
    long end = part.last.epoch() + 1;
    PlaceSample late = history.last(part.first.epoch() + 1, epochs.slot(end) * epochs.perSlot());
    if (quickly && late != null && late.hasLadder()) {
      window.foresee(late);
    }
    long added = Math.max(0, window.count() - known);
    for (PlaceSample sample = history.first(part.first.epoch() + 1, end);
        sample != null;
        sample = quickly ? next(window, sample, end) : history.first(sample.epoch() + 1, end)) {
      window.add(sample);
      long fresh = window.count() - Math.min(known, window.peak().stored());
      added = sample.noted() ? Math.max(added, fresh) : fresh;
    }
    if (!window.isExact()) {
      return count(part, known, /* quickly= */ false);
    }
    PlaceAnswer answer =
        part.first.epoch() == part.last.epoch() ? present(part.last) : window.answer(errors);
    return new Counted(part, answer, added, window.peak().stored(), window.expectedPeak());
  }

  /** The next sample that a window needs. */
  private @Nullable PlaceSample next(VisitorWindow window, PlaceSample last, long end) {
    long ladder = last.epoch() + epochs.perSlot();
    PlaceSample next = last.hasLadder() && ladder < end ? history.first(ladder, ladder + 1) : null;
    Stretch between =
        next != null && next.hasLadder() && next.hasConditionsOf(last)
            ? history.between(last, next)
            : null;
    return between != null && window.passOver(between)
        ? next
        : history.first(last.epoch() + 1, end);
  }

  public PlaceAnswer join(List<Counted> parts) {
    Visitors visitors = new Visitors();
    parts.forEach(visitors::add);
    return visitors.all;
  }

  /**
   * Those who were there when the proxies began to count stays: the phones present once a {@code
   * min_stay} has passed, or in the last epoch before {@code to} if that is sooner.
   */
  public PlaceAnswer presentOnceSettled(PlaceSample first, long to) {
    long settled =
        first.epoch()
            + Place.settlingEpochs(epochs, errors.minStayMillis(), Parameters.DEFAULT_CARRY_MILLIS);
    PlaceSample sample = history.last(first.epoch(), Math.min(to, settled + 1));
    return present(Objects.requireNonNullElse(sample, first));
  }

  /** The samples from one to another, within the reach of a ladder and of the proxies' memory. */
  public record Part(PlaceSample first, PlaceSample last) {}

  /**
   * A part's visitors.
   *
   * @param added to the count of the parts before it
   */
  public record Counted(
      Part part, PlaceAnswer answer, long added, long peak, double expectedPeak) {}

  /** Adds up a window's parts, in order. */
  private final class Visitors {
    private PlaceAnswer all = new PlaceAnswer(0, 0, 0, Approximation.NOBODY, true, 0);
    private @Nullable PlaceSample before;

    // The most who were present at once so far: as stored, and as estimated.
    private long peak;
    private double expectedPeak;

    /**
     * Nothing says who was there on both sides of a loss of memory. Nor do the epochs beside it, as
     * feeds stop and start in their own time. So the smaller of the peaks is taken to count twice.
     */
    void add(Counted alone) {
      Part part = alone.part;
      boolean forgot = before != null && before.since() != part.first.since();
      long added = forgot ? count(part, peak, /* quickly= */ false).added : alone.added;
      all =
          before == null
              ? alone.answer
              : join(
                  before,
                  part.first,
                  alone.answer,
                  added,
                  Math.min(expectedPeak, alone.expectedPeak));
      before = part.last;
      peak = Math.max(peak, alone.peak);
      expectedPeak = Math.max(expectedPeak, alone.expectedPeak);
    }

    /** Takes the samples on both sides of the cut. */
    private PlaceAnswer join(
        PlaceSample end, PlaceSample start, PlaceAnswer later, long added, double lesserPeak) {
      // The parts share their biases.
      Approximation both = all.estimate().plusAlike(later.estimate());
      Approximation larger = all.estimate().max(later.estimate());
      double stayed = Math.min(present(end).estimate().value(), present(start).estimate().value());
      Approximation twice =
          end.since() != start.since()
              ? Approximation.between(0, lesserPeak, both.low() - larger.low())
              : Approximation.between(start.epoch() > end.epoch() + 1 ? 0 : stayed, stayed, stayed);
      return new PlaceAnswer(
          all.count() + added,
          Math.max(all.min(), later.min()),
          all.max() + later.max(),
          Approximation.between(
                  both.low() - twice.high(),
                  both.value() - twice.value(),
                  both.high() - twice.low())
              .max(larger),
          all.blank() && later.blank(),
          all.parts() + later.parts());
    }
  }

  /** The window's start if the ladders reach it, and otherwise 24 hours before the end. */
  private static long partStart(Epochs epochs, long from, long end) {
    long[] starts = VisitorLadder.starts(epochs.slot(end));
    return from >= starts[starts.length - 1] * epochs.perSlot()
        ? from
        : end - (long) Epochs.SLOTS_PER_DAY * epochs.perSlot();
  }
}
