package throng.proxy.memory;

import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import throng.proxy.memory.MemoryAccount.Use;

/**
 * Pairs of a phone and a record, in the order of a log. It never changes. A long one is in a pool's
 * memory if the account {@linkplain MemoryAccount#holdsLogs holds logs}, and that goes back when
 * its last user lets go. One on the heap needs no count of its users.
 */
public final class PairRun {
  public static final PairRun EMPTY = of(LongArrays.EMPTY_ARRAY);

  /** A page's worth. A shorter run would waste most of one. */
  private static final int LEAST_POOLED = BufferPool.PAGE_BYTES / Long.BYTES;

  private final long[] array;
  private final @Nullable Pooled pooled;
  private final int size;

  private static final class Pooled extends AbstractReferenceCounted {
    final Pages pages;

    Pooled(BufferPool pool) {
      pages = new Pages(pool, Use.VISITORS);
    }

    @Override
    protected void deallocate() {
      pages.trim(0);
    }

    @Override
    public ReferenceCounted touch(Object hint) {
      return this;
    }
  }

  private PairRun(long[] array, @Nullable Pooled pooled, int size) {
    this.array = array;
    this.pooled = pooled;
    this.size = size;
  }

  /** Takes over an array. */
  public static PairRun of(long[] pairs) {
    return new PairRun(pairs, null, pairs.length / 2);
  }

  public int size() {
    return size;
  }

  public long bytes() {
    return 2L * Long.BYTES * size;
  }

  public long heapBytes() {
    return pooled == null ? bytes() : 0;
  }

  public long phone(int index) {
    return get(2 * index);
  }

  public long record(int index) {
    return get(2 * index + 1);
  }

  /** So many pairs from one on. */
  public long[] copy(int from, int count) {
    if (pooled == null) {
      return Arrays.copyOfRange(array, 2 * from, 2 * (from + count));
    }
    long[] some = new long[2 * count];
    pooled.pages.copyOut(2 * from, some, 0, some.length);
    return some;
  }

  /** The same pairs for another user, moved off the heap if a pool takes them. */
  public PairRun share(@Nullable BufferPool pool) {
    if (pooled != null) {
      pooled.retain();
    } else if (pool != null && takes(pool, size)) {
      Pooled moved = new Pooled(pool);
      moved.pages.put(0, array, array.length);
      return new PairRun(LongArrays.EMPTY_ARRAY, moved, size);
    }
    return this;
  }

  /** Ends one use. */
  public void release() {
    if (pooled != null) {
      pooled.release();
    }
  }

  private long get(int index) {
    return pooled == null ? array[index] : pooled.pages.get(index);
  }

  private static boolean takes(BufferPool pool, int pairs) {
    return 2L * pairs >= LEAST_POOLED && pool.account().holdsLogs();
  }

  /** Takes pairs in order. */
  public static final class Builder {
    private final @Nullable Pooled pooled;
    private long[] buffer;
    private int buffered;
    private int written;

    /** For up to so many pairs. With no pool, they stay on the heap. */
    public Builder(@Nullable BufferPool pool, int most) {
      pooled = pool != null && takes(pool, most) ? new Pooled(pool) : null;
      buffer =
          new long[pooled == null && pool != null ? 2 * most : Math.min(2 * most, LEAST_POOLED)];
    }

    public void add(long phone, long record) {
      if (buffered == buffer.length) {
        makeRoom();
      }
      buffer[buffered++] = phone;
      buffer[buffered++] = record;
    }

    /** It has one user. */
    public PairRun build() {
      if (pooled == null || written == 0) {
        return of(LongArrays.trim(buffer, buffered));
      }
      makeRoom();
      return new PairRun(LongArrays.EMPTY_ARRAY, pooled, written / 2);
    }

    private void makeRoom() {
      if (pooled == null) {
        buffer = Arrays.copyOf(buffer, 2 * buffered);
      } else {
        pooled.pages.put(written, buffer, buffered);
        written += buffered;
        buffered = 0;
      }
    }
  }
}
