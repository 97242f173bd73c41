package throng.proxy.phones;

import static throng.proxy.phones.EntryTimes.NO_FIX;
import static throng.proxy.phones.EntryTimes.SILENT;
import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PhoneEntries.MOTION;
import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.PositionRule.NOWHERE;

import java.util.Arrays;

/** The phone that a {@link PhoneRule} has come to. */
final class ScannedPhone {
  long position;
  int velocity;
  int source;
  int fixTime;
  int heardTime;

  /** For so long, it is taken to be between two reports if it runs out, and not switched off. */
  int expectedSeconds;

  /** Its newest row had no fix. It is then expected for as long as that row would have stood. */
  boolean fixless;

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

  /** Its {@link PhoneNews}. */
  long news;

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
    winner = RowRule.NO_ROW;
    news = 0;
    standsFrom = NO_FIX;
    coarseTime = Integer.MIN_VALUE;
  }

  /** Takes an entry, and its times as of this epoch. */
  void load(long[] table, int at, long times) {
    position = table[at + POSITION];
    source = high(table[at + MOTION]);
    velocity = (int) table[at + MOTION];
    fixTime = EntryTimes.fixTime(times);
    stood = EntryTimes.stands(fixTime);
    heardTime = EntryTimes.heardTime(times);
    standsFrom = Renewal.standsFrom(velocity, fixTime, heardTime);
    expectedSeconds = EntryTimes.expectedSeconds(times);
    fixless = EntryTimes.fixless(times);
  }

  /** Whether it has run out while its source is one of some that are failing. */
  boolean isAwaited(int[] failing) {
    return fixTime == SILENT && Arrays.binarySearch(failing, source) >= 0;
  }

  long times() {
    return EntryTimes.of(fixTime, heardTime, fixless, expectedSeconds);
  }

  boolean reported() {
    return firstTime != Integer.MAX_VALUE;
  }
}
