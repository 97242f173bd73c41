package throng.index.places;

import com.google.common.primitives.Doubles;
import java.util.Objects;
import throng.index.counts.Approximation;
import throng.model.Epochs;
import throng.model.VisitorLadder;

/** How many phones were at a named place, from its stored numbers. */
public record PlaceAnswers(Epochs epochs, PlaceHistory history, PlaceErrors errors) {
  /** The phones present in one epoch. */
  public PlaceAnswer present(PlaceSample sample) {
    StoredCount present = sample.present();
    return new PlaceAnswer(
        present.stored(),
        present.stored(),
        (double) present.most(),
        PresenceSum.of(sample, errors).estimate(),
        present.blank(),
        1);
  }

  /**
   * The different phones in the epochs {@code [from, to)}. A window is cut into parts where no
   * ladder reaches its start, and where the proxies lost their memory.
   */
  public PlaceAnswer visitors(long from, long to) {
    PlaceAnswer all = new PlaceAnswer(0, 0, 0, Approximation.NOBODY, true, 0);
    PlaceSample next = null;
    for (PlaceSample last = history.last(from, to); last != null; ) {
      long start = Math.max(last.since(), partStart(epochs, from, last.epoch() + 1));
      PlaceSample first = Objects.requireNonNullElse(history.first(start, last.epoch()), last);
      PlaceAnswer part =
          first.epoch() == last.epoch()
              ? present(last)
              : new VisitorWindow(epochs, history, first, last).answer(errors);
      all = next == null ? part : join(part, last, next, all, to);
      next = first;
      last = history.last(from, start);
    }
    return all;
  }

  /**
   * Those who were there when the proxies began to count stays: the phones present once a {@code
   * min_stay} has passed, or in the last epoch before {@code to} if that is sooner.
   */
  public PlaceAnswer presentOnceSettled(PlaceSample first, long to) {
    long settled = first.epoch() + SettledHistory.settlingEpochs(epochs, errors.minStayMillis());
    PlaceSample sample = history.last(first.epoch(), Math.min(to, settled + 1));
    return present(Objects.requireNonNullElse(sample, first));
  }

  /** Takes the samples on both sides of the cut. Those who stayed through it count once. */
  private PlaceAnswer join(
      PlaceAnswer earlier, PlaceSample before, PlaceSample after, PlaceAnswer later, long to) {
    boolean forgot = before.since() != after.since();
    PlaceAnswer there = present(before);
    PlaceAnswer again = forgot ? presentOnceSettled(after, to) : present(after);
    double stayed = Math.min(there.estimate().value(), again.estimate().value());
    double twice = forgot ? Doubles.min(there.count(), again.count(), later.count()) : 0;
    // The parts share their biases.
    Approximation both = earlier.estimate().plusAlike(later.estimate());
    Approximation larger = earlier.estimate().max(later.estimate());
    Approximation estimate = both.plusAlike(Approximation.normal(-stayed, 0)).max(larger);
    if (after.epoch() > before.epoch() + 1) {
      estimate = estimate.holding(both.high());
    }
    return new PlaceAnswer(
        earlier.count() + later.count() - twice,
        Math.max(earlier.min(), later.min()),
        earlier.max() + later.max(),
        // Nobody knows how many more had come before.
        forgot ? estimate.holding(larger.low()) : estimate,
        earlier.blank() && later.blank(),
        earlier.parts() + later.parts());
  }

  /** The window's start if the ladders reach it, and otherwise 24 hours before the end. */
  private static long partStart(Epochs epochs, long from, long end) {
    long[] starts = VisitorLadder.starts(epochs.slot(end));
    return from >= starts[starts.length - 1] * epochs.perSlot()
        ? from
        : end - (long) Epochs.SLOTS_PER_DAY * epochs.perSlot();
  }
}
