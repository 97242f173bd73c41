package throng.proxy.places;

import java.util.stream.IntStream;
import throng.model.VisitorLadder;

/** Counts visitors at the start of the ladder after which each was last present. */
final class LadderCounts {
  private final long end;
  private final int width;
  private final int[] startByAge;
  private final CountTable.Builder counts;

  /** Of a log, for the ladder that ends as a slot begins. This reads every record. */
  LadderCounts(long end, VisitorLog log) {
    this.end = end;
    long[] starts = VisitorLadder.starts(end);
    startByAge = new int[(int) (end - starts[starts.length - 1]) + 1];
    for (int age = 1, start = 0; age < startByAge.length; age++) {
      start += end - age < starts[start] ? 1 : 0;
      startByAge[age] = start;
    }
    width = starts.length;
    counts = new CountTable.Builder(width);
    log.forEach((phone, record) -> add(record, 1));
  }

  /** Takes a run of records in place of those that the log has. */
  void replace(VisitorLog log, long[] run) {
    for (int at = 0; at < run.length; at += 2) {
      long old = log.find(run[at], VisitorRecord.place(run[at + 1]));
      if (old != VisitorRecord.NONE) {
        add(old, -1);
      }
      add(run[at + 1], 1);
    }
  }

  CountTable build() {
    // This leaves out the rows that replacing has emptied.
    return counts.build().filledFrom(IntStream.range(0, width).toArray());
  }

  private void add(long record, int sign) {
    long age = end - VisitorRecord.lastSlot(record, end - 1);
    if (age < startByAge.length) {
      counts.row(VisitorRecord.place(record))[startByAge[(int) age]] += sign;
    }
  }
}
