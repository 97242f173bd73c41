package throng.proxy.holding;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import throng.net.loop.Loop;

/**
 * Memory for held rows, off the heap and used again and again. Rows live for an epoch, which is
 * long enough for a collector to copy each of them twice while the proxy stands still. The pool
 * grows to the most that its holder ever kept at once. See {@code journal/large-epochs.md}.
 */
final class BufferPool {
  static final int SLAB_BYTES = 256 << 10;

  /** The most slabs that are made ahead of need. A small pool keeps as many as it has in use. */
  private static final int RESERVE = 128;

  private static final int BATCH = 16;

  private final Loop loop;
  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private int used;
  private boolean growing;

  BufferPool(Loop loop) {
    this.loop = loop;
  }

  /** Memory that is all given back at once. */
  final class Arena {
    private final List<ByteBuffer> slabs = new ArrayList<>();
    private ByteBuffer filling = ByteBuffer.allocate(0);

    /** The same bytes, valid until {@link #release}. More than a slab's worth stay on the heap. */
    ByteBuffer keep(byte[] bytes) {
      if (bytes.length > SLAB_BYTES) {
        return ByteBuffer.wrap(bytes);
      }
      if (bytes.length > filling.remaining()) {
        filling = take();
        slabs.add(filling);
      }
      ByteBuffer kept = filling.slice(filling.position(), bytes.length);
      filling.put(bytes);
      return kept;
    }

    void release() {
      used -= slabs.size();
      slabs.forEach(free::push);
      slabs.clear();
      filling = ByteBuffer.allocate(0);
    }
  }

  Arena arena() {
    return new Arena();
  }

  private ByteBuffer take() {
    ByteBuffer slab = free.isEmpty() ? newSlab() : free.pop().clear();
    used++;
    growAhead();
    return slab;
  }

  /**
   * A virtual machine may take 5 ms to give a megabyte that it has never used, so not on the loop.
   */
  private void growAhead() {
    if (!growing && free.size() + BATCH <= Math.min(used, RESERVE)) {
      growing = true;
      loop.when(
          loop.offload(() -> Stream.generate(BufferPool::newSlab).limit(BATCH).toList()),
          slabs -> {
            growing = false;
            free.addAll(slabs);
            growAhead();
          },
          failure -> growing = false);
    }
  }

  private static ByteBuffer newSlab() {
    return ByteBuffer.allocateDirect(SLAB_BYTES);
  }
}
