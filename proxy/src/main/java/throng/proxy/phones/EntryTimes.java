package throng.proxy.phones;

/**
 * The times of a phone's entry, in a long. They are milliseconds from an epoch's middle.
 *
 * <pre>
 * the time of its position (25 bits) | of its newest report, with or without one (25)
 *   | a note: its kind (2) and its seconds (12)
 * </pre>
 *
 * <p>The note says the first of these that holds. The phone is <em>marked</em> for so many more
 * seconds. It has come back from a silence, and is <em>expected</em> for so many after it next runs
 * out. It is <em>young</em> until its reports have spanned so many more, of 1,024 ms each.
 */
final class EntryTimes {
  private static final int TIME_BITS = 25;
  private static final int LOW_BITS = Long.SIZE - 2 * TIME_BITS;
  static final int NOTE = (1 << LOW_BITS) - 1;
  static final int SECONDS_BITS = 12;
  static final int MAX_SECONDS = (1 << SECONDS_BITS) - 1;
  static final int YOUNG = 1 << SECONDS_BITS;
  private static final int MARKED = YOUNG << 1;

  /** In place of a position's time: no position stands, and the entry's is only a rough one. */
  static final int NO_FIX = -(1 << (TIME_BITS - 1));

  /** In place of a position's time: it has run out, and stands for those that were evicted. */
  static final int SAMPLED = NO_FIX + 1;

  /** In place of a position's time: it has run out, and is kept to see whether it comes back. */
  static final int GONE = NO_FIX + 2;

  /** In place of a position's time: it has run out, and nobody has vouched for that. */
  static final int MISSING = NO_FIX + 3;

  /** Of a phone of which the table has no report. */
  static final long NONE = of(NO_FIX, NO_FIX);

  private EntryTimes() {}

  /** The same times as of a later epoch, which starts so many whole seconds later. */
  static long aged(long word, int millis, int seconds) {
    int fixTime = fixTime(word);
    int markedSeconds = markedSeconds(word);
    return of(fixTime > MISSING ? fixTime - millis : fixTime, (long) heardTime(word) - millis)
        | (markedSeconds > 0 ? note(markedSeconds - seconds, 0, 0) : word & NOTE);
  }

  /** What goes in the low bits. */
  static long note(int markedSeconds, int expectedSeconds, int youngSeconds) {
    if (markedSeconds > 0) {
      return MARKED | Math.min(markedSeconds, MAX_SECONDS);
    } else if (expectedSeconds > 0) {
      return Math.min(expectedSeconds, MAX_SECONDS);
    }
    return youngSeconds > 0 ? YOUNG | Math.min(youngSeconds, MAX_SECONDS) : 0;
  }

  static long of(long fixTime, long heardTime) {
    return fixTime << (TIME_BITS + LOW_BITS) | (heardTime & ((1L << TIME_BITS) - 1)) << LOW_BITS;
  }

  static int fixTime(long word) {
    return (int) (word >> (TIME_BITS + LOW_BITS));
  }

  static int heardTime(long word) {
    return (int) wideHeardTime(word);
  }

  static long wideHeardTime(long word) {
    return word << TIME_BITS >> (TIME_BITS + LOW_BITS);
  }

  static int markedSeconds(long word) {
    return seconds(word, MARKED);
  }

  static int expectedSeconds(long word) {
    return seconds(word, 0);
  }

  static int youngSeconds(long word) {
    return seconds(word, YOUNG);
  }

  private static int seconds(long word, int kind) {
    return (word & (MARKED | YOUNG)) == kind ? (int) word & MAX_SECONDS : 0;
  }

  /** Whether the entry's epoch had a standing report of the phone. */
  static boolean stands(int fixTime) {
    return fixTime == NO_FIX || fixTime > MISSING;
  }
}
