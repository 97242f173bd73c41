package throng.proxy.memory;

import static org.agrona.UnsafeAccess.UNSAFE;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.BufferUtil;
import throng.proxy.memory.MemoryAccount.Use;

/**
 * An array of longs, or of twice as many ints, in a {@link BufferPool}'s memory. New room holds
 * whatever was there before.
 *
 * <p>It checks each index once, and then goes by address. A buffer's further checks take so many
 * instructions that only half as many cache misses overlap. See {@code journal/a-reports-cost.md}.
 */
public final class Pages {
  private static final int PAGE_LONGS = BufferPool.PAGE_BYTES / Long.BYTES;
  private static final int MASK = PAGE_LONGS - 1;
  private static final int SHIFT = Integer.numberOfTrailingZeros(PAGE_LONGS);
  private static final long FIRST_IN_ARRAY = UNSAFE.arrayBaseOffset(long[].class);

  private final BufferPool pool;
  private final Use use;
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private long[] addresses = {};
  private long[] wanted = {};
  private int capacity;

  /** Keeps the compiler from dropping the loads of {@link #touch}. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  public Pages(BufferPool pool, Use use) {
    this.use = use;
    this.pool = pool;
  }

  /** It holds until the array grows or is trimmed. */
  public long address(int index) {
    return addresses[Objects.checkIndex(index, capacity) >>> SHIFT]
        + (long) (index & MASK) * Long.BYTES;
  }

  /** The long so many after an {@link #address}, which must be in the same cache line. */
  public static long load(long address, int word) {
    return UNSAFE.getLong(address + (long) word * Long.BYTES);
  }

  public static void store(long address, int word, long value) {
    UNSAFE.putLong(address + (long) word * Long.BYTES, value);
  }

  public long get(int index) {
    return UNSAFE.getLong(address(index));
  }

  public void set(int index, long value) {
    UNSAFE.putLong(address(index), value);
  }

  public int getInt(int index) {
    return UNSAFE.getInt(address(index >>> 1) + (index & 1L) * Integer.BYTES);
  }

  public void setInt(int index, int value) {
    UNSAFE.putInt(address(index >>> 1) + (index & 1L) * Integer.BYTES, value);
  }

  /** Fills all its room with zeros. */
  public void clear() {
    for (int page = 0; page < buffers.size(); page++) {
      UNSAFE.setMemory(addresses[page], buffers.get(page).capacity(), (byte) 0);
    }
  }

  /** Copies out four longs, from a multiple of four. A loop takes twice as long. */
  public void getFour(int index, long[] into, int at) {
    long address = address(index & -4);
    into[at] = UNSAFE.getLong(address);
    into[at + 1] = UNSAFE.getLong(address + Long.BYTES);
    into[at + 2] = UNSAFE.getLong(address + 2 * Long.BYTES);
    into[at + 3] = UNSAFE.getLong(address + 3 * Long.BYTES);
  }

  /** Undoes {@link #getFour}. */
  public void setFour(int index, long[] from, int at) {
    long address = address(index & -4);
    UNSAFE.putLong(address, from[at]);
    UNSAFE.putLong(address + Long.BYTES, from[at + 1]);
    UNSAFE.putLong(address + 2 * Long.BYTES, from[at + 2]);
    UNSAFE.putLong(address + 3 * Long.BYTES, from[at + 3]);
  }

  /** Brings the longs at some multiples of a stride into the cache. */
  public void fetch(int[] multiples, int count, int stride) {
    if (capacity <= PAGE_LONGS) {
      return;
    }
    wanted = LongArrays.grow(wanted, count, 0);
    for (int i = 0; i < count; i++) {
      wanted[i] = address(multiples[i] * stride);
    }
    touch(wanted, count);
  }

  /**
   * Brings so many addresses into the cache. Java has no prefetch, but the misses of a loop that
   * does nothing else overlap. Even finding the addresses there costs a third more.
   */
  public void touch(long[] some, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += UNSAFE.getLong(some[i]);
    }
    fetched = sum;
  }

  /** Copies in the first so many longs of an array, and makes room for them. */
  public void put(int index, long[] from, int count) {
    reserve(index + count);
    copy(index, from, 0, count, true);
  }

  /** Copies out so many longs. */
  public void copyOut(int index, long[] into, int at, int count) {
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

  /** What it has taken of the pool. */
  public long bytes() {
    return (long) capacity * Long.BYTES;
  }

  /** Makes room for so many longs in all. */
  public void reserve(int longs) {
    while (longs > capacity) {
      grow(longs);
    }
  }

  /** Gives back the pages that so many longs don't need. */
  public void trim(int longs) {
    int kept = (longs + MASK) >>> SHIFT;
    if (kept < buffers.size()) {
      List<ByteBuffer> spare = buffers.subList(kept, buffers.size());
      pool.giveBack(spare, use);
      spare.clear();
      capacity = kept * PAGE_LONGS;
    }
  }

  private void grow(int longs) {
    ByteBuffer buffer = pool.atLeast(Math.min(longs, PAGE_LONGS) * Long.BYTES, use);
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
