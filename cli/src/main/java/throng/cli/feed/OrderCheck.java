package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import throng.client.Verdict;
import throng.model.Epochs;

/**
 * Tells whether a file is too far out of order for a {@link Replay}'s window. It replays a sample
 * of the phones through a window that is smaller by as much, and sends nothing.
 */
final class OrderCheck {
  private static final int WINDOWS_IN_SAMPLE = 2;
  private static final long STRETCH_MILLIS = Duration.ofMinutes(5).toMillis();

  /** A source is incomplete once it lacks one row or phone in so many. */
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
    Tally tally = new Tally(replay, clock);
    Replay trial = replay.trial(window, tally);
    for (int i = 0; i < phones.size(); i++) {
      if (replay.span().contains(epochs.at(times.getLong(i)))) {
        trial.add(new Row(i + 1, phones.getLong(i), times.getLong(i), true, 0, 0, 0, 0));
      }
    }
    trial.releaseThrough(Long.MAX_VALUE);
    return tally.stretches.values().stream().anyMatch(Stretch::isShort)
        && Survey.exceedsWrongClocks(tally.lostPhones.size(), new LongOpenHashSet(phones).size());
  }

  /** The rows and phones of five minutes that were sent, and those that were not. */
  private static final class Stretch {
    final LongSet sentPhones = new LongOpenHashSet();
    final LongSet lostPhones = new LongOpenHashSet();
    long sentRows;
    long lostRows;

    /** Idle phones have few rows, and a loss of under five minutes takes no phone wholly. */
    boolean isShort() {
      long gone = lostPhones.longStream().filter(phone -> !sentPhones.contains(phone)).count();
      return isLoss(lostRows, sentRows) || isLoss(gone, sentPhones.size());
    }

    private static boolean isLoss(long lost, long sent) {
      return lost >= TELLING_ROWS && lost * LOSS_ONE_IN > sent;
    }
  }

  private final class Tally implements Replay.Target {
    final Map<Long, Stretch> stretches = new HashMap<>();
    final LongSet lostPhones = new LongOpenHashSet();
    private final Replay replay;
    private final long firstClock;
    private long clock;

    Tally(Replay replay, long clock) {
      this.replay = replay;
      firstClock = clock;
      this.clock = clock;
    }

    private Stretch stretchOf(Row row) {
      return stretches.computeIfAbsent(row.timeMillis() / STRETCH_MILLIS, none -> new Stretch());
    }

    @Override
    public void advanceTo(long epoch) {
      clock = epoch;
    }

    @Override
    public void send(Row row) {
      if (epochs.at(row.timeMillis()) < clock && !replay.canStandIn(row, clock)) {
        refuse(row, Verdict.LATE);
      } else {
        Stretch stretch = stretchOf(row);
        stretch.sentRows++;
        stretch.sentPhones.add(row.phone());
      }
    }

    @Override
    public void refuse(Row row, Verdict verdict) {
      if (epochs.at(row.timeMillis()) >= firstClock) {
        Stretch stretch = stretchOf(row);
        stretch.lostRows++;
        stretch.lostPhones.add(row.phone());
        lostPhones.add(row.phone());
      }
    }

    @Override
    public void refuseStray(Row row, Verdict verdict) {}

    @Override
    public void stopped(TimeInDoubt doubt) {}
  }
}
