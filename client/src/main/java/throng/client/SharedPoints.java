package throng.client;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the points that more phones report than can stand there. Such a point is a cell's, or a
 * town's, and no fix. Any thread may use it.
 */
public final class SharedPoints {
  private static final Logger LOG = LoggerFactory.getLogger(SharedPoints.class);

  /**
   * Each phone sets one of a point's 64 bits, so this many take at least as many phones, and on
   * average 13. That is well under the default k.
   */
  private static final int SHARED_BITS = 12;

  private static final double UNITS_A_DEGREE = 1e7;

  /** A point with four decimals is 11 m across, and a crowd can stand on it. */
  private static final int UNITS_OF_FOUR_DECIMALS = 1000;

  /** At up to 64 bytes each, a sixteenth of the heap. */
  private static final long MAX_POINTS = Math.min(1 << 22, Runtime.getRuntime().maxMemory() / 1024);

  private final long maxPoints;
  private Long2LongOpenHashMap phones = new Long2LongOpenHashMap();
  private LongSet sharedBefore = LongSet.of();
  private LongSet sharedNow = new LongOpenHashSet();
  private long period;
  private boolean warned;

  public SharedPoints() {
    this(MAX_POINTS);
  }

  SharedPoints(long maxPoints) {
    this.maxPoints = maxPoints;
  }

  /**
   * Notes a report, and says whether its point is shared in this period, or was in the last.
   *
   * @param now numbers the periods, in each of which every phone that stands has reported
   */
  synchronized boolean add(long phone, double lat, double lon, long now) {
    int north = (int) Math.round(lat * UNITS_A_DEGREE);
    int east = (int) Math.round(lon * UNITS_A_DEGREE);
    if (north % UNITS_OF_FOUR_DECIMALS == 0 && east % UNITS_OF_FOUR_DECIMALS == 0) {
      return false;
    }
    if (now > period) {
      period = now;
      phones = new Long2LongOpenHashMap(phones.size());
      sharedBefore = sharedNow;
      sharedNow = new LongOpenHashSet();
    } else if (phones.size() >= maxPoints) {
      makeRoom();
    }
    long point = (long) north << Integer.SIZE | Integer.toUnsignedLong(east);
    long bits = phones.mergeLong(point, 1L << phone, (old, own) -> old | own);
    if (Long.bitCount(bits) < SHARED_BITS) {
      return sharedBefore.contains(point) || sharedNow.contains(point);
    }
    if (sharedNow.size() < maxPoints && sharedNow.add(point) && !warned) {
      warned = true;
      LOG.warn(
          "many phones report the very same point with no accuracy, so it is taken for a cell's, and"
              + " they are inaccurate. Give their accuracy");
    }
    return true;
  }

  /** Forgets the points with the fewest phones, until half are left. */
  private void makeRoom() {
    for (int least = 2; phones.size() > maxPoints / 2; least++) {
      int kept = least;
      phones.values().removeIf((long bits) -> Long.bitCount(bits) < kept);
    }
  }
}
