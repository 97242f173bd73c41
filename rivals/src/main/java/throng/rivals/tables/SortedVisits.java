package throng.rivals.tables;

import static throng.proxy.places.WatchedPhone.WORDS;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongPredicate;
import throng.proxy.phones.ScanContext;
import throng.proxy.places.PlaceIndex;
import throng.proxy.places.PlaceTally;
import throng.proxy.places.Visits;
import throng.proxy.places.WatchedPhone;

/** Some {@link Visits} with their watched phones in order, each of which takes every step. */
public final class SortedVisits {
  public static final SortedVisits NONE = new SortedVisits(Visits.NONE, new long[0]);

  private final Visits visits;
  private final long[] watched;

  private SortedVisits(Visits visits, long[] watched) {
    this.visits = visits;
    this.watched = watched;
  }

  /** Starts on a later epoch, which sheds nobody. */
  public Step step(long next, PlaceIndex index, long carryMillis) {
    return new Step(watched, visits.step(next, index, carryMillis), phone -> false);
  }

  Step step(ScanContext context) {
    return new Step(watched, context.stepFrom(visits), context.window()::sheds);
  }

  public PlaceTally tally() {
    return visits.tally();
  }

  SortedVisits afresh() {
    return new SortedVisits(visits.afresh(), watched);
  }

  /** One epoch's scan, which takes phones in rising order. */
  public static final class Step {
    private final long[] before;
    private final Visits.Step step;
    private final LongPredicate shed;
    private final LongArrayList watched;
    private final SightingBatch batch = new SightingBatch();
    private final long[] current = new long[WORDS];

    /** The rows of the watched phones that are awaited or removed. */
    private final BitSet awaited = new BitSet();

    private final BitSet removed = new BitSet();
    private int markedRow;
    private int nextRow;

    private Step(long[] before, Visits.Step step, LongPredicate shed) {
      this.before = before;
      this.step = step;
      this.shed = shed;
      watched = new LongArrayList(before.length + before.length / 16);
      step.startCounting();
    }

    /** Takes each phone that has a position in the epoch. */
    public void see(long phone, int longitudeE7, int latitudeE7, boolean moving, boolean fresh) {
      if (batch.add(phone, longitudeE7, latitudeE7, moving, fresh)) {
        batch.drain(step, this::watch);
      }
    }

    void await(long phone) {
      mark(phone, awaited);
    }

    void remove(long phone) {
      mark(phone, removed);
    }

    public SortedVisits finish() {
      batch.drain(step, this::watch);
      missUpTo(Long.MAX_VALUE);
      return new SortedVisits(step.finish(), watched.toLongArray());
    }

    private void mark(long phone, BitSet marks) {
      while (phoneAt(markedRow) < phone) {
        markedRow += WORDS;
      }
      if (phoneAt(markedRow) == phone) {
        marks.set(markedRow);
      }
    }

    private void watch(
        long phone, int longitudeE7, int latitudeE7, boolean moving, boolean fresh, boolean near) {
      missUpTo(phone);
      if (phone == phoneAt(nextRow)) {
        System.arraycopy(before, nextRow, current, 0, WORDS);
        nextRow += WORDS;
      } else if (near) {
        Arrays.fill(current, 0);
        current[0] = WatchedPhone.unwatched(phone);
      } else {
        return;
      }
      step.see(current, 0, longitudeE7, latitudeE7, moving, fresh, near);
      save();
    }

    private void missUpTo(long phone) {
      for (; phoneAt(nextRow) < phone; nextRow += WORDS) {
        System.arraycopy(before, nextRow, current, 0, WORDS);
        if (removed.get(nextRow)) {
          step.remove(current, 0);
        } else {
          step.miss(current, 0, shed.test(phoneAt(nextRow)), awaited.get(nextRow));
        }
        save();
      }
    }

    private void save() {
      watched.addElements(watched.size(), current, 0, WORDS * WatchedPhone.watched(current[0]));
    }

    private long phoneAt(int row) {
      return row < before.length ? WatchedPhone.phone(before[row]) : Long.MAX_VALUE;
    }
  }
}
