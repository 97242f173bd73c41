package throng.proxy.phones;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An array of longs, or of twice as many ints, in a {@link BufferPool}'s memory. New room holds
 * whatever was there before. Even a small one is off the heap, since code that meets two kinds of
 * buffer is much slower.
 */
final class Pages {
  private static final int PAGE_LONGS = BufferPool.PAGE_BYTES / Long.BYTES;
  private static final int MASK = PAGE_LONGS - 1;
  private static final int SHIFT = Integer.numberOfTrailingZeros(PAGE_LONGS);
  private static final LongBuffer[] NONE = {};

  private final BufferPool pool;
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private LongBuffer[] pages = NONE;
  private int capacity;

  /** Keeps the compiler from dropping the loads of {@link #fetch}. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  Pages(BufferPool pool) {
    this.pool = pool;
  }

  /** The page that holds a long. */
  LongBuffer page(int index) {
    return pages[index >>> SHIFT];
  }

  /** Where a long is in its page. */
  static int offset(int index) {
    return index & MASK;
  }

  long get(int index) {
    return page(index).get(offset(index));
  }

  void set(int index, long value) {
    page(index).put(offset(index), value);
  }

  int getInt(int index) {
    return (int) (get(index >>> 1) >>> (Integer.SIZE * (index & 1)));
  }

  void setInt(int index, int value) {
    long changed = Integer.toUnsignedLong(getInt(index) ^ value) << (Integer.SIZE * (index & 1));
    set(index >>> 1, get(index >>> 1) ^ changed);
  }

  /** Copies out four longs, from a multiple of four. A loop takes twice as long. */
  void getFour(int index, long[] into, int at) {
    LongBuffer page = page(index);
    int first = offset(index);
    into[at] = page.get(first);
    into[at + 1] = page.get(first + 1);
    into[at + 2] = page.get(first + 2);
    into[at + 3] = page.get(first + 3);
  }

  /** Undoes {@link #getFour}. */
  void setFour(int index, long[] from, int at) {
    LongBuffer page = page(index);
    int first = offset(index);
    page.put(first, from[at]);
    page.put(first + 1, from[at + 1]);
    page.put(first + 2, from[at + 2]);
    page.put(first + 3, from[at + 3]);
  }

  /** Brings the longs at some multiples of a stride into the cache. */
  void fetch(int[] multiples, int count, int stride) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += get(multiples[i] * stride);
    }
    fetched = sum;
  }

  /** Copies in the first so many longs of an array, and makes room for them. */
  void put(int index, long[] from, int count) {
    reserve(index + count);
    for (int done = 0; done < count; ) {
      int at = (index + done) & MASK;
      int some = Math.min(count - done, PAGE_LONGS - at);
      pages[(index + done) >>> SHIFT].put(at, from, done, some);
      done += some;
    }
  }

  /** Makes room for so many longs in all. */
  void reserve(int longs) {
    while (longs > capacity) {
      grow(longs);
    }
  }

  /** Gives back the pages that so many longs don't need. */
  void trim(int longs) {
    int kept = (longs + MASK) >>> SHIFT;
    if (kept < buffers.size()) {
      List<ByteBuffer> spare = buffers.subList(kept, buffers.size());
      pool.giveBack(spare);
      spare.clear();
      pages = Arrays.copyOf(pages, kept);
      capacity = kept * PAGE_LONGS;
    }
  }

  private void grow(int longs) {
    ByteBuffer buffer = pool.atLeast(Math.min(longs, PAGE_LONGS) * Long.BYTES);
    if (capacity > 0 && capacity < PAGE_LONGS) {
      buffer.put(0, buffers.get(0), 0, capacity * Long.BYTES);
      trim(0);
    }
    buffers.add(buffer);
    if (buffers.size() > pages.length) {
      pages = Arrays.copyOf(pages, 2 * buffers.size());
    }
    pages[buffers.size() - 1] = buffer.order(ByteOrder.nativeOrder()).asLongBuffer();
    capacity = buffers.size() * pages[0].capacity();
  }
}
