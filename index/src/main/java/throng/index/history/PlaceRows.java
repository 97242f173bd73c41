package throng.index.history;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import throng.index.places.PlaceSample;
import throng.index.places.PresenceRun;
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

  /** The epochs whose entry differs from the one before in its depth, memory or having notes. */
  private final BitSet changes = new BitSet();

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
    changes.clear();
    for (int at = 1; at < runs.length; at++) {
      if (rows[at * WIDTH + DEPTH] != rows[(at - 1) * WIDTH + DEPTH]
          || (rows[at * WIDTH + DEPTH] > 0
              && (runs[at].since() != runs[at - 1].since()
                  || runs[at].noted() != runs[at - 1].noted()))) {
        changes.set(at);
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
    if (likeUntil(from, before) < before) {
      return null;
    }
    long fullest = from;
    int mostVisits = 0;
    // A blank is no number, so the epochs with one are compared among themselves.
    int[] mostUncounted = {Integer.MIN_VALUE, Integer.MIN_VALUE};
    for (long epoch = from; epoch < before; epoch++) {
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

  /** The phones present from a sample's epoch on, while the entries are like its own. */
  public PresenceRun presence(PlaceSample from, long before) {
    PresenceRun run = new PresenceRun(from);
    long end = likeUntil(from.epoch(), before);
    for (long epoch = from.epoch(); epoch < end; epoch++) {
      run.add(
          number(epoch, PRESENT),
          number(epoch, VISITS),
          number(epoch, PlaceNotes.WITH_UNCOUNTED),
          number(epoch, PlaceNotes.WITH_AT_EDGE),
          number(epoch, PlaceNotes.UNSETTLED) == 0);
    }
    return run;
  }

  /** The stored phones present from an epoch on, while the entries are like its own. */
  public int[] present(long from, long before) {
    int[] present = new int[(int) (likeUntil(from, before) - from)];
    for (int at = 0; at < present.length; at++) {
      present[at] = number(from + at, PRESENT);
    }
    return present;
  }

  /** The first epoch that has no entry like another's, or {@code before}. */
  private long likeUntil(long from, long before) {
    long end = Math.min(before, first + runs.length);
    int change = changes.nextSetBit((int) (from - first) + 1);
    return change < 0 ? end : Math.min(end, first + change);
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
