package throng.rivals.tables;

import static throng.proxy.phones.EntryTimes.NO_FIX;
import static throng.proxy.phones.EntryTimes.SILENT;
import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PositionRule.NOWHERE;
import static throng.rivals.tables.SortedTable.MOTION;
import static throng.rivals.tables.SortedTable.POSITION;
import static throng.rivals.tables.SortedTable.TIMES;

import throng.cloak.Doubt;
import throng.model.Motions;
import throng.proxy.phones.EntryTimes;
import throng.proxy.phones.Renewal;

/** The phone that a {@link ShardScan} has come to. */
final class MergedPhone {
  long position;
  int velocity;
  int source;
  int fixTime;
  int heardTime;

  /** For so long, it is taken to be between two reports if it runs out, and not switched off. */
  int expectedSeconds;

  /** Its newest row had no fix. It is then expected for as long as that row would have stood. */
  boolean fixless;

  /** Its {@link EntryTimes} in the table before. */
  long oldTimes;

  /** Whether the table before had a standing report of it. */
  boolean stood;

  /** The time of its oldest new report, if it has any. */
  int firstTime;

  /** The point of its newest report, if that was a poor fix. */
  long rough;

  int winner;

  /** The time of its newest fix, from which its position stands for a carry. */
  int standsFrom;

  /** Its newest new coarse fix, whose time is {@link Integer#MIN_VALUE} if it has none. */
  int coarseTime;

  long coarsePoint;
  int coarseWord;

  /** Where it is counted, or last was; negative if in no cell. */
  long cell;

  boolean still;

  void clear() {
    position = NOWHERE;
    velocity = 0;
    source = 0;
    fixTime = NO_FIX;
    heardTime = Integer.MIN_VALUE;
    expectedSeconds = 0;
    fixless = false;
    stood = false;
    firstTime = Integer.MAX_VALUE;
    rough = NOWHERE;
    winner = ShardScan.NO_ROW;
    standsFrom = NO_FIX;
    coarseTime = Integer.MIN_VALUE;
  }

  void load(long[] table, int at, int ageMillis, int ageSeconds) {
    oldTimes = table[at + TIMES];
    position = table[at + POSITION];
    source = high(table[at + MOTION]);
    velocity = (int) table[at + MOTION];
    fixTime = EntryTimes.fixTime(oldTimes);
    stood = EntryTimes.stands(fixTime);
    fixTime -= fixTime > SILENT ? ageMillis : 0;
    heardTime = EntryTimes.heardTime(oldTimes) - ageMillis;
    standsFrom = Renewal.standsFrom(velocity, fixTime, heardTime);
    expectedSeconds = Math.max(0, EntryTimes.expectedSeconds(oldTimes) - ageSeconds);
    fixless = EntryTimes.fixless(oldTimes) && expectedSeconds > 0;
  }

  /** Takes its key in the tally. */
  void countAs(long key) {
    cell = key >>> Motions.BITS;
    still = Doubt.isStill((int) key & ((1 << Motions.BITS) - 1));
  }

  long times(int fix) {
    return EntryTimes.of(fix, heardTime, fixless, expectedSeconds);
  }

  boolean reported() {
    return firstTime != Integer.MAX_VALUE;
  }
}
