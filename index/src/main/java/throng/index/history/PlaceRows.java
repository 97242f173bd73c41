package throng.index.history;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import throng.index.places.PlaceSample;
import throng.index.places.Stretch;
import throng.model.PlaceBlock;
import throng.model.PlaceNotes;

/**
 * One place's entries in a span, as plain numbers. An entry is made only when it is asked for,
 * which most never are. Threads may share it once all columns are added.
 */
public final class PlaceRows {
  // A row begins with the numbers of its notes. Its depth is 0 if the epoch has no entry.
  static final int DEPTH = PlaceNotes.NUMBERS;
  static final int PRESENT = DEPTH + 1;
  static final int VISITS = DEPTH + 2;
  static final int WIDTH = DEPTH + 3;

  private final int place;
  private final long first;
  private final int[] rows;
  private final PlaceColumn.Run[] runs;
  private final ImmutableIntArray[] ladders;

  /** With no entries yet, for so many epochs. */
  public PlaceRows(int place, long first, int epochs) {
    this.place = place;
    this.first = first;
    rows = new int[epochs * WIDTH];
    runs = new PlaceColumn.Run[epochs];
    ladders = new ImmutableIntArray[epochs];
  }

  /** Takes a column's entries in some epochs, which are counted from the first. */
  public void add(PlaceColumn column, BitSet epochs) {
    PlaceColumn.Reader reader = new PlaceColumn.Reader(place, column.changes());
    for (PlaceColumn.Run run : column.timeline()) {
      for (long epoch = run.first(); epoch < run.end(); epoch++) {
        ImmutableIntArray ladder = reader.advance(run, epoch);
        long at = epoch - first;
        if (at >= 0 && at < runs.length && epochs.get((int) at)) {
          System.arraycopy(reader.row, 0, rows, (int) at * WIDTH, WIDTH);
          runs[(int) at] = run;
          ladders[(int) at] = ladder;
        }
      }
    }
  }

  /** Whether an epoch has an entry. */
  public boolean has(long epoch) {
    return epoch >= first && epoch - first < runs.length && number(epoch, DEPTH) > 0;
  }

  public PlaceBlock.Entry entry(long epoch) {
    int at = (int) (epoch - first);
    return entry(place, rows, at * WIDTH, ladders[at], runs[at].noted());
  }

  static PlaceBlock.Entry entry(
      int place, int[] rows, int start, ImmutableIntArray ladder, boolean noted) {
    return new PlaceBlock.Entry(
        place,
        rows[start + DEPTH],
        rows[start + PRESENT],
        rows[start + VISITS],
        ladder,
        noted ? PlaceNotes.of(rows, start) : null);
  }

  /** As in the epoch's {@link PlaceBlock}. */
  public long since(long epoch) {
    return run(epoch).since();
  }

  /** The epochs {@code [from, before)}, or null unless all have an entry like the first's. */
  public @Nullable Stretch between(long from, long before, LongFunction<PlaceSample> samples) {
    long fullest = from;
    int mostVisits = 0;
    // A blank is no number, so the epochs with one are compared among themselves.
    int[] mostUncounted = {Integer.MIN_VALUE, Integer.MIN_VALUE};
    for (long epoch = from; epoch < before; epoch++) {
      if (!isLike(from, epoch)) {
        return null;
      }
      fullest = number(epoch, PRESENT) > number(fullest, PRESENT) ? epoch : fullest;
      mostVisits = Math.max(mostVisits, number(epoch, VISITS));
      int kind = Integer.signum(number(epoch, PlaceNotes.WITH_UNCOUNTED));
      mostUncounted[kind] = Math.max(mostUncounted[kind], uncounted(epoch));
    }
    List<PlaceSample> extremes = new ArrayList<>();
    int taken = -1;
    for (long epoch = from; epoch < before; epoch++) {
      int stored = number(epoch, PlaceNotes.WITH_UNCOUNTED);
      boolean most = uncounted(epoch) == mostUncounted[Integer.signum(stored)] && stored != taken;
      if (most || epoch == fullest) {
        extremes.add(samples.apply(epoch));
        taken = most ? stored : taken;
      }
    }
    return new Stretch(extremes, mostVisits);
  }

  private boolean isLike(long one, long other) {
    return number(other, DEPTH) == number(one, DEPTH)
        && since(other) == since(one)
        && run(other).noted() == run(one).noted();
  }

  private int uncounted(long epoch) {
    return number(epoch, PlaceNotes.WITH_UNCOUNTED)
        - Math.max(number(epoch, PRESENT), number(epoch, VISITS));
  }

  private PlaceColumn.Run run(long epoch) {
    return runs[(int) (epoch - first)];
  }

  private int number(long epoch, int column) {
    return rows[(int) (epoch - first) * WIDTH + column];
  }
}
