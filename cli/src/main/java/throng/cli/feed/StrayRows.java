package throng.cli.feed;

import com.google.common.collect.BoundType;
import com.google.common.collect.Multiset;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.math.IntMath;
import java.util.ArrayDeque;
import java.util.Deque;
import throng.model.Epochs;

/**
 * Says from which epochs the rows outside a recording are missing. Their clocks are wrong, so only
 * their neighbours in the input can tell when they were made.
 */
final class StrayRows {
  /** Only input that is in no order of time has more, and its neighbours tell nothing. */
  private static final int MAX_RUNS = Replay.WINDOW_ROWS / 4;

  /** Rows that follow each other, both in the input and in time. */
  private record Run(long first, long last, int rows) {}

  private final long disorderEpochs;

  /** A stream's span is not known as it is read, so these wait to be judged. */
  private final Deque<Run> runs = new ArrayDeque<>();

  private final SortedMultiset<Long> byNeighbour = TreeMultiset.create();
  private long first = Epochs.NONE;
  private long last = Epochs.NONE;
  private int rows;
  private long lastInside = Epochs.NONE;
  private int sinceInside;
  private long evenShare;

  StrayRows(long epochMillis) {
    disorderEpochs = UnsentRows.DISORDER_MILLIS / epochMillis;
  }

  /** Notes the epoch of each row that could count, in the input's order. */
  void read(long epoch) {
    if (!isNear(epoch, last)) {
      if (last != Epochs.NONE && runs.size() < MAX_RUNS) {
        runs.add(new Run(first, last, rows));
      }
      first = epoch;
      rows = 0;
    }
    last = epoch;
    rows = IntMath.saturatedAdd(rows, 1);
  }

  /**
   * Sorted rows have no true neighbours, so each epoch lacks at least an even share of them all.
   */
  void spread(long strays, Span span) {
    // A span with both ends stated holds every epoch, and has no length.
    evenShare = strays == 0 || span.isEmpty() ? 0 : strays / span.length();
  }

  /** The rows that an epoch lacks. Ask once for each, in order, with the span as it then is. */
  long missingFrom(long epoch, Span span) {
    while (!runs.isEmpty()) {
      judge(runs.remove(), span);
    }
    if (span.contains(first)) {
      comeBackTo(first);
    }
    Multiset<Long> due = byNeighbour.headMultiset(epoch, BoundType.CLOSED);
    long missing = Math.max(evenShare, due.size());
    due.clear();
    return missing;
  }

  private void judge(Run run, Span span) {
    if (Math.min(run.first, run.last) <= span.last()
        && Math.max(run.first, run.last) >= span.first()) {
      comeBackTo(run.first);
      lastInside = run.last;
    } else {
      sinceInside = IntMath.saturatedAdd(sinceInside, run.rows);
    }
  }

  private void comeBackTo(long epoch) {
    if (isNear(epoch, lastInside)) {
      byNeighbour.add(epoch, sinceInside);
    }
    sinceInside = 0;
  }

  private boolean isNear(long epoch, long other) {
    return other != Epochs.NONE && Math.abs(epoch - other) <= disorderEpochs;
  }
}
