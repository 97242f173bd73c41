package throng.proxy.phones;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Memory for held rows and phone tables, off the heap and used again and again. They live for an
 * epoch, which is long enough for a collector to copy each of them twice while the proxy stands
 * still. The pool grows to the most that was ever in use. Any thread may use it, and one at a time
 * an arena. See {@code journal/large-epochs.md}.
 */
public final class BufferPool {
  static final int SLAB_BYTES = 256 << 10;

  /** An arena that has had less than this stays on the heap, where it wastes no slab. */
  private static final int SMALL_BYTES = SLAB_BYTES / 8;

  /** The most slabs that are made ahead of need. A small pool keeps as many as it has in use. */
  private static final int RESERVE = 512;

  private static final int BATCH = 16;
  private static final int CACHE_LINE = 64;

  /** The sizes of buffers under a slab's. They are too small to be counted as in use. */
  private static final List<Integer> SCRAP_BYTES = List.of(1 << 10, 16 << 10);

  private final Map<Integer, Deque<ByteBuffer>> scraps = new HashMap<>();
  private final Executor background;
  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private int used;
  private boolean growing;

  /** Slabs are made ahead of need on {@code background}. */
  public BufferPool(Executor background) {
    this.background = background;
  }

  /** Memory that is all given back at once. */
  public final class Arena {
    private final List<ByteBuffer> slabs = new ArrayList<>();
    private ByteBuffer filling = ByteBuffer.allocate(0);
    private long allocated;

    /** A buffer that is valid until {@link #release}. More than a slab's worth is on the heap. */
    public ByteBuffer allocate(int bytes) {
      allocated += bytes;
      if (bytes > SLAB_BYTES || allocated < SMALL_BYTES) {
        return ByteBuffer.allocate(bytes);
      }
      if (bytes > filling.remaining()) {
        filling = slab();
        slabs.add(filling);
      }
      int at = filling.position();
      return filling.position(at + bytes).slice(at, bytes);
    }

    public void release() {
      giveBack(slabs);
      slabs.clear();
      filling = ByteBuffer.allocate(0);
    }
  }

  public Arena arena() {
    return new Arena();
  }

  public synchronized long usedBytes() {
    return (long) used * SLAB_BYTES;
  }

  /** A buffer of up to a slab's size, to {@linkplain #giveBack give back}. */
  ByteBuffer atLeast(int bytes) {
    for (int size : SCRAP_BYTES) {
      if (bytes <= size) {
        return scrap(size);
      }
    }
    return slab();
  }

  private synchronized ByteBuffer scrap(int bytes) {
    ByteBuffer scrap = scrapsOf(bytes).poll();
    return scrap == null ? ByteBuffer.allocateDirect(bytes) : scrap;
  }

  private Deque<ByteBuffer> scrapsOf(int bytes) {
    return scraps.computeIfAbsent(bytes, unused -> new ArrayDeque<>());
  }

  private ByteBuffer slab() {
    ByteBuffer slab = take();
    return slab == null ? newSlabs(1).get(0) : slab.clear();
  }

  private synchronized @Nullable ByteBuffer take() {
    used++;
    growAhead();
    return free.poll();
  }

  synchronized void giveBack(List<ByteBuffer> buffers) {
    for (ByteBuffer buffer : buffers) {
      boolean slab = buffer.capacity() == SLAB_BYTES;
      used -= slab ? 1 : 0;
      (slab ? free : scrapsOf(buffer.capacity())).push(buffer);
    }
  }

  /**
   * A virtual machine may take 5 ms to give a megabyte that it has never used, so not on the loop.
   */
  private synchronized void growAhead() {
    int reserve = Math.min(used, Ints.constrainToRange(used / 4, RESERVE / 4, RESERVE));
    int batch = Math.max(BATCH, reserve / 4);
    if (!growing && free.size() + batch <= reserve) {
      growing = true;
      background.execute(() -> grown(newSlabs(batch)));
    }
  }

  private synchronized void grown(List<ByteBuffer> slabs) {
    growing = false;
    free.addAll(slabs);
    growAhead();
  }

  /** In one block, so that huge pages can back them. */
  private static List<ByteBuffer> newSlabs(int count) {
    ByteBuffer block =
        ByteBuffer.allocateDirect(count * SLAB_BYTES + CACHE_LINE - 1).alignedSlice(CACHE_LINE);
    return IntStream.range(0, count)
        .mapToObj(i -> block.slice(i * SLAB_BYTES, SLAB_BYTES))
        .toList();
  }
}
