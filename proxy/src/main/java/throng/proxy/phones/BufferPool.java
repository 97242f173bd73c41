package throng.proxy.phones;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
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
  private static final int RESERVE = 128;

  private static final int BATCH = 16;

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
        ByteBuffer slab = take();
        filling = slab == null ? newSlab() : slab.clear();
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

  private synchronized @Nullable ByteBuffer take() {
    used++;
    growAhead();
    return free.poll();
  }

  private synchronized void giveBack(List<ByteBuffer> slabs) {
    used -= slabs.size();
    slabs.forEach(free::push);
  }

  /**
   * A virtual machine may take 5 ms to give a megabyte that it has never used, so not on the loop.
   */
  private synchronized void growAhead() {
    if (!growing && free.size() + BATCH <= Math.min(used, RESERVE)) {
      growing = true;
      background.execute(() -> grown(Stream.generate(BufferPool::newSlab).limit(BATCH).toList()));
    }
  }

  private synchronized void grown(List<ByteBuffer> slabs) {
    growing = false;
    free.addAll(slabs);
    growAhead();
  }

  private static ByteBuffer newSlab() {
    return ByteBuffer.allocateDirect(SLAB_BYTES);
  }
}
