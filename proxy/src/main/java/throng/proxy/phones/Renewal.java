package throng.proxy.phones;

import throng.client.wire.CoarseFix;
import throng.cloak.Doubt;

/** What a coarse fix does to the older position that stands for its phone. */
public enum Renewal {
  /** The coarse fix takes its place. */
  REPLACES,

  /** The position is finer and still fresh. It stays as it is, and is marked {@link #EXTENDED}. */
  EXTENDS,

  /** The position is finer, and the fix agrees with it. It takes the fix's time and its doubt. */
  CONFIRMS;

  /** A bit of an entry's velocity word, which no speed or accuracy needs. */
  public static final int EXTENDED = Integer.MIN_VALUE;

  /** Nineteen fixes in twenty are within so many times their accuracy. */
  private static final double AGREES_WITHIN = 1.62;

  /** For a coarse fix's point and word, so long after the position's own fix. */
  public static Renewal of(
      PositionRule rule, long position, int word, int sinceMillis, long point, int coarse) {
    int accuracy = CoarseFix.ofNewestFix(coarse);
    long cell = rule.cellOf(position);
    long pointsCell = rule.cellOf(point);
    if (cell == PositionRule.OUTSIDE || pointsCell == PositionRule.EXCLUDED) {
      return REPLACES;
    }
    if (sinceMillis <= Doubt.FRESH_MILLIS
        && pointsCell >= 0
        && finer(CoarseFix.ofNewestFix(word), accuracy)) {
      return EXTENDS;
    }
    return cell >= 0
            && finer(CoarseFix.ofPosition(word), accuracy)
            && DeadReckoning.metresBetween(
                    confirmedPosition(rule, position, word, sinceMillis), point)
                <= AGREES_WITHIN * accuracy
        ? CONFIRMS
        : REPLACES;
  }

  /** A confirmed position loses its velocity, so it keeps the way that it has come. */
  public static long confirmedPosition(
      PositionRule rule, long position, int word, int sinceMillis) {
    return CoarseFix.is(word) ? position : rule.at(0, position, word, sinceMillis);
  }

  public static int confirmedWord(int word, int coarse) {
    return CoarseFix.word(CoarseFix.ofPosition(word), CoarseFix.ofNewestFix(coarse));
  }

  /** The time from which an entry's position stands for a carry. */
  public static int standsFrom(int word, int fixTime, int heardTime) {
    return (word & EXTENDED) == 0 ? fixTime : Math.min(heardTime, fixTime + Doubt.FRESH_MILLIS);
  }

  /** Cells of about one size must replace each other, or phones would gather in the smaller. */
  private static boolean finer(int metres, int than) {
    return 2 * metres <= than;
  }
}
