package throng.gateway.memory;

import com.google.common.collect.ImmutableMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drops its least recently used entries when it is full, or when its {@link HeapAccount} is.
 * Guava's caches can neither tell their weight nor shrink. Threads may share it.
 */
public final class LruCache<K, V> {
  private record Weighed<V>(V value, int bytes) {}

  private final long maxBytes;
  private final ToIntBiFunction<K, V> weigher;
  private final HeapAccount.Share share;

  /** The least recently used comes first. */
  private final Map<K, Weighed<V>> entries = new LinkedHashMap<>(16, 0.75f, true);

  private Consumer<K> removal = key -> {};
  private long bytes;

  LruCache(HeapAccount account, long maxBytes, ToIntBiFunction<K, V> weigher) {
    this.maxBytes = maxBytes;
    this.weigher = weigher;
    share = account.share(maxBytes, this::shrink);
  }

  /** Tells of each key that leaves. The listener must not use this cache. */
  public synchronized void onRemoval(Consumer<K> listener) {
    removal = listener;
  }

  public synchronized @Nullable V getIfPresent(K key) {
    Weighed<V> entry = entries.get(key);
    return entry == null ? null : entry.value;
  }

  public ImmutableMap<K, V> getAllPresent(Iterable<K> keys) {
    ImmutableMap.Builder<K, V> found = ImmutableMap.builder();
    for (K key : keys) {
      V value = getIfPresent(key);
      if (value != null) {
        found.put(key, value);
      }
    }
    return found.buildKeepingLast();
  }

  /** Makes what it lacks. That holds no lock, so two threads may each make the same. */
  public V get(K key, Function<K, V> maker) {
    V value = getIfPresent(key);
    if (value == null) {
      value = maker.apply(key);
      put(key, value);
    }
    return value;
  }

  /** This does not count as a use. */
  public synchronized boolean contains(K key) {
    return entries.containsKey(key);
  }

  public synchronized List<V> values() {
    return entries.values().stream().map(Weighed::value).toList();
  }

  /** A value that is larger than the whole cache is not kept, and pushes out no other. */
  public synchronized void put(K key, V value) {
    int weight = weigher.applyAsInt(key, value);
    boolean fits = weight <= maxBytes;
    Weighed<V> old = fits ? entries.put(key, new Weighed<>(value, weight)) : entries.remove(key);
    bytes += (fits ? weight : 0) - (old == null ? 0 : old.bytes);
    if (!fits) {
      removal.accept(key);
    }
    shrink(maxBytes);
  }

  /** Puts a value, or what it comes to with the one that is kept. */
  public synchronized void merge(K key, V value, BinaryOperator<V> oldAndNew) {
    V old = getIfPresent(key);
    put(key, old == null ? value : oldAndNew.apply(old, value));
  }

  public void putAll(Map<K, V> all) {
    all.forEach(this::put);
  }

  /** Weighs a key's value anew, if it is still kept. */
  public synchronized void reweigh(K key) {
    V value = getIfPresent(key);
    if (value != null) {
      put(key, value);
    }
  }

  public synchronized void removeIf(Predicate<K> unwanted) {
    for (Iterator<Map.Entry<K, Weighed<V>>> all = entries.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<K, Weighed<V>> entry = all.next();
      if (unwanted.test(entry.getKey())) {
        drop(all, entry);
      }
    }
    share.set(bytes);
  }

  public void invalidateAll() {
    removeIf(key -> true);
  }

  private synchronized void shrink(long most) {
    if (bytes > most) {
      for (Iterator<Map.Entry<K, Weighed<V>>> all = entries.entrySet().iterator(); bytes > most; ) {
        drop(all, all.next());
      }
    }
    share.set(bytes);
  }

  private void drop(Iterator<?> at, Map.Entry<K, Weighed<V>> entry) {
    K key = entry.getKey();
    bytes -= entry.getValue().bytes;
    at.remove();
    removal.accept(key);
  }
}
