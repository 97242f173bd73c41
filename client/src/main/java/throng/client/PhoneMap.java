package throng.client;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.stream.Stream;

/** Maps phones' hashes to others, and forgets the longest unused. Any thread may use it. */
final class PhoneMap {
  /** An entry takes up to 43 bytes, in each of two generations. */
  private static final int ENTRY_BYTES = 2 * 43;

  private static final int STRIPES = 32;

  private final Stripe[] stripes =
      Stream.generate(Stripe::new).limit(STRIPES).toArray(Stripe[]::new);
  private final long generation;

  /** Most feeds never put anything, and so take no lock. */
  private volatile boolean used;

  private static final class Stripe {
    Long2LongMap newer = new Long2LongOpenHashMap(0);
    Long2LongMap older = newer;
  }

  /** It takes at most one part in so many of the heap. */
  PhoneMap(int heapParts) {
    generation = Runtime.getRuntime().maxMemory() / heapParts / ENTRY_BYTES / STRIPES;
  }

  /** The hash that a phone maps to, which from now on is {@code other} if there was none. */
  long keepFirst(long phone, long other) {
    if (!used) {
      used = true;
    }
    Stripe stripe = stripe(phone);
    synchronized (stripe) {
      if (stripe.newer.containsKey(phone)) {
        return stripe.newer.get(phone);
      }
      long first = stripe.older.getOrDefault(phone, other);
      if (stripe.newer.size() >= generation) {
        stripe.older = stripe.newer;
        stripe.newer = new Long2LongOpenHashMap();
      }
      stripe.newer.put(phone, first);
      return first;
    }
  }

  long getOrDefault(long phone, long otherwise) {
    if (!used) {
      return otherwise;
    }
    Stripe stripe = stripe(phone);
    synchronized (stripe) {
      return stripe.newer.getOrDefault(phone, stripe.older.getOrDefault(phone, otherwise));
    }
  }

  private Stripe stripe(long phone) {
    return stripes[Math.floorMod(phone >>> Integer.SIZE, STRIPES)];
  }
}
