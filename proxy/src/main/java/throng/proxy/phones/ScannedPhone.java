package throng.proxy.phones;

import static throng.proxy.phones.EntryTimes.NO_FIX;
import static throng.proxy.phones.Halves.high;
import static throng.proxy.phones.PhoneEntries.MOTION;
import static throng.proxy.phones.PhoneEntries.POSITION;
import static throng.proxy.phones.PositionRule.NOWHERE;

/** The phone that a {@link PhoneRule} has come to. */
final class ScannedPhone {
  long position;
  int velocity;
  int sender;
  int fixTime;
  int heardTime;

  // What its {@link EntryTimes} note.
  int markedSeconds;
  int expectedSeconds;
  int youngSeconds;

  /** It had run out in the table before, and its sender does not vouch for that. */
  boolean missing;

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
    sender = 0;
    fixTime = NO_FIX;
    heardTime = Integer.MIN_VALUE;
    markedSeconds = 0;
    expectedSeconds = 0;
    youngSeconds = 0;
    missing = false;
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
    sender = high(table[at + MOTION]);
    velocity = (int) table[at + MOTION];
    fixTime = EntryTimes.fixTime(times);
    stood = EntryTimes.stands(fixTime);
    heardTime = EntryTimes.heardTime(times);
    standsFrom = Renewal.standsFrom(velocity, fixTime, heardTime);
    expectedSeconds = EntryTimes.expectedSeconds(times);
    markedSeconds = EntryTimes.markedSeconds(times);
    youngSeconds = EntryTimes.youngSeconds(times);
  }

  long times() {
    return EntryTimes.of(fixTime, heardTime)
        | EntryTimes.note(markedSeconds, expectedSeconds, youngSeconds);
  }

  boolean isMarked() {
    return markedSeconds > 0;
  }

  boolean reported() {
    return firstTime != Integer.MAX_VALUE;
  }
}
