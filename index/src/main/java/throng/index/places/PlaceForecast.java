package throng.index.places;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;
import throng.model.Epochs;
import throng.model.VisitorLadder;

/** How many phones will be at a named place, from its stored numbers up to the newest epoch. */
public final class PlaceForecast {
  private final Epochs epochs;
  private final PlaceHistory history;
  private final long newest;

  public PlaceForecast(Epochs epochs, PlaceHistory history, long newest) {
    this.epochs = epochs;
    this.history = history;
    this.newest = newest;
  }

  /** The epochs that forecasts of those before {@code until} read. Any may be missing. */
  public static RangeSet<Long> reads(Epochs epochs, long newest, long until) {
    long hour = (long) VisitorLadder.HOUR * epochs.perSlot();
    RangeSet<Long> reads = TreeRangeSet.create();
    reads.add(Range.closedOpen(newest - hour, newest + 1));
    for (long ago : new long[] {24 * hour, 7 * 24 * hour}) {
      reads.add(Range.closedOpen(newest - hour - ago, Math.min(newest, until - ago) + 1));
    }
    return reads;
  }

  /** The phones present in a later epoch; null where too few were released to say. */
  public @Nullable Approximation present(long epoch) {
    PlaceSample now = history.last(newest, newest + 1);
    return now == null ? null : PlaceAnswers.present(now).estimate();
  }

  /** The different phones in the epochs {@code [from, to)}, none of them before the newest. */
  public @Nullable Approximation visitors(long from, long to) {
    Approximation first = present(from);
    PlaceSample now = history.last(newest, newest + 1);
    PlaceSample before = history.first(newest - epochs.perSlot(), newest);
    if (first == null || now == null || before == null) {
      return first;
    }
    double rate = new VisitFlow(epochs, history).arrivals(before, now) / (newest - before.epoch());
    double arrivals = Math.max(0, rate) * (to - 1 - from);
    return first.plus(new Approximation(arrivals, arrivals / 4));
  }
}
