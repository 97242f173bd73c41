package throng.index.places;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import throng.index.counts.Approximation;
import throng.model.Epochs;
import throng.model.VisitorLadder;

/**
 * How many phones were at a named place, from its stored numbers.
 *
 * @param minStayMillis the place's; without one its visitors include passers-by, and are less sure
 */
public record PlaceAnswers(Epochs epochs, PlaceHistory history, long minStayMillis) {
  /** The phones present in one epoch. */
  public static PlaceAnswer present(PlaceSample sample) {
    return mean(List.of(sample));
  }

  /** The mean of the phones present. It has an estimate if at least half the numbers are there. */
  public static PlaceAnswer mean(List<PlaceSample> samples) {
    PresenceSum sum = new PresenceSum();
    samples.forEach(sample -> sum.add(PresenceSum.of(sample)));
    return sum.mean();
  }

  /**
   * The epochs that {@link #visitors} reads, if the place was in force in all of them, none is a
   * gap, and all have one {@code since}. Otherwise it may read any from an hour before the window
   * to its end.
   */
  public static RangeSet<Long> reads(Epochs epochs, long from, long to) {
    long perSlot = epochs.perSlot();
    long hour = VisitorLadder.HOUR * perSlot;
    long day = Epochs.SLOTS_PER_DAY * perSlot;
    RangeSet<Long> reads = TreeRangeSet.create();
    for (long end = to; end > from; ) {
      long start = partStart(epochs, from, end);
      long hourStart = Math.floorDiv(start, hour) * hour;
      reads.add(Range.closedOpen(hourStart, Math.min(end, hourStart + hour + 1)));
      long recent = (epochs.slot(end) - VisitorWindow.RECENT_SLOTS) * perSlot - 1;
      reads.add(Range.closedOpen(Math.max(hourStart, recent), end));
      for (long midnight = Math.floorDiv(end - 1, day) * day; midnight > start; midnight -= day) {
        reads.add(Range.closedOpen(midnight - 1, midnight + 1));
      }
      end = start;
    }
    return reads;
  }

  /**
   * The different phones in the epochs {@code [from, to)}. A window is cut into parts where no
   * ladder reaches its start, and where the proxies lost their memory.
   */
  public PlaceAnswer visitors(long from, long to) {
    List<PlaceAnswer> parts = new ArrayList<>();
    for (PlaceSample last = history.last(from, to); last != null; ) {
      long start = Math.max(last.since(), partStart(epochs, from, last.epoch() + 1));
      PlaceSample first = Objects.requireNonNullElse(history.first(start, last.epoch()), last);
      parts.add(
          first.epoch() == last.epoch()
              ? present(last)
              : new VisitorWindow(epochs, history, first, last).answer(minStayMillis));
      last = history.last(from, start);
    }
    return parts.size() == 1 ? parts.get(0) : sum(parts);
  }

  /** A part with no estimate is taken to be anywhere within its bounds. */
  private static PlaceAnswer sum(List<PlaceAnswer> parts) {
    double count = 0;
    double min = 0;
    double max = 0;
    Approximation estimate = new Approximation(0, 0);
    for (PlaceAnswer part : parts) {
      count += part.count();
      min = Math.max(min, part.min());
      max += part.max();
      Approximation own = part.estimate();
      if (own == null) {
        own = new Approximation((part.min() + part.max()) / 4, (part.max() - part.min()) / 6);
      }
      // The parts share their biases, so the deviations add.
      estimate = new Approximation(estimate.value() + own.value(), estimate.sd() + own.sd());
    }
    boolean known = parts.stream().anyMatch(part -> part.estimate() != null);
    return new PlaceAnswer(count, min, max, known ? estimate : null, parts.size());
  }

  /** The window's start if the ladders reach it, and otherwise 24 hours before the end. */
  private static long partStart(Epochs epochs, long from, long end) {
    long[] starts = VisitorLadder.starts(epochs.slot(end));
    return from >= starts[starts.length - 1] * epochs.perSlot()
        ? from
        : end - (long) Epochs.SLOTS_PER_DAY * epochs.perSlot();
  }
}
