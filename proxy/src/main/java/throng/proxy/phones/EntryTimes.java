package throng.proxy.phones;

/**
 * The times of a phone's entry, in a long. They are milliseconds from an epoch's middle.
 *
 * <pre>
 * the time of its position (25 bits) | of its newest report, with or without one (25)
 *   | whether a row with no fix has come since (1)
 *   | for how many more seconds it is expected back if it runs out (13)
 * </pre>
 */
public final class EntryTimes {
  private static final int TIME_BITS = 25;
  private static final int LOW_BITS = Long.SIZE - 2 * TIME_BITS;
  private static final int FIXLESS = 1 << (LOW_BITS - 1);
  static final int MAX_SECONDS = FIXLESS - 1;

  /** In place of a position's time: no position stands, and the entry's is only a rough one. */
  public static final int NO_FIX = -(1 << (TIME_BITS - 1));

  /** In place of a position's time: it has run out, and stands for those that were evicted. */
  public static final int SAMPLED = NO_FIX + 1;

  /** In place of a position's time: it has run out, and is kept to see whether it comes back. */
  public static final int GONE = NO_FIX + 2;

  /** In place of a position's time: it has run out, and its source may be to blame. */
  public static final int SILENT = NO_FIX + 3;

  /** Of a phone of which the table has no report. */
  static final long NONE = of(NO_FIX, NO_FIX, false, 0);

  private EntryTimes() {}

  /** The same times as of a later epoch, which starts so many whole seconds later. */
  public static long aged(long word, int millis, int seconds) {
    int fixTime = fixTime(word);
    int expected = Math.max(0, expectedSeconds(word) - seconds);
    return of(
        fixTime > SILENT ? fixTime - millis : fixTime,
        heardTime(word) - millis,
        fixless(word) && expected > 0,
        expected);
  }

  public static long of(int fixTime, int heardTime, boolean fixless, int expectedSeconds) {
    return of(fixTime, heardTime)
        | (fixless ? FIXLESS : 0)
        | Math.min(expectedSeconds, MAX_SECONDS);
  }

  static long of(long fixTime, long heardTime) {
    return fixTime << (TIME_BITS + LOW_BITS) | (heardTime & ((1L << TIME_BITS) - 1)) << LOW_BITS;
  }

  public static int fixTime(long word) {
    return (int) (word >> (TIME_BITS + LOW_BITS));
  }

  public static int heardTime(long word) {
    return (int) wideHeardTime(word);
  }

  static long wideHeardTime(long word) {
    return word << TIME_BITS >> (TIME_BITS + LOW_BITS);
  }

  public static boolean fixless(long word) {
    return (word & FIXLESS) != 0;
  }

  public static int expectedSeconds(long word) {
    return (int) word & MAX_SECONDS;
  }

  /** Whether the entry's epoch had a standing report of the phone. */
  public static boolean stands(int fixTime) {
    return fixTime == NO_FIX || fixTime > SILENT;
  }
}
