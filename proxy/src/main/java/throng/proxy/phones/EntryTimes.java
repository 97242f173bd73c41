package throng.proxy.phones;

/** Packs the last word of an entry of a {@link PhoneTable}, which gives its layout. */
final class EntryTimes {
  private static final int TIME_BITS = 25;
  private static final int SECONDS_BITS = Long.SIZE - 2 * TIME_BITS;
  private static final int MAX_SECONDS = (1 << SECONDS_BITS) - 1;

  /** In place of a position's time: no position stands, and the entry's is only a rough one. */
  static final int NO_FIX = -(1 << (TIME_BITS - 1));

  /** In place of a position's time: it has run out, and stands for those that were evicted. */
  static final int SAMPLED = NO_FIX + 1;

  /** In place of a position's time: it has run out, and is kept to see whether it comes back. */
  static final int GONE = NO_FIX + 2;

  /** In place of a position's time: it has run out, and its source may be to blame. */
  static final int SILENT = NO_FIX + 3;

  private EntryTimes() {}

  static long of(int fixTime, int heardTime, int expectedSeconds) {
    return (long) fixTime << (TIME_BITS + SECONDS_BITS)
        | (heardTime & ((1L << TIME_BITS) - 1)) << SECONDS_BITS
        | Math.min(expectedSeconds, MAX_SECONDS);
  }

  static int fixTime(long word) {
    return (int) (word >> (TIME_BITS + SECONDS_BITS));
  }

  static int heardTime(long word) {
    return (int) (word << TIME_BITS >> (TIME_BITS + SECONDS_BITS));
  }

  static int expectedSeconds(long word) {
    return (int) word & MAX_SECONDS;
  }

  /** Whether the entry's epoch had a standing report of the phone. */
  static boolean stands(int fixTime) {
    return fixTime == NO_FIX || fixTime > SILENT;
  }
}
