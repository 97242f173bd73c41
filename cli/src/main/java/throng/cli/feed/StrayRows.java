package throng.cli.feed;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import throng.model.Epochs;

/**
 * Says from which epochs the rows outside a recording are missing. Their clocks are wrong, so only
 * their neighbours in the input can tell when they were made.
 */
final class StrayRows {
  /** Only input that is in no order of time has more, and its neighbours tell nothing. */
  private static final int MAX_RUNS = Replay.WINDOW_ROWS / 4;

  /** Rows that follow each other, both in the input and in time. */
  private record Run(long first, long last, int rows, Position position) {}

  /** Where a missing row was. It is {@link #ANYWHERE} if that is not known. */
  record Position(double latitude, double longitude) {
    static final Position ANYWHERE = new Position(Double.NaN, Double.NaN);
  }

  private final long disorderEpochs;

  /** A stream's span is not known as it is read, so these wait to be judged. */
  private final Deque<Run> runs = new ArrayDeque<>();

  private final NavigableMap<Long, List<Run>> byNeighbour = new TreeMap<>();
  private final List<Run> sinceInside = new ArrayList<>();
  private Position position = Position.ANYWHERE;
  private long first = Epochs.NONE;
  private long last = Epochs.NONE;
  private int rows;
  private long lastInside = Epochs.NONE;
  private long evenShare;

  StrayRows(long epochMillis) {
    disorderEpochs = UnsentRows.DISORDER_MILLIS / epochMillis;
  }

  /** Notes each row that could count, in the input's order. A run is placed by its first. */
  void read(long epoch, double latitude, double longitude) {
    if (!isNear(epoch, last)) {
      if (last != Epochs.NONE && runs.size() < MAX_RUNS) {
        runs.add(new Run(first, last, rows, position));
      }
      first = epoch;
      position = new Position(latitude, longitude);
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
  Multiset<Position> missingFrom(long epoch, Span span) {
    while (!runs.isEmpty()) {
      judge(runs.remove(), span);
    }
    if (span.contains(first)) {
      comeBackTo(first);
    }
    Multiset<Position> missing = LinkedHashMultiset.create();
    Map<Long, List<Run>> due = byNeighbour.headMap(epoch, true);
    due.values().stream().flatMap(List::stream).forEach(run -> missing.add(run.position, run.rows));
    due.clear();
    missing.add(Position.ANYWHERE, Ints.saturatedCast(Math.max(0, evenShare - missing.size())));
    return missing;
  }

  private void judge(Run run, Span span) {
    if (Math.min(run.first, run.last) <= span.last()
        && Math.max(run.first, run.last) >= span.first()) {
      comeBackTo(run.first);
      lastInside = run.last;
    } else if (sinceInside.size() < MAX_RUNS) {
      sinceInside.add(run);
    }
  }

  private void comeBackTo(long epoch) {
    if (!sinceInside.isEmpty() && isNear(epoch, lastInside)) {
      byNeighbour.computeIfAbsent(epoch, none -> new ArrayList<>()).addAll(sinceInside);
    }
    sinceInside.clear();
  }

  private boolean isNear(long epoch, long other) {
    return other != Epochs.NONE && Math.abs(epoch - other) <= disorderEpochs;
  }
}
