package throng.proxy.phones;

import throng.model.VaguePhones;
import throng.proxy.wire.TileCounts;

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

  /** Some epoch of the last carry shed it. If it is missing, it is in no count. */
  static final long ONCE_SHED = EXCLUDED << 1;

  static final long WITHOUT_VELOCITY = ONCE_SHED << 1;

  /** It is counted, and was not heard {@linkplain throng.proxy.wire.SenderCount#lately lately}. */
  static final long STALE = WITHOUT_VELOCITY << 1;

  // These have run out, and are in the counts of the same names. Their key is their {@link #tile}.
  static final long LAPSED = STALE << 1;
  static final long MARKED = LAPSED << 1;
  static final long MISSING = MARKED << 1;

  /** It is off, and stands for those that were evicted. */
  static final long SAMPLED = MISSING << 1;

  static final int FLAG_BITS = 12;
  static final long FLAGS = ((1L << FLAG_BITS) - 1) << KEY_BITS;

  /** The key of a marked phone on excluded ground. */
  static final long HIDDEN = KEY;

  private static final int TICK_SHIFT = KEY_BITS + FLAG_BITS;

  /** In the epoch of its tick, the phone has had only {@link PlainReports}. That is in no count. */
  static final long PLAIN = Long.MIN_VALUE;

  private Standing() {}

  static boolean has(long standing, long anyOf) {
    return (standing & anyOf) != 0;
  }

  /** The key of a phone that has run out in some tile, or in none. */
  static long ofTile(int tile) {
    return (long) tile - TileCounts.NO_TILE;
  }

  static int tile(long standing) {
    return (int) (standing & KEY) + TileCounts.NO_TILE;
  }

  /**
   * What such a key gains for a {@linkplain throng.proxy.wire.PlotCounts#spot spot} in its tile.
   */
  static long ofSpot(int spot) {
    return (spot + 1L) << Integer.SIZE;
  }

  /** It is negative if the key has none. */
  static int spot(long standing) {
    return (standing & KEY) == HIDDEN ? -1 : (int) ((standing & KEY) >>> Integer.SIZE) - 1;
  }

  /** Whether it is remembered only in case it comes back. */
  static boolean isOff(long standing) {
    return (standing & (REMEMBERED | STANDS | MARKED | MISSING)) == REMEMBERED;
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

    /** How many {@linkplain #isOff are off}. */
    int off() {
      return of(REMEMBERED) - of(STANDS) - of(MARKED) - of(MISSING);
    }

    VaguePhones vague() {
      return new VaguePhones(
          of(IN_CELL) + of(UNPLACED) + of(EXCLUDED), of(UNPLACED), of(WITHOUT_VELOCITY));
    }
  }
}
