package throng.proxy.phones;

import throng.model.VaguePhones;

/**
 * All that a phone adds to an epoch's counts while it has no new row, in a long. Counts are kept
 * from one epoch to the next, and changed only by the standings that change.
 *
 * <pre>
 * {@link #PLAIN} (1 bit) | the tick at which it was settled (8) | flags (12) | its key in the tally (42)
 * </pre>
 */
final class Standing {
  static final int KEY_BITS = 42;
  static final long KEY = (1L << KEY_BITS) - 1;

  /** The table has a report of it. Otherwise only named places remember it. */
  static final long REMEMBERED = 1L << KEY_BITS;

  /** That report has not run out. */
  static final long STANDS = REMEMBERED << 1;

  // It is in the epoch's total in one of these three ways.
  static final long IN_CELL = STANDS << 1;
  static final long UNPLACED = IN_CELL << 1;
  static final long EXCLUDED = UNPLACED << 1;

  /** Some epoch of the last carry shed it. */
  static final long ONCE_SHED = EXCLUDED << 1;

  // These are in the counts of SourceCount that have the same names.
  static final long WITHOUT_VELOCITY = ONCE_SHED << 1;
  static final long GONE = WITHOUT_VELOCITY << 1;
  static final long LAPSED = GONE << 1;
  static final long FIXLESS = LAPSED << 1;

  /** Its key is where it was, or {@link #KEY} if that is in no cell. */
  static final long ABSENT = FIXLESS << 1;

  /** It is gone, and stands for those that were evicted. */
  static final long SAMPLED = ABSENT << 1;

  static final int FLAG_BITS = 12;
  static final long FLAGS = ((1L << FLAG_BITS) - 1) << KEY_BITS;

  /** Those that are counted by the tile of the entry's position. */
  static final long BY_POSITION = UNPLACED | LAPSED | FIXLESS | ABSENT;

  private static final int TICK_SHIFT = KEY_BITS + FLAG_BITS;

  /** In the epoch of its tick, the phone has had only {@link PlainReports}. That is in no count. */
  static final long PLAIN = Long.MIN_VALUE;

  private Standing() {}

  static boolean has(long standing, long anyOf) {
    return (standing & anyOf) != 0;
  }

  static long settledAt(int tick, long standing) {
    return (long) tick << TICK_SHIFT | standing;
  }

  static int tick(long standing) {
    return (int) (standing >>> TICK_SHIFT) & Alarms.TICK_MASK;
  }

  /** From its tick to a later one. */
  static long ticksUntil(long standing, long tick) {
    return (tick - (standing >>> TICK_SHIFT)) & Alarms.TICK_MASK;
  }

  /** How many of a shard's phones have each flag. */
  static final class Totals {
    private final int[] byFlag = new int[FLAG_BITS];

    Totals copy() {
      Totals copy = new Totals();
      System.arraycopy(byFlag, 0, copy.byFlag, 0, FLAG_BITS);
      return copy;
    }

    void change(long from, long to) {
      for (long changed = (from ^ to) & FLAGS; changed != 0; changed &= changed - 1) {
        int bit = Long.numberOfTrailingZeros(changed);
        byFlag[bit - KEY_BITS] += 2 * (int) (to >>> bit & 1) - 1;
      }
    }

    int of(long flag) {
      return byFlag[Long.numberOfTrailingZeros(flag) - KEY_BITS];
    }

    VaguePhones vague() {
      return new VaguePhones(
          of(IN_CELL) + of(UNPLACED) + of(EXCLUDED), of(UNPLACED), of(WITHOUT_VELOCITY));
    }
  }
}
