package throng.client;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The {@linkplain PhoneHash#alias aliases} of the hashes that a feed has handed out. A caller may
 * keep a hash, and the phone may opt out later. Any thread may use it.
 */
final class PhoneAliases {
  /** An alias takes up to 43 bytes, so two generations take up to a third of the heap. */
  private static final long GENERATION = Runtime.getRuntime().maxMemory() / 256;

  private Long2LongMap newer = new Long2LongOpenHashMap();
  private Long2LongMap older = new Long2LongOpenHashMap();

  /** Most feeds never have an alias, and so take no lock. */
  private volatile boolean used;

  synchronized void put(long phone, long alias) {
    used = true;
    if (newer.size() >= GENERATION) {
      older = newer;
      newer = new Long2LongOpenHashMap();
    }
    newer.put(phone, alias);
  }

  /** The phone itself, if it has none. */
  long of(long phone) {
    if (!used) {
      return phone;
    }
    synchronized (this) {
      return newer.getOrDefault(phone, older.getOrDefault(phone, phone));
    }
  }
}
