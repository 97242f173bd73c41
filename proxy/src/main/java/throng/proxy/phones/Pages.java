package throng.proxy.phones;

import static org.agrona.UnsafeAccess.UNSAFE;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.BufferUtil;

/**
 * An array of longs, or of twice as many ints, in a {@link BufferPool}'s memory. New room holds
 * whatever was there before.
 *
 * <p>It checks each index once, and then goes by address. A buffer's further checks take so many
 * instructions that only half as many cache misses overlap. See {@code journal/a-reports-cost.md}.
 */
final class Pages {
  private static final int PAGE_LONGS = BufferPool.PAGE_BYTES / Long.BYTES;
  private static final int MASK = PAGE_LONGS - 1;
  private static final int SHIFT = Integer.numberOfTrailingZeros(PAGE_LONGS);
  private static final long FIRST_IN_ARRAY = UNSAFE.arrayBaseOffset(long[].class);

  private final BufferPool pool;
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private long[] addresses = {};
  private int capacity;

  /** Keeps the compiler from dropping the loads of {@link #fetch}. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  Pages(BufferPool pool) {
    this.pool = pool;
  }

  private long address(int index) {
    return addresses[Objects.checkIndex(index, capacity) >>> SHIFT]
        + (long) (index & MASK) * Long.BYTES;
  }

  long get(int index) {
    return UNSAFE.getLong(address(index));
  }

  void set(int index, long value) {
    UNSAFE.putLong(address(index), value);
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
    long address = address(index & -4);
    into[at] = UNSAFE.getLong(address);
    into[at + 1] = UNSAFE.getLong(address + Long.BYTES);
    into[at + 2] = UNSAFE.getLong(address + 2 * Long.BYTES);
    into[at + 3] = UNSAFE.getLong(address + 3 * Long.BYTES);
  }

  /**
   * The same for some multiples of a stride, from an offset, into four columns from that one on.
   */
  void gatherFours(int[] multiples, int count, int stride, int offset, long[][] columns) {
    long[] first = columns[offset];
    long[] second = columns[offset + 1];
    long[] third = columns[offset + 2];
    long[] fourth = columns[offset + 3];
    for (int i = 0; i < count; i++) {
      long address = address((multiples[i] * stride + offset) & -4);
      first[i] = UNSAFE.getLong(address);
      second[i] = UNSAFE.getLong(address + Long.BYTES);
      third[i] = UNSAFE.getLong(address + 2 * Long.BYTES);
      fourth[i] = UNSAFE.getLong(address + 3 * Long.BYTES);
    }
  }

  /** Undoes {@link #getFour}. */
  void setFour(int index, long[] from, int at) {
    setFour(index, from[at], from[at + 1], from[at + 2], from[at + 3]);
  }

  void setFour(int index, long first, long second, long third, long fourth) {
    long address = address(index & -4);
    UNSAFE.putLong(address, first);
    UNSAFE.putLong(address + Long.BYTES, second);
    UNSAFE.putLong(address + 2 * Long.BYTES, third);
    UNSAFE.putLong(address + 3 * Long.BYTES, fourth);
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
    copy(index, from, 0, count, true);
  }

  /** Copies out so many longs. */
  void copyOut(int index, long[] into, int at, int count) {
    copy(index, into, at, count, false);
  }

  private void copy(int index, long[] array, int at, int count, boolean in) {
    Objects.checkFromIndexSize(index, count, capacity);
    Objects.checkFromIndexSize(at, count, array.length);
    for (int done = 0; done < count; ) {
      int some = Math.min(count - done, PAGE_LONGS - ((index + done) & MASK));
      long offset = FIRST_IN_ARRAY + (long) (at + done) * Long.BYTES;
      if (in) {
        UNSAFE.copyMemory(array, offset, null, address(index + done), (long) some * Long.BYTES);
      } else {
        UNSAFE.copyMemory(null, address(index + done), array, offset, (long) some * Long.BYTES);
      }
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
    if (buffers.size() > addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * buffers.size());
    }
    addresses[buffers.size() - 1] = BufferUtil.address(buffer);
    capacity = buffers.size() * (buffer.capacity() / Long.BYTES);
  }
}
