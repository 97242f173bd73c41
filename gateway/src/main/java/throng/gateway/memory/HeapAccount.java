package throng.gateway.memory;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.ToIntBiFunction;
import throng.net.MemoryBudget;

/**
 * What a gateway's caches, its places and its questions under way hold together. Places and
 * questions pin their bytes. Caches have what is left, and the largest gives way first. Threads may
 * share it. {@code journal/bounding-memory.md} has the rest of the heap.
 */
public final class HeapAccount {
  /** Requests, unsent answers and events, audit lines and decoded segments have another quarter. */
  public static final long DEFAULT_LIMIT = 5 * MemoryBudget.partOfMemory(8);

  private final Executor loop;
  private final long limit;
  private final List<Share> shares = new CopyOnWriteArrayList<>();
  private final AtomicLong pinned = new AtomicLong();
  private final AtomicLong cached = new AtomicLong();
  private final AtomicBoolean trimIsDue = new AtomicBoolean();

  public HeapAccount(Executor loop, long limit) {
    this.loop = loop;
    this.limit = limit;
  }

  /** A cache of up to so many bytes. */
  public <K, V> LruCache<K, V> cache(long maxBytes, ToIntBiFunction<K, V> weigher) {
    return new LruCache<>(this, maxBytes, weigher);
  }

  /**
   * The share of a cache that chooses for itself what to keep.
   *
   * @param shrink is called on the loop, and must {@link Share#set} at most the bytes that it gets
   */
  public Share share(long maxBytes, LongConsumer shrink) {
    Share share = new Share(maxBytes, shrink);
    shares.add(share);
    return share;
  }

  /** Whether so many more bytes would fit, if the caches gave up all of theirs. */
  public boolean canPin(long bytes) {
    return pinned.get() + bytes <= limit;
  }

  /** Holds bytes that can't be dropped, until {@link #unpin}. */
  public void pin(long bytes) {
    pinned.addAndGet(bytes);
    trimSoon();
  }

  public void unpin(long bytes) {
    pinned.addAndGet(-bytes);
  }

  public long pinned() {
    return pinned.get();
  }

  public long cached() {
    return cached.get();
  }

  private long free() {
    return limit - pinned.get() - cached.get();
  }

  /** Never at once, since the caller may be in the middle of changing a cache. */
  private void trimSoon() {
    if (free() < 0 && trimIsDue.compareAndSet(false, true)) {
      loop.execute(this::trim);
    }
  }

  private void trim() {
    while (free() < 0 && cached.get() > 0) {
      Share largest = shares.stream().max(Comparator.comparingLong(Share::bytes)).orElseThrow();
      // Half at most, since another may then be the largest.
      largest.shrink.accept(Math.max(largest.bytes() + free(), largest.bytes() / 2));
    }
    trimIsDue.set(false);
  }

  /** The bytes of one cache. */
  public final class Share {
    private final long maxBytes;
    private final LongConsumer shrink;
    private final AtomicLong bytes = new AtomicLong();

    private Share(long maxBytes, LongConsumer shrink) {
      this.maxBytes = maxBytes;
      this.shrink = shrink;
    }

    public long bytes() {
      return bytes.get();
    }

    /** States what the cache holds now. */
    public void set(long held) {
      cached.addAndGet(held - bytes.getAndSet(held));
      trimSoon();
    }

    /** What it can grow to and keep: into what is free, or until it would be the largest. */
    public long room() {
      long largest = shares.stream().mapToLong(Share::bytes).max().orElse(0);
      return Math.min(maxBytes, Math.max(bytes() + free(), (bytes() + largest) / 2));
    }
  }
}
