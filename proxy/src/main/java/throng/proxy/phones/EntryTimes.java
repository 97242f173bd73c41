package throng.proxy.phones;

/** Packs the last word of an entry of a {@link PhoneTable}, which gives its layout. */
final class EntryTimes {
  private static final int TIME_BITS = 25;
  private static final int LOW_BITS = Long.SIZE - 2 * TIME_BITS;
  private static final int FIXLESS = 1 << (LOW_BITS - 1);
  private static final int MAX_SECONDS = FIXLESS - 1;

  /** In place of a position's time: no position stands, and the entry's is only a rough one. */
  static final int NO_FIX = -(1 << (TIME_BITS - 1));

  /** In place of a position's time: it has run out, and stands for those that were evicted. */
  static final int SAMPLED = NO_FIX + 1;

  /** In place of a position's time: it has run out, and is kept to see whether it comes back. */
  static final int GONE = NO_FIX + 2;

  /** In place of a position's time: it has run out, and its source may be to blame. */
  static final int SILENT = NO_FIX + 3;

  private EntryTimes() {}

  static long of(int fixTime, int heardTime, boolean fixless, int expectedSeconds) {
    return (long) fixTime << (TIME_BITS + LOW_BITS)
        | (heardTime & ((1L << TIME_BITS) - 1)) << LOW_BITS
        | (fixless ? FIXLESS : 0)
        | Math.min(expectedSeconds, MAX_SECONDS);
  }

  static int fixTime(long word) {
    return (int) (word >> (TIME_BITS + LOW_BITS));
  }

  static int heardTime(long word) {
    return (int) (word << TIME_BITS >> (TIME_BITS + LOW_BITS));
  }

  static boolean fixless(long word) {
    return (word & FIXLESS) != 0;
  }

  static int expectedSeconds(long word) {
    return (int) word & MAX_SECONDS;
  }

  /** Whether the entry's epoch had a standing report of the phone. */
  static boolean stands(int fixTime) {
    return fixTime == NO_FIX || fixTime > SILENT;
  }
}
