package throng.cli.feed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import throng.client.Verdict;
import throng.model.Epochs;

/**
 * Tells whether a file is too far out of order for a {@link Replay}'s window. It replays a sample
 * of the phones through a window that is smaller by as much, and sends nothing.
 */
final class OrderCheck {
  private static final int WINDOWS_IN_SAMPLE = 2;
  private static final long STRETCH_MILLIS = Duration.ofMinutes(5).toMillis();

  /** A source is incomplete once it lacks one row in so many. */
  private static final int LOSS_ONE_IN = 100;

  /** Fewer rows of a stretch may be out of place by chance. */
  private static final int TELLING_ROWS = 20;

  private final Epochs epochs;
  private final int capacity;
  private final LongArrayList phones = new LongArrayList();
  private final LongArrayList times = new LongArrayList();
  private long rows;
  private int thinning;

  /** Takes the most rows that may wait. */
  OrderCheck(Epochs epochs, int capacity) {
    this.epochs = epochs;
    this.capacity = capacity;
  }

  /** Takes each row of the file, in its order. */
  void add(Row row) {
    rows++;
    if (row.placed() && Survey.isSampled(row.phone(), thinning)) {
      phones.add(row.phone());
      times.add(row.timeMillis());
      if (phones.size() > WINDOWS_IN_SAMPLE * capacity) {
        thin();
      }
    }
  }

  private void thin() {
    thinning++;
    int kept = 0;
    for (int i = 0; i < phones.size(); i++) {
      if (Survey.isSampled(phones.getLong(i), thinning)) {
        phones.set(kept, phones.getLong(i));
        times.set(kept++, times.getLong(i));
      }
    }
    phones.size(kept);
    times.size(kept);
  }

  /**
   * Whether the replay, which has settled its span, would close epochs without the rows of more
   * phones than can have wrong clocks. Rows before the cluster's {@code clock} are late anyway.
   */
  boolean fails(Replay replay, long clock) {
    int window = (int) ((double) capacity * phones.size() / Math.max(1, rows));
    if (rows < capacity || window < TELLING_ROWS) {
      return false;
    }
    Tally tally = new Tally(clock);
    Replay trial = replay.trial(window, tally);
    for (int i = 0; i < phones.size(); i++) {
      if (replay.span().contains(epochs.at(times.getLong(i)))) {
        trial.add(new Row(i + 1, phones.getLong(i), times.getLong(i), true, 0, 0, 0, 0));
      }
    }
    trial.releaseThrough(Long.MAX_VALUE);
    return tally.lacksAStretch()
        && Survey.exceedsWrongClocks(tally.lostPhones.size(), new LongOpenHashSet(phones).size());
  }

  private final class Tally implements Replay.Target {
    final Multiset<Long> sent = HashMultiset.create();
    final Multiset<Long> lost = HashMultiset.create();
    final LongSet lostPhones = new LongOpenHashSet();
    private final long firstClock;
    private long clock;

    Tally(long clock) {
      firstClock = clock;
      this.clock = clock;
    }

    boolean lacksAStretch() {
      return lost.entrySet().stream()
          .anyMatch(
              stretch ->
                  stretch.getCount() >= TELLING_ROWS
                      && (long) stretch.getCount() * LOSS_ONE_IN
                          > sent.count(stretch.getElement()));
    }

    @Override
    public void advanceTo(long epoch) {
      clock = epoch;
    }

    @Override
    public void send(Row row) {
      if (epochs.at(row.timeMillis()) < clock) {
        refuse(row, Verdict.LATE);
      } else {
        sent.add(row.timeMillis() / STRETCH_MILLIS);
      }
    }

    @Override
    public void refuse(Row row, Verdict verdict) {
      if (epochs.at(row.timeMillis()) >= firstClock) {
        lost.add(row.timeMillis() / STRETCH_MILLIS);
        lostPhones.add(row.phone());
      }
    }

    @Override
    public void refuseStray(Row row, Verdict verdict) {}

    @Override
    public void stopped(TimeInDoubt doubt) {}
  }
}
