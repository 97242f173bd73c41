package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import throng.client.Verdict;
import throng.client.input.RowParser;

/**
 * Tells whether a run lost good rows. A fault always does, and so does refusing a crowd for its
 * time, unless its rows lie outside the recording.
 */
final class Losses {
  private static final int MAX_LATE_PERCENT = 1;

  /** So many rows are a part of the input that is written another way, and not a few bad ones. */
  private static final int MANY_ROWS = 100;

  private final int crowd;
  private final LongSet latePhones = new LongOpenHashSet();
  private final LongSet futurePhones = new LongOpenHashSet();
  private final OddPart unread = new OddPart(MANY_ROWS);
  private final OddPart swapped = new OddPart(MANY_ROWS);
  private long late;
  private long future;
  private long unwanted;
  private long withoutZone;

  /** Takes how many phones may not all be refused for their time. */
  Losses(int crowd) {
    this.crowd = crowd;
  }

  /** Notes a row that is late or future for lying outside the recording, and so no loss. */
  void noteUnwanted() {
    unwanted++;
  }

  /** Notes each row of the input, in order. */
  void noteRead(RowParser.Parsed row) {
    if (row instanceof RowParser.Invalid invalid) {
      withoutZone += invalid.flaw() == RowParser.Flaw.NO_ZONE ? 1 : 0;
      if (invalid.flaw() != RowParser.Flaw.LACKING) {
        unread.addOdd(invalid.line());
      }
    } else {
      unread.addOther();
    }
  }

  /** Notes a row that is outside the service area, and would be inside with lat and lon swapped. */
  void noteSwapped(Row row) {
    swapped.addOdd(row.number());
  }

  /** Notes a row in the service area. */
  void notePlaced() {
    swapped.addOther();
  }

  /** Notes a row that was refused without being sent. */
  void noteRefused(Row row, Verdict verdict) {
    if (verdict == Verdict.LATE) {
      late++;
      note(row, latePhones);
    } else if (verdict == Verdict.FUTURE) {
      future++;
      note(row, futurePhones);
    }
  }

  private void note(Row row, LongSet phones) {
    if (phones.size() < crowd) {
      phones.add(row.phone());
    }
  }

  /** Throws if the run must not pass for a success. Every row must have its verdict. */
  void check(Totals totals) throws IOException {
    if (totals.rows() == 0) {
      throw new IllegalArgumentException("the input has no rows");
    }
    long rows = totals.rows() - unwanted;
    if (rows > 0 && rows == totals.of(Verdict.INVALID)) {
      throw new IllegalArgumentException(
          unwanted == 0 ? "no row could be read" : "no row between --from and --to could be read");
    }
    if (totals.rows() == totals.of(Verdict.UNAVAILABLE)) {
      throw new IOException("the cluster took no report; see 'throng status'");
    }
    long inaccurate = totals.of(Verdict.INACCURATE);
    if (inaccurate > 0 && rows == inaccurate + totals.of(Verdict.INVALID)) {
      throw new IllegalArgumentException(
          "no row has a usable position: each has an accuracy that is negative or over the limit,"
              + " or is at 0,0. If the accuracy is unknown, leave it empty. If it is 0, or a cell has"
              + " no range, state it with --accuracy or --cell-range");
    }
    if (2 * inaccurate > rows - totals.sum(Verdict.INVALID, Verdict.OUTSIDE, Verdict.EXCLUDED)) {
      throw new IOException(
          ("most rows could not be counted: %s of %s have no fix, or too"
                  + " coarse a one. Raise --max-error to take coarse fixes. If their accuracy is 0, or"
                  + " they share a point and give none, state it with --accuracy")
              .formatted(inaccurate, rows));
    }
    if (withoutZone >= MANY_ROWS) {
      throw new IOException(
          "%s rows are lost, since their times have no offset; give --zone".formatted(withoutZone));
    }
    if (unread.isFound()) {
      throw new IOException(
          "from line %s on, %s or more rows could not be read, and are lost"
              .formatted(unread.start(), MANY_ROWS));
    }
    if (swapped.isFound()) {
      throw new IOException(
          "from row %s on, %s or more rows seem to have lat and lon swapped, and are lost"
              .formatted(swapped.start(), MANY_ROWS));
    }
    if (totals.of(Verdict.OUTSIDE) > 0
        && rows == totals.sum(Verdict.OUTSIDE, Verdict.INVALID, Verdict.INACCURATE)) {
      throw new IllegalArgumentException(
          "no row has a usable position in the service area; see 'throng status' for that area");
    }
    long lost =
        totals.sum(Verdict.LATE, Verdict.FUTURE)
            + totals.sum(Verdict.OVERLOADED, Verdict.UNAVAILABLE, Verdict.UNKNOWN)
            - unwanted
            - future;
    if (lost > late || latePhones.size() == crowd || 100 * late > MAX_LATE_PERCENT * rows) {
      throw new IOException("faults or lateness cost %s of %s rows".formatted(lost, rows));
    }
    boolean noneTaken =
        totals.sum(Verdict.COUNTED, Verdict.DUPLICATE, Verdict.SPARSE, Verdict.EXCLUDED) == 0;
    if (futurePhones.size() == crowd || (future > 0 && noneTaken)) {
      throw new IOException(
          "%s of %s rows were too far ahead of the cluster's time. If they end a recording, --to says where it does"
              .formatted(future, rows));
    }
  }
}
