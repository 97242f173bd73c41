package throng.client.cells;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.input.Cells.Site;
import throng.client.input.Cells.UnknownCellException;

/**
 * One reading of a plan: an open hash table, whose slot has all that a lookup needs. So a lookup
 * waits for memory once, and a plan takes 48 bytes for each key. Once it is filled, any thread may
 * read it.
 *
 * <pre>
 * key     63 bits from {@link CellIds}; the low bit says that other slots have this key too
 * site    latitude 25 bits, longitude 26, accuracy 13 in steps of 4 m; 0 if rows disagree
 * period  its first second, and the one after its last, as unsigned Unix times of 32 bits
 * network as {@link Network}
 * </pre>
 *
 * <p>It holds no id. An id that is not in the plan meets another's key once in 10^12 times.
 */
final class CellTable {
  static final long ALWAYS = period(Long.MIN_VALUE, Long.MAX_VALUE);

  private static final int LONGS = 4;
  private static final int LONGS_A_LINE = 8;
  private static final long SEVERAL = 1;
  private static final long AMBIGUOUS = 0;
  private static final long LAST_SECOND = 0xffff_ffffL;
  private static final int MAX_PERIODS = 1000;

  private static final int LON_BITS = 26;
  private static final int ACCURACY_BITS = 13;
  private static final double STEPS_A_DEGREE = 180_000;
  private static final int METRES_A_STEP = 4;
  private static final int NO_ACCURACY = (1 << ACCURACY_BITS) - 1;

  /** What tells the plan's cells of one number apart, such as their area; often nothing. */
  private final List<PlanColumn> parts;

  private final long[] slots;
  private final int size;

  /**
   * Java has no prefetch, and would drop loads whose values are not used. It is hardly ever
   * written, since that would take this object's line from the caches of other threads.
   */
  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  CellTable(int keys, List<PlanColumn> parts) {
    this.parts = parts;
    size = keys + keys / 2 + 1;
    slots = new long[size * LONGS];
  }

  static long site(Site site) {
    long lat = Math.round((site.lat() + 90) * STEPS_A_DEGREE);
    long lon = Math.round((site.lon() + 180) * STEPS_A_DEGREE);
    long accuracy = (long) Math.min(NO_ACCURACY, Math.ceil(site.accuracy() / METRES_A_STEP));
    return (lat << LON_BITS | lon) << ACCURACY_BITS | accuracy;
  }

  static long period(long fromMillis, long untilMillis) {
    return Math.min(second(fromMillis), LAST_SECOND - 1) << Integer.SIZE | second(untilMillis);
  }

  private static long second(long millis) {
    return Math.max(0, Math.min(LAST_SECOND, millis / 1000));
  }

  /** Says whether the key now has two sites from the same second on, and so has none. */
  boolean put(long key, long network, long site, long period) {
    int at = home(key);
    int others = 0;
    for (; slots[at] != 0; at = next(at)) {
      if ((slots[at] & ~SEVERAL) == key) {
        if (slots[at + 3] == network && slots[at + 2] >>> Integer.SIZE == period >>> Integer.SIZE) {
          boolean differs = slots[at + 1] != site && slots[at + 1] != AMBIGUOUS;
          slots[at + 1] = differs ? AMBIGUOUS : slots[at + 1];
          slots[at + 2] = Math.max(slots[at + 2], period);
          return differs;
        }
        slots[at] |= SEVERAL;
        checkArgument(
            ++others < MAX_PERIODS, "a cell has over %s periods or networks", MAX_PERIODS);
      }
    }
    slots[at] = others > 0 ? key | SEVERAL : key;
    slots[at + 1] = site;
    slots[at + 2] = period;
    slots[at + 3] = network;
    return false;
  }

  /** Enters a key that several cells of a network have. */
  void putAmbiguous(long key, long network) {
    put(key, network, AMBIGUOUS, ALWAYS);
  }

  /**
   * Brings some keys' slots into the cache. No load here waits for another, so a processor has
   * about ten under way at once.
   */
  void prefetch(long[] keys) {
    long sum = 0;
    for (long key : keys) {
      int at = home(key);
      sum += slots[at] + slots[Math.min(at + LONGS_A_LINE, slots.length - 1)];
    }
    if (sum == 1) {
      prefetched = sum;
    }
  }

  boolean has(long key) {
    int at = home(key);
    while (slots[at] != 0 && (slots[at] & ~SEVERAL) != key) {
      at = next(at);
    }
    return slots[at] != 0;
  }

  /**
   * Of the periods that hold a time, the one that began last stands. Null if no network that agrees
   * with the given one has the key.
   */
  @Nullable Site get(long key, long network, long timeMillis) throws UnknownCellException {
    long second = second(timeMillis);
    long site = AMBIGUOUS;
    long owner = 0;
    long began = -1;
    boolean listed = false;
    for (int at = home(key); slots[at] != 0; at = next(at)) {
      if ((slots[at] & ~SEVERAL) == key && Network.agree(slots[at + 3], network)) {
        listed = true;
        long from = slots[at + 2] >>> Integer.SIZE;
        if (from <= second && second < (slots[at + 2] & LAST_SECOND)) {
          if (began >= 0 && slots[at + 3] != owner && slots[at + 1] != site) {
            throw new UnknownCellException(inSeveralPlaces());
          }
          if (from > began) {
            began = from;
            site = slots[at + 1];
            owner = slots[at + 3];
          }
        }
      }
      if (slots[at] == key) {
        break;
      }
    }
    if (!listed) {
      return null;
    }
    if (site == AMBIGUOUS) {
      throw new UnknownCellException(
          began < 0 ? "is in the plan, but not for this time" : inSeveralPlaces());
    }
    int accuracy = (int) site & NO_ACCURACY;
    return new Site(
        (site >>> (LON_BITS + ACCURACY_BITS)) / STEPS_A_DEGREE - 90,
        (site >>> ACCURACY_BITS & ((1 << LON_BITS) - 1)) / STEPS_A_DEGREE - 180,
        accuracy == NO_ACCURACY ? Double.POSITIVE_INFINITY : accuracy * METRES_A_STEP);
  }

  private String inSeveralPlaces() {
    return "is in several places in the plan" + (parts.isEmpty() ? "" : "; give its " + parts);
  }

  private int home(long key) {
    return LONGS * (int) (((key >>> Integer.SIZE) * size) >>> Integer.SIZE);
  }

  private int next(int at) {
    return at + LONGS == slots.length ? 0 : at + LONGS;
  }
}
