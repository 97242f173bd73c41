package throng.proxy.flows;

import throng.model.Grid;
import throng.model.Wgs84;

/**
 * A fix in a long, to 11 m and 10 s. It is never {@link #NONE}.
 *
 * <pre>
 * latitude (21 bits) | longitude (22) | class of accuracy (5) | a mark (1) | time (15)
 * </pre>
 *
 * <p>The time wraps every 91 hours, so it is read as the one nearest to some other.
 */
public final class Fix {
  public static final long NONE = 0;

  static final int TICK_MILLIS = 10_000;

  private static final int TIME_BITS = 15;
  private static final long TIME = (1L << TIME_BITS) - 1;
  private static final long MARK = 1L << TIME_BITS;
  private static final int CLASS_SHIFT = TIME_BITS + 1;
  private static final int CLASSES = 32;
  private static final int LONGITUDE_SHIFT = CLASS_SHIFT + 5;
  private static final int LATITUDE_SHIFT = LONGITUDE_SHIFT + 22;

  /** A coordinate loses so many bits. */
  private static final int DROPPED = 10;

  private static final int SOUTH = -(1 << 30);

  /** It is marked, and beyond the pole, so that no fix is near it. */
  private static final long AWAY = -1L << LATITUDE_SHIFT | MARK;

  private static final double NEAR_METRES = 200;
  private static final double NEAR_ACCURACIES = 1.5;

  /** So many steps of the coordinates are under 200 m anywhere. */
  private static final int SURELY_NEAR = 17;

  /** Class 0 is a fine fix. The others are from 25 m up, three to each doubling. */
  private static final double[] METRES = new double[CLASSES];

  private static final byte[] CLASS_OF = new byte[1 << 15];

  /** The length of a step of the coordinates, for each tenth of a degree of latitude. */
  private static final int ROW_SHIFT = LATITUDE_SHIFT + 10;

  private static final double[] EAST_METRES = new double[1 << (Long.SIZE - ROW_SHIFT)];
  private static final double[] NORTH_METRES = new double[EAST_METRES.length];

  static {
    double step = (1 << DROPPED) / Grid.UNITS_PER_DEGREE;
    for (int row = 0; row < EAST_METRES.length; row++) {
      double middle = latitude((2L * row + 1) << (ROW_SHIFT - 1)) / Grid.UNITS_PER_DEGREE;
      EAST_METRES[row] = step * Wgs84.metresPerDegreeOfLongitude(middle);
      NORTH_METRES[row] = step * Wgs84.metresPerDegreeOfLatitude(middle);
    }
    for (int each = 1; each < CLASSES; each++) {
      METRES[each] = 25 * StrictMath.pow(2, (each - 1) / 3.0);
    }
    for (int metres = 1, each = 1; metres < CLASS_OF.length; metres++) {
      boolean nearerNext = each + 1 < CLASSES && 2 * metres > METRES[each] + METRES[each + 1];
      each += nearerNext ? 1 : 0;
      CLASS_OF[metres] = (byte) each;
    }
  }

  private Fix() {}

  /** It is marked if it is still. A fix that is as fine as the cells has an accuracy of 0. */
  public static long of(
      int longitudeE7, int latitudeE7, int accuracyMetres, boolean still, long unixMillis) {
    return (long) ((latitudeE7 - SOUTH) >>> DROPPED) << LATITUDE_SHIFT
        | (long) (longitudeE7 >>> DROPPED) << LONGITUDE_SHIFT
        | (long) CLASS_OF[accuracyMetres] << CLASS_SHIFT
        | (still ? MARK : 0)
        | (ticks(unixMillis) & TIME);
  }

  /** In place of a pause: the phone has been on no counted ground since some time. */
  static long away(long ticks) {
    return AWAY | (ticks & TIME);
  }

  static boolean isAway(long fix) {
    return (fix & ~TIME) == AWAY;
  }

  static long ticks(long unixMillis) {
    return Math.floorDiv(unixMillis, TICK_MILLIS);
  }

  static int longitude(long fix) {
    return (int) (fix >>> LONGITUDE_SHIFT) << DROPPED | 1 << (DROPPED - 1);
  }

  static int latitude(long fix) {
    return ((int) (fix >>> LATITUDE_SHIFT) << DROPPED | 1 << (DROPPED - 1)) + SOUTH;
  }

  static double accuracy(long fix) {
    return METRES[(int) (fix >>> CLASS_SHIFT) & (CLASSES - 1)];
  }

  static boolean isMarked(long fix) {
    return (fix & MARK) != 0;
  }

  /** Its time in ticks from 1970, within 45 hours of another. */
  static long time(long fix, long near) {
    return near + ((fix - near) << (Long.SIZE - TIME_BITS) >> (Long.SIZE - TIME_BITS));
  }

  /** The same position, unmarked, with another time. */
  static long at(long fix, long ticks) {
    return (fix & ~(MARK | TIME)) | (ticks & TIME);
  }

  /** The same position, marked, with no time. */
  static long timeless(long fix) {
    return (fix & ~TIME) | MARK;
  }

  /** Negative only if both are marked, and the fix is near the other and no finer. */
  static long confirms(long known, long fix) {
    long east = ((long) longitude(fix) - longitude(known)) >> DROPPED;
    long north = ((long) latitude(fix) - latitude(known)) >> DROPPED;
    long classes = (long) (CLASSES - 1) << CLASS_SHIFT;
    return (east * east + north * north - SURELY_NEAR * SURELY_NEAR)
        & ((known & classes) - (fix & classes) - 1)
        & -(known & fix & MARK);
  }

  /** Within 200 m, or 1.5 times the sum of their accuracies. Nothing is near {@link #NONE}. */
  static boolean isNear(long known, long fix) {
    if (known == NONE) {
      return false;
    }
    long east = ((long) longitude(fix) - longitude(known)) >> DROPPED;
    long north = ((long) latitude(fix) - latitude(known)) >> DROPPED;
    if (east * east + north * north <= SURELY_NEAR * SURELY_NEAR) {
      return true;
    }
    int row = (int) (known >>> ROW_SHIFT);
    double eastMetres = east * EAST_METRES[row];
    double northMetres = north * NORTH_METRES[row];
    double reach = Math.max(NEAR_METRES, NEAR_ACCURACIES * (accuracy(known) + accuracy(fix)));
    return eastMetres * eastMetres + northMetres * northMetres <= reach * reach;
  }
}
